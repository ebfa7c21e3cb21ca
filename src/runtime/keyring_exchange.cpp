#include "runtime/keyring_exchange.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "runtime/cluster/revocation_proof.h"
#include "runtime/system/log.h"

namespace heliostat {

KeyringExchange::KeyringExchange(const Cluster& cluster, NodeId self, Transport& transport)
    : fabric_(cluster.site->fabric),
      credentials_(cluster.credentials()),
      self_(self),
      transport_(transport),
      encoded_(bytes_of(keyring_.held())) {
  transport_.handlers.connected = std::bind_front(&KeyringExchange::greet, this);
  transport_.handlers.keyring = std::bind_front(&KeyringExchange::receive, this);
}

void KeyringExchange::open(const KeptRecord& record) {
  keyring_.open(record);
  encoded_ = bytes_of(keyring_.held());
  recorded_ = record.bytes;
  stored(record.bytes);
  to_send_ = !keyring_.held().blank();
  to_spread_ = to_send_ || keyring_.held().last_resume != AcceptedResume();
  enforce();
}

void KeyringExchange::take_own(const LoggedKeyring& logged) {
  if (logged.applied) take(*logged.applied, HeldKeyring::Trust::kDecides);
  keyring_.also_refuse(KeptKeyring::Source::kLog, logged.unapplied);
  keyring_.set_led(logged.led);
}

bool KeyringExchange::spread() {
  if (!std::exchange(to_spread_, false)) return false;
  if (!std::exchange(to_send_, false)) return true;
  // The keyring itself came from upstream, or was told there when the connection opened.
  const bool knows_more = !keyring_.held().heard.empty();
  for (const NodeId peer : transport_.connected_peers()) {
    if (knows_more ? tells(self_, peer) : grants(self_, peer)) transport_.send_keyring(peer, encoded_);
  }
  return true;
}

void KeyringExchange::enforce() {
  if (std::exchange(enforced_, keyring_.current()) != enforced_) transport_.set_keyring(*enforced_);
}

// A damaged record stays until it can be mended, so that another restart does not take a part for the whole.
std::optional<std::string> KeyringExchange::take_record() {
  if (keyring_.damaged() || !std::exchange(to_record_, false)) return std::nullopt;
  if (std::exchange(recorded_, keyring_.record(transport_.version())) == recorded_) return std::nullopt;
  return recorded_;
}

void KeyringExchange::stored(std::string_view record) {
  stored_ = revocations_in(record);
  for (const NodeId peer : transport_.connected_peers()) report_stored(peer);
}

void KeyringExchange::report_stored(NodeId peer) {
  if (peer.role == Role::kController && may_send(self_.role, stored_) &&
      std::max(stored_.logged, stored_.heard) > Time())
    transport_.send(peer, stored_);
}

// Static and rotor spines have a process only to carry emulated traffic, and no replica talks to those.
bool KeyringExchange::grants(NodeId from, NodeId to) const {
  const auto steered = [&](NodeId id) {
    return id.role == Role::kSwitch && fabric_.kind_of(SpineId(id.index)) == SpineKind::kDemandAware;
  };
  if (from.role == Role::kController) return to.role != Role::kClient;
  if (from.role == Role::kCollector) return to.role == Role::kTor;
  if (from.role == Role::kSwitch) return steered(from) && to.role == Role::kGateway;
  return from.role != Role::kClient && to.role == Role::kSwitch && !steered(to);
}

// Revocations go back along every way by which the keyring comes, so any process's can reach a replica.
bool KeyringExchange::tells(NodeId from, NodeId to) const {
  if (from.role == Role::kClient) return false;
  return grants(from, to) || grants(to, from) || to.role == Role::kController || to.role == Role::kCollector;
}

std::string KeyringExchange::bytes_of(const HeldKeyring& held) const {
  return encode_versioned(held, transport_.version());
}

// It replaces and mends no keyring, so it can go to any neighbour, whatever the sender holds.
std::string KeyringExchange::only_resume_of(const HeldKeyring& held) const {
  HeldKeyring word;
  word.last_resume = held.last_resume;
  return bytes_of(word);
}

// No bytes ask the peer for its keyring.
void KeyringExchange::greet(NodeId peer, bool may_have_missed) {
  report_stored(peer);
  const HeldKeyring& held = keyring_.held();
  if (tells(self_, peer) && (!held.blank() || held.last_resume != AcceptedResume()))
    transport_.send_keyring(peer, held.blank() ? only_resume_of(held) : encoded_);
  if ((may_have_missed || keyring_.damaged()) && self_.role != Role::kClient && tells(peer, self_))
    transport_.send_keyring(peer, "");
}

void KeyringExchange::receive(NodeId from, std::string_view bytes) {
  using enum HeldKeyring::Trust;
  report_stored(from);
  if (bytes.empty()) {
    if (tells(self_, from)) transport_.send_keyring(from, encoded_);
    return;
  }
  if (bytes == encoded_ && !keyring_.damaged()) return;
  Result<HeldKeyring> news = decode_versioned<HeldKeyring>(bytes);
  if (!news || !tells(from, self_)) return;
  if (!grants(from, self_)) drop_unproven(*news);
  // Only its own log moves a replica on to another.
  const HeldKeyring::Trust believed = self_.role == Role::kController ? kGrants : kDecides;
  take(*news, grants(from, self_) ? believed : kRevokes);
  if (to_spread_) on_news();
}

void KeyringExchange::take(const HeldKeyring& news, HeldKeyring::Trust trust) {
  HeldKeyring before = keyring_.held();
  const bool was_damaged = keyring_.damaged();
  const bool resumed = news.last_resume > before.last_resume;
  if (!keyring_.take(news, trust)) return;
  if (self_.role == Role::kController) sign_revocations();
  encoded_ = bytes_of(keyring_.held());
  const HeldKeyring& held = keyring_.held();
  before.last_resume = held.last_resume;
  // A blank keyring must replace no neighbour's, nor must one that has only heard of a resume.
  if (was_damaged || (held != before && !(before.blank() && held.blank()))) to_send_ = true;
  if (to_send_ || resumed) to_spread_ = to_record_ = true;
  if (!resumed) return;
  // Some witnesses have no connection to a replica, so their word goes back as well as outwards.
  for (const NodeId peer : transport_.connected_peers()) {
    if (tells(self_, peer)) transport_.send_keyring(peer, only_resume_of(held));
  }
}

// Checks one proof for each process at most, and none after a false one.
void KeyringExchange::drop_unproven(HeldKeyring& news) const {
  std::set<NodeId> seen;
  std::erase_if(news.proofs, [&](const RevocationProof& each) {
    return keyring_.held().has_proof_for(each.process) || keyring_.current()->has_revoked(each.signer) ||
           !seen.insert(each.process).second;
  });
  if (!std::ranges::all_of(news.proofs, std::bind_front(is_genuine, credentials_))) news.proofs.clear();
}

void KeyringExchange::sign_revocations() {
  const Keyring in_force = keyring_.held().in_force();
  if (in_force.has_revoked(self_)) return;
  HeldKeyring news;
  for (const Revocation& each : in_force.revoked) {
    if (!each.process || keyring_.held().has_proof_for(*each.process)) continue;
    Result<RevocationProof> proof = sign_revocation(credentials_, self_, *each.process);
    if (!proof) return log_line(self_.name(), proof.error().message);
    news.proofs.push_back(*std::move(proof));
  }
  if (!news.proofs.empty()) keyring_.take(news, HeldKeyring::Trust::kRevokes);
}

}  // namespace heliostat
