#include "control/controller/cluster/voter_upkeep.h"

namespace heliostat {
namespace {

// As shares of the silence that is borne: by default 10 ms between looks, 1 s between a follower's questions,
// and 2.5 s for a spare to start.
constexpr int kLooksInSilence = 2000;
constexpr int kQuestionsInSilence = 20;
constexpr int kCallsInSilence = 8;

}  // namespace

VoterUpkeep::VoterUpkeep(const ConsensusSettings& settings, ReplicaId self,
                         std::span<const std::string> machines, Time now)
    : replace_after_(settings.replace_after), self_(self), machines_(machines) {
  heard_at_.fill(now);
}

void VoterUpkeep::follow(Time now, const Raft& raft, Outbox& out) {
  if (replace_after_ == 0s || now < ask_at_) return;
  ask_at_ = now + replace_after_ / kQuestionsInSilence;
  for (const ReplicaId id : id_range<ReplicaId>(0, machines_.size())) {
    if (id == self_ || !raft.latest_members().voters.has(id)) {
      heard_at_[id.value] = now;
    } else {
      out.send(node_of(id), Echo{.asked_at = now});
    }
  }
}

void VoterUpkeep::heard(Time now, NodeId from) {
  if (from.role == Role::kController && from.index < kMaxReplicas) heard_at_[from.index] = now;
}

// A voter may have died just before a question, or come back just after the last.
void VoterUpkeep::take_office(Time now, Token term) {
  const Duration gap = replace_after_ / kQuestionsInSilence;
  for (Time& at : heard_at_) at = std::min(std::max(at, now - replace_after_) + gap, now);
  term_ = term;
  called_at_.fill(kLongAgo);
  swap_.reset();
  replaced_ = {};
}

// No machine may come to have half of the voters by it.
bool VoterUpkeep::may_replace(Raft::Swap swap, const Membership& members, const Keyring& keyring) const {
  if (members.all().has(swap.spare) || keyring.has_revoked(node_of(swap.spare))) return false;
  const auto is_beside_spare = [&](ReplicaId id) {
    return id.value < machines_.size() && machines_[id.value] == machines_[swap.spare.value];
  };
  const auto beside = static_cast<std::size_t>(std::ranges::count_if(members.voters.ids(), is_beside_spare));
  return is_beside_spare(swap.silent) || 2 * (beside + 1) < members.voters.size();
}

std::vector<Raft::Swap> VoterUpkeep::possible_swaps(Time now, const Membership& members,
                                                    const Keyring& keyring) const {
  std::vector<Raft::Swap> swaps;
  if (members.voters.size() < Membership::kFewestLasting || !members.learners.empty()) return swaps;
  for (const ReplicaId silent : members.voters.ids()) {
    if (now < heard_at_[silent.value] + replace_after_) continue;
    for (const ReplicaId spare : id_range<ReplicaId>(0, machines_.size())) {
      if (may_replace({silent, spare}, members, keyring)) swaps.push_back({silent, spare});
    }
  }
  return swaps;
}

void VoterUpkeep::advance(Time now, const SwitchQuorum& quorum, const CommittedState& state,
                          Proposer& proposer, Raft& raft) {
  if (raft.term() != term_) take_office(now, raft.term());
  if (replace_after_ == 0s || now < look_at_) return;
  look_at_ = now + std::min<Duration>(replace_after_ / kLooksInSilence, 10ms);
  const Membership& members = raft.latest_members();
  if (swap_ && members.voters.has(swap_->spare) && !members.voters.has(swap_->silent))
    replaced_.add(swap_->silent);
  for (const ReplicaId id : id_range<ReplicaId>(0, kMaxReplicas)) {
    if (raft.hears(id)) replaced_ = replaced_ - ReplicaSet::of(id);
    if (raft.hears(id) || !members.voters.has(id)) heard_at_[id.value] = now;
  }
  // The spares take turns, as one may be off or unable to catch up. One that answers has longer, and one that
  // was last seen as a silent voter comes last.
  const auto order = [&](Raft::Swap swap) {
    const Time called_at = called_at_[swap.spare.value];
    const bool has_turn = swap_ && swap_->spare == swap.spare &&
                          now < called_at + replace_after_ / (raft.hears(swap.spare) ? 1 : kCallsInSilence);
    return std::tuple(!has_turn, called_at, members.unaware.has(swap.spare));
  };
  const std::vector<Raft::Swap> swaps =
      quorum.accepted(now) ? possible_swaps(now, members, state.facts().keyring) : std::vector<Raft::Swap>();
  const auto best = std::ranges::min_element(swaps, {}, order);
  if (best == swaps.end()) {
    called_at_.fill(kLongAgo);
    swap_.reset();
  } else {
    if (std::get<0>(order(*best))) called_at_[best->spare.value] = now;
    if (!swap_ || swap_->silent != best->silent || swap_->spare != best->spare) {
      complete_opposites(raft, state, proposer, {best->silent, false});
      complete_opposites(raft, state, proposer, {best->spare, true});
    }
    swap_ = *best;
  }
  raft.set_swap(swap_);
}

void VoterUpkeep::describe(ControllerStatus& status) const {
  if (swap_) status.spare_called = swap_->spare;
  status.replaced = replaced_;
}

}  // namespace heliostat
