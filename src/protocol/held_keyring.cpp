#include "protocol/held_keyring.h"

#include <algorithm>
#include <functional>
#include <map>
#include <set>
#include <tuple>

namespace heliostat {
namespace {

using Heard = HeldKeyring::Heard;

// A log of an earlier release has no id at first.
bool may_be_one_log(LogId one, LogId other) { return one == other || one == LogId() || other == LogId(); }

// Orders the forced resumes of one log. One that knew nothing of an earlier one can have the lower
// generation.
auto resume_of(const auto& origin) { return std::tuple(origin.resumed_at, origin.generation); }

auto age_of(const HeldKeyring& held) {
  return std::tuple(resume_of(held), held.keyring.term, held.keyring.changes, held.keyring.cluster);
}

bool replaces(const HeldKeyring& news, const HeldKeyring& held, HeldKeyring::Trust trust) {
  if (trust == HeldKeyring::Trust::kRevokes) return false;
  if (may_be_one_log(news.log, held.log)) return age_of(news) >= age_of(held);
  return news.led && trust == HeldKeyring::Trust::kDecides;
}

std::vector<Heard> all_revocations_of(const HeldKeyring& held) {
  std::vector<Heard> all = held.heard;
  for (Revocation& each : held.keyring.revocations())
    all.push_back({std::move(each), held.log, held.generation, held.resumed_at});
  return all;
}

// Those that the keyring needs, once each.
std::vector<Heard> lacking_from(const HeldKeyring& held, const std::vector<Heard>& candidates) {
  std::set<Revocation::Subject> logged;
  for (const Revocation& each : held.keyring.revocations()) logged.insert(each.subject());
  std::map<Revocation::Subject, Heard> lacking;
  for (const Heard& each : candidates) {
    if (!logged.contains(each.revocation.subject())) lacking.try_emplace(each.revocation.subject(), each);
  }
  std::vector<Heard> list;
  list.reserve(lacking.size());
  for (auto& [subject, each] : lacking) list.push_back(std::move(each));
  return list;
}

// Keeps the latest, as the log will when it takes them in, and any whose token the keyring still lists.
void forget_oldest(HeldKeyring& held) {
  std::vector<Time> times;
  for (const Revocation& each : held.keyring.revoked) {
    if (each.of_token()) times.push_back(each.at);
  }
  for (const Heard& each : held.heard) {
    if (each.revocation.of_token()) times.push_back(each.revocation.at);
  }
  if (times.size() > Keyring::kMostRevoked) {
    std::ranges::sort(times, std::greater());
    held.forgotten = std::max(held.forgotten, times[Keyring::kMostRevoked]);
  }
  std::erase_if(held.heard, [&](const Heard& each) {
    return each.revocation.of_token() &&
           each.revocation.at <= std::max(held.forgotten, held.keyring.forgotten) &&
           held.keyring.find_key(each.revocation.holder.key) == nullptr;
  });
  if (held.forgotten <= held.keyring.forgotten) held.forgotten = Time();
}

// `forgotten` is the time of a revocation. A keyring that has had that one has had those before it too.
bool lacks_forgotten_revocations(const HeldKeyring& held) {
  return held.forgotten > held.keyring.forgotten &&
         std::ranges::count(held.keyring.revoked, held.forgotten, &Revocation::at) == 0;
}

void take_proofs(HeldKeyring& held, std::vector<RevocationProof> candidates) {
  if (candidates.empty() && held.proofs.empty()) return;
  std::set<NodeId> revoked;
  for (const Heard& each : all_revocations_of(held)) {
    if (each.revocation.process) revoked.insert(*each.revocation.process);
  }
  candidates.insert(candidates.begin(), held.proofs.begin(), held.proofs.end());
  held.proofs.clear();
  for (RevocationProof& each : candidates) {
    if (revoked.contains(each.process) && !revoked.contains(each.signer) && !held.has_proof_for(each.process))
      held.proofs.push_back(std::move(each));
  }
}

RivalKeyring as_rival(const HeldKeyring& held) {
  return {held.log, held.generation, held.resumed_at, held.keyring.term, held.keyring.changes};
}

std::optional<RivalKeyring> latest_rival(const HeldKeyring& held, const HeldKeyring& news) {
  const auto age = [](const RivalKeyring& each) {
    return std::tuple(resume_of(each), each.term, each.changes);
  };
  const RivalKeyring own = as_rival(held);
  RivalKeyring direct = as_rival(news);
  // A log that has gone back can get just as far with other changes.
  if (age(direct) == age(own) && news.keyring.credentials != held.keyring.credentials) ++direct.changes;
  std::optional<RivalKeyring> latest;
  for (const std::optional<RivalKeyring>& each : {held.rival, news.rival, std::optional(direct)}) {
    if (each && may_be_one_log(each->log, held.log) && generation_of(each->term) <= each->generation &&
        age(*each) > age(latest.value_or(own)))
      latest = each;
  }
  return latest;
}

}  // namespace

bool HeldKeyring::take(const HeldKeyring& news, Trust trust) {
  const HeldKeyring before = *this;
  std::vector<Heard> candidates = all_revocations_of(before);
  for (Heard& each : all_revocations_of(news)) {
    const std::optional<NodeId> process = each.revocation.process;
    if (trust != Trust::kRevokes || !process || news.has_proof_for(*process))
      candidates.push_back(std::move(each));
  }
  if (replaces(news, before, trust)) {
    if (news.log != LogId()) log = news.log;
    generation = news.generation;
    resumed_at = news.resumed_at;
    led = news.led || (led && log == before.log);
    if (log != before.log || age_of(news) != age_of(before)) keyring = news.keyring;
  }
  heard = lacking_from(*this, candidates);
  forgotten = std::max({forgotten, before.keyring.forgotten, news.forgotten, news.keyring.forgotten});
  forget_oldest(*this);
  take_proofs(*this, news.proofs);
  rival = latest_rival(*this, news);
  last_resume = std::max(last_resume, news.last_resume);
  return *this != before;
}

bool HeldKeyring::has_proof_for(NodeId process) const {
  return std::ranges::find(proofs, process, &RevocationProof::process) != proofs.end();
}

std::vector<Revocation> HeldKeyring::unlogged() const {
  std::vector<Revocation> list;
  list.reserve(heard.size());
  for (const Heard& each : heard) list.push_back(each.revocation);
  if (!lacks_forgotten_revocations(*this)) return list;
  for (const NamedCredential& each : keyring.credentials) {
    if (each.holder.key != PublicKey()) list.push_back({.holder = each.holder, .at = forgotten});
  }
  return list;
}

ReplicaSet HeldKeyring::revoked_replicas() const {
  ReplicaSet replicas;
  for (const Heard& each : all_revocations_of(*this)) {
    const std::optional<NodeId> process = each.revocation.process;
    if (process && process->role == Role::kController && process->index < kMaxReplicas)
      replicas.add(ReplicaId(process->index));
  }
  return replicas;
}

Keyring HeldKeyring::in_force() const {
  Keyring accepted = keyring;
  accepted.revoke(keyring.term, unlogged(), forgotten);
  return accepted;
}

}  // namespace heliostat
