#include "control/controller/cluster/keyring_keeper.h"

#include <algorithm>

#include "control/controller/state/request_history.h"
#include "control/controller/state/stored_form.h"

namespace heliostat {
namespace {

Token applied_term(const Raft& raft) { return raft.log().position(raft.applied_index()).term; }

Time applied_resume(const Raft& raft) { return raft.log().members_at(raft.applied_index()).resumed_at; }

HeldKeyring as_held(const Raft& raft, const Keyring& keyring) {
  return {raft.log_id(), generation_of(applied_term(raft)), applied_resume(raft), raft.leader().has_value(),
          keyring};
}

void change_keyring(Keyring& keyring, Token term, const Entry& entry) {
  if (const auto* credential = std::get_if<CredentialEntry>(&entry)) keyring.apply(term, credential->change);
  if (const auto* restore = std::get_if<RestoreEntry>(&entry)) restore->apply_to(keyring, term);
  if (const auto* found = std::get_if<KeyringEntry>(&entry)) found->apply_to(keyring, term);
}

}  // namespace

void KeyringKeeper::hear(const HeldKeyring& held) {
  held_ = held;
  reviewed_in_ = Token();
}

void KeyringKeeper::publish(const Raft& raft, const Keyring& keyring, AcceptedResume last_resume,
                            Outbox& out) {
  if (raft.applied_index() < raft.log().base().index) return;
  const bool booting = !found_at_boot_;
  if (booting) {
    found_at_boot_ = raft.log().last();
    unapplied_ = revocations_ahead(raft, keyring);
  }
  const bool caught_up =
      raft.applied_index() >= found_at_boot_->index || applied_term(raft) > found_at_boot_->term;
  const bool forgets = caught_up && !std::exchange(unapplied_, {}).empty();

  const bool led = raft.leader().has_value();
  const bool pending = raft.log().members_at(raft.applied_index()).resume.pending;
  const std::tuple version(raft.log_id(), generation_of(applied_term(raft)), applied_resume(raft),
                           keyring.cluster, keyring.term, keyring.changes, pending, last_resume);
  const bool changed = booting || forgets || version != published_;
  if (!changed && led == published_led_) return;
  published_ = version;
  published_led_ = led;
  out.keyring = LoggedKeyring{.unapplied = unapplied_, .led = led};
  if (keyring.cluster != cluster_ || !(changed || led)) return;
  // The keyring of a resume that the switches may yet refuse must not replace that of the log which serves.
  if (pending) {
    std::ranges::copy(keyring.revocations(), std::back_inserter(out.keyring->unapplied));
  } else {
    out.keyring->applied = as_held(raft, keyring);
    out.keyring->applied->last_resume = last_resume;
  }
}

bool KeyringKeeper::settle(const Raft& raft, const CommittedState& state, Proposer& proposer) {
  if (proposed_in_ == raft.term()) return false;
  const Keyring& keyring = state.facts().keyring;
  KeyringEntry entry;
  if (keyring.cluster != cluster_) {
    entry.start = is_foreign(keyring) ? Keyring() : keyring;
    entry.start->cluster = cluster_;
  } else if (std::exchange(reviewed_in_, raft.term()) != raft.term()) {
    HeldKeyring own = as_held(raft, keyring);
    own.take(held_, HeldKeyring::Trust::kRevokes);
    entry.revocations = own.unlogged();
    entry.forgotten = own.forgotten;
    // No forgotten revocation is of a token that was made after them all.
    std::erase_if(entry.revocations, [&](const Revocation& each) {
      const NamedCredential* listed = keyring.find_key(each.holder.key);
      if (listed == nullptr || each.at != own.forgotten) return false;
      const StoredRequest* made = record_that_made(*listed, state.lasting().token_records);
      return made != nullptr && made->at > own.forgotten;
    });
    if (own.rival && own.rival->generation == own.generation && own.rival->resumed_at == own.resumed_at)
      entry.rival_term = own.rival->term;
  }
  if (!entry.start && entry.revocations.empty() && entry.forgotten <= keyring.forgotten && !entry.rival_term)
    return true;
  proposer.propose(entry);
  proposed_in_ = raft.term();
  return false;
}

void KeyringKeeper::applied(const Entry& entry) {
  if (std::holds_alternative<KeyringEntry>(entry)) proposed_in_ = Token();
}

bool KeyringKeeper::is_foreign(const Keyring& keyring) const {
  return keyring.cluster == ClusterId() ? inherited_ : keyring.cluster != cluster_;
}

// The log is not applied until there is a leader, and the kept keyring may be behind it, as on a full disk.
std::vector<Revocation> KeyringKeeper::revocations_ahead(const Raft& raft, Keyring keyring) const {
  const RaftLog& log = raft.log();
  std::string payload;
  for (LogIndex index = raft.applied_index() + 1; index <= log.last().index; ++index) {
    const auto* fragment = std::get_if<Fragment>(&log.at(index).content);
    if (fragment != nullptr) payload += fragment->bytes;
    if (fragment != nullptr && !fragment->last) continue;
    if (const Result<Entry> entry = decode_entry(payload, site_.id_limits()); entry && fragment != nullptr)
      change_keyring(keyring, log.position(index).term, *entry);
    payload.clear();
  }
  if (!is_foreign(keyring)) return keyring.revocations();
  // The first leader will end the other cluster's tokens.
  std::vector<Revocation> tokens;
  for (const NamedCredential& each : keyring.credentials) {
    if (each.holder.key != PublicKey()) tokens.push_back({each.holder});
  }
  return tokens;
}

}  // namespace heliostat
