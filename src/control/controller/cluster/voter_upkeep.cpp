#include "control/controller/cluster/voter_upkeep.h"

namespace heliostat {
namespace {

// As shares of the absence that is borne: by default 10 ms between looks, and 2.5 s for a spare to start.
constexpr int kLooksInSilence = 2000;
constexpr int kCallsInSilence = 8;

}  // namespace

void VoterUpkeep::end_calls() {
  called_ = unlike_ = {};
  calling_since_ = kNever;
  called_at_.fill(kLongAgo);
  swap_.reset();
}

ReplicaSet VoterUpkeep::beside(ReplicaId id) const {
  ReplicaSet set;
  for (const ReplicaId other : id_range<ReplicaId>(0, machines_.size())) {
    if (id.value < machines_.size() && machines_[other.value] == machines_[id.value]) set.add(other);
  }
  return set;
}

// No machine may come to have half of the voters by it.
bool VoterUpkeep::may_replace(Raft::Swap swap, const Membership& members, const Keyring& keyring) const {
  if (members.all().has(swap.spare) || keyring.has_revoked(node_of(swap.spare))) return false;
  const ReplicaSet voters = beside(swap.spare) & members.voters;
  return voters.has(swap.silent) || 2 * (voters.size() + 1) < members.voters.size();
}

std::vector<Raft::Swap> VoterUpkeep::possible_swaps(const Membership& members, const Keyring& keyring) const {
  std::vector<Raft::Swap> swaps;
  if (members.voters.size() < Membership::kFewestLasting) return swaps;
  for (const ReplicaId silent : overdue_.ids()) {
    for (const ReplicaId spare : id_range<ReplicaId>(0, machines_.size())) {
      if (may_replace({silent, spare}, members, keyring)) swaps.push_back({silent, spare});
    }
  }
  return swaps;
}

void VoterUpkeep::advance(Time now, const SwitchQuorum& quorum, const CommittedState& state,
                          Proposer& proposer, Raft& raft) {
  if (std::exchange(term_, raft.term()) != raft.term()) {
    end_calls();
    replaced_ = {};
  }
  if (replace_after_ == 0s || now < look_at_) return;
  look_at_ = now + std::min<Duration>(replace_after_ / kLooksInSilence, 10ms);
  const Membership& members = raft.latest_members();
  if (swap_ && members.voters.has(swap_->spare) && !members.voters.has(swap_->silent))
    replaced_.add(swap_->silent);
  overdue_ = {};
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    if (raft.hears(id)) replaced_ = replaced_ - ReplicaSet::of(id);
    if (members.voters.has(id) && raft.is_overdue(id) && quorum.accepted(now)) overdue_.add(id);
    if (raft.is_followed_by(id)) unlike_ = unlike_ - ReplicaSet::of(id);
    if (called_.has(id) && raft.has_other_settings(id)) unlike_.add(id);
  }
  if (!overdue_.empty() && read_settings_) raft.set_next_settings(read_settings_());
  if (!overdue_.empty()) machines_ = read_machines_();
  // The spares take turns, as one may be off or unable to catch up. One that answers has longer, and one that
  // was last seen as a silent voter comes last.
  const auto order = [&](Raft::Swap swap) {
    const Time called_at = called_at_[swap.spare.value];
    const bool may_come = raft.is_followed_by(swap.spare) && !unlike_.has(swap.spare);
    const bool has_turn = swap_ && swap_->spare == swap.spare &&
                          now < called_at + replace_after_ / (may_come ? 1 : kCallsInSilence);
    return std::tuple(!has_turn, called_at, members.unaware.has(swap.spare));
  };
  const std::vector<Raft::Swap> swaps = possible_swaps(members, state.facts().keyring);
  const auto best = std::ranges::min_element(swaps, {}, order);
  if (best == swaps.end()) {
    end_calls();
  } else {
    called_.add(best->spare);
    calling_since_ = std::min(calling_since_, now);
    if (std::get<0>(order(*best))) called_at_[best->spare.value] = now;
    if (swap_ != *best) {
      complete_opposites(raft, state, proposer, {best->silent, false});
      complete_opposites(raft, state, proposer, {best->spare, true});
    }
    swap_ = *best;
  }
  raft.set_swap(swap_);
}

std::string VoterUpkeep::why_none_comes(Time now, const Membership& members) const {
  if (members.voters.size() < Membership::kFewestLasting) return "a cluster of under three voters takes none";
  if ((ReplicaSet::first(machines_.size()) - members.all()).empty()) return "the cluster file has none left";
  if (called_.empty())
    return "each has a revoked key, or is on a machine that would then have half of the voters";
  if (now - calling_since_ < replace_after_ / 2) return "";
  if (!unlike_.empty()) {
    return fmt::format(
        "the fabric.toml of {} has other settings than the leader's. Copy the present one there",
        name_replicas(unlike_));
  }
  return fmt::format("none has started and stored the log. Check the machine and the disk of {}",
                     name_replicas(called_));
}

void VoterUpkeep::describe(Time now, const Membership& members, ControllerStatus& status) const {
  status.spares_called = called_;
  status.replaced = replaced_;
  if (const std::string why = overdue_.empty() ? "" : why_none_comes(now, members); !why.empty())
    status.swap_waits = fmt::format("No spare takes the place of {}: {}", name_replicas(overdue_), why);
}

}  // namespace heliostat
