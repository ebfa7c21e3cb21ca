#include "protocol/held_keyring.h"

#include <algorithm>
#include <map>
#include <set>
#include <tuple>

namespace heliostat {
namespace {

using Heard = HeldKeyring::Heard;

// A log of an earlier release has no id at first.
bool may_be_one_log(LogId one, LogId other) { return one == other || one == LogId() || other == LogId(); }

auto age_of(const HeldKeyring& held) {
  return std::tuple(held.generation, held.keyring.term, held.keyring.changes, held.keyring.cluster);
}

bool replaces(const HeldKeyring& news, const HeldKeyring& held, HeldKeyring::Trust trust) {
  if (trust == HeldKeyring::Trust::kRevokes) return false;
  if (may_be_one_log(news.log, held.log)) return age_of(news) >= age_of(held);
  return news.led && trust == HeldKeyring::Trust::kDecides;
}

// A forced resume may lose a rotation. The old token must then work again, or its name would have none.
bool was_undone(const Heard& heard, const HeldKeyring& held) {
  return !heard.revocation.rotated.empty() && may_be_one_log(heard.log, held.log) &&
         heard.generation < held.generation;
}

std::vector<Heard> all_revocations_of(const HeldKeyring& held) {
  std::vector<Heard> all = held.heard;
  for (Revocation& each : held.keyring.revocations())
    all.push_back({std::move(each), held.log, held.generation});
  return all;
}

// Those that the keyring needs, once each.
std::vector<Heard> lacking_from(const HeldKeyring& held, const std::vector<Heard>& candidates) {
  const auto firmness = [&](const Heard& each) {
    return std::tuple(each.revocation.rotated.empty(), !may_be_one_log(each.log, held.log), each.generation);
  };
  std::set<Revocation::Subject> logged;
  for (const Revocation& each : held.keyring.revocations()) logged.insert(each.subject());
  const bool has_room = held.keyring.revoked.size() < Keyring::kMostRevoked;
  std::map<Revocation::Subject, Heard> lacking;
  for (const Heard& each : candidates) {
    if (logged.contains(each.revocation.subject()) || was_undone(each, held)) continue;
    const bool spare = has_room && lacking.size() < Keyring::kMostRevoked;
    if (!spare && !each.revocation.process && held.keyring.find(each.revocation.holder) == nullptr) continue;
    Heard& known = lacking.try_emplace(each.revocation.subject(), each).first->second;
    if (firmness(each) > firmness(known)) known = each;
  }
  std::vector<Heard> list;
  list.reserve(lacking.size());
  for (auto& [subject, each] : lacking) list.push_back(std::move(each));
  return list;
}

}  // namespace

bool HeldKeyring::take(const HeldKeyring& news, Trust trust) {
  const HeldKeyring before = *this;
  std::vector<Heard> candidates = all_revocations_of(before);
  for (Heard& each : all_revocations_of(news)) {
    if (trust != Trust::kRevokes || !each.revocation.process) candidates.push_back(std::move(each));
  }
  if (replaces(news, before, trust)) {
    if (news.log != LogId()) log = news.log;
    generation = news.generation;
    led = news.led || (led && log == before.log);
    if (log != before.log || age_of(news) != age_of(before)) keyring = news.keyring;
  }
  heard = lacking_from(*this, candidates);
  return *this != before;
}

std::vector<Revocation> HeldKeyring::unlogged() const {
  std::vector<Revocation> list;
  list.reserve(heard.size());
  for (const Heard& each : heard) list.push_back(each.revocation);
  return list;
}

Keyring HeldKeyring::in_force() const {
  Keyring accepted = keyring;
  accepted.revoke(keyring.term, unlogged());
  return accepted;
}

}  // namespace heliostat
