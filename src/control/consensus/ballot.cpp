#include "control/consensus/ballot.h"

#include "protocol/generation.h"

namespace heliostat {
namespace {

bool is_granted(const Ballot::Vote& vote) { return vote.verdict == Verdict::kGranted; }
bool is_any_vote(const Ballot::Vote& /*vote*/) { return true; }

}  // namespace

std::string name_replicas(ReplicaSet set) {
  auto ids = set.ids();
  return fmt::format("replica{} {}", set.size() == 1 ? "" : "s", fmt::join(ids.begin(), ids.end(), ", "));
}

void Ballot::forget_before(Time time) {
  std::erase_if(votes_, [&](const auto& item) { return item.second.at < time; });
}

template <class Test>
ReplicaSet Ballot::voters_where(Test test) const {
  ReplicaSet set;
  for (const auto& [id, vote] : votes_) {
    if (test(vote)) set.add(id);
  }
  return set & members_.electorate();
}

ReplicaSet Ballot::granted() const { return voters_where(is_granted); }

ReplicaSet Ballot::with(Standing standing) const {
  return voters_where([&](const Vote& vote) { return vote.standing == standing; });
}

Override Ballot::all_overrides() const {
  Override all;
  for (const auto& [id, vote] : votes_) {
    const Override& own = vote.operator_override;
    if (!own.given || !heeds_overrides_) continue;
    all = {true, all.gone | own.gone, std::max(all.at, own.at), all.resume};
    all.resume.hear_all_of(own.resume);
    if (own.at == all.at) all.resume.key = own.resume.key;
  }
  return all;
}

bool Ballot::too_damaged() const {
  const auto half_of = [damaged = with(Standing::kDamaged)](ReplicaSet voters) {
    return !voters.empty() && 2 * (damaged & voters).size() >= voters.size();
  };
  return half_of(members_.voters) || half_of(members_.former);
}

ReplicaSet Ballot::without_data() const { return with(Standing::kEmpty) | with(Standing::kDamaged); }

bool Ballot::too_empty() const {
  const auto most_of = [lost = without_data()](ReplicaSet voters) {
    return (lost & voters).size() >= voters.majority();
  };
  const bool barred = !voters_where([](const Vote& vote) { return vote.bars_founding; }).empty();
  return (!founding_ || barred) && (most_of(members_.voters) || most_of(members_.former));
}

bool Ballot::won_by_majority() const {
  return candidate_ == Standing::kTrusted && members_.has_majority(granted() & with(Standing::kTrusted));
}

bool Ballot::won_unanimously() const {
  const Override leave = all_overrides();
  const ReplicaSet missing = members_.electorate() - granted() - leave.gone;
  return missing.empty() && !granted().empty() &&
         (leave.given || (objection_.empty() && !too_damaged() && !too_empty()));
}

bool Ballot::lost() const {
  Ballot at_best = *this;
  const Vote best{.standing = Standing::kTrusted, .operator_override = {true, members_.electorate()}};
  for (const ReplicaId id : members_.electorate().ids()) at_best.votes_.try_emplace(id, best);
  return !at_best.won();
}

Incarnations Ballot::backers() const {
  Incarnations backers{};
  for (const ReplicaId id : granted().ids()) backers[id.value] = votes_.at(id).voter;
  return backers;
}

Membership Ballot::members_after(Branch branch) const {
  if (won_by_majority()) return members_;
  const ReplicaSet gone = all_overrides().gone - granted();
  Membership after = members_;
  after.branches.start(branch);
  if (forced()) {
    const Override leave = all_overrides();
    after.resumed_at = std::max(after.resumed_at, leave.at) + 1ns;
    after.resume.hear_all_of(leave.resume);
    after.resume.hear_of(generation_of(branch.first.term));
    after.resume.pending = true;
    after.resume.key = leave.resume.key;
  }
  for (const ReplicaId id : granted().ids()) {
    if (votes_.at(id).standing != Standing::kTrusted) after.lineage[id.value] = branch.first.index;
  }
  after.learners = after.learners - gone;
  if ((members_.electorate() & gone).empty()) return after;
  after = after.with_voters((members_.voters & granted()).empty() ? granted() : members_.voters & granted());
  after.former = {};
  return after.settled(gone);
}

// A forced resume replaces any earlier one, so the command names those replicas again.
std::string Ballot::remedy_for_silent(ReplicaSet silent) const {
  auto gone = (silent | all_overrides().gone).ids();
  return fmt::format(
      "Start or reconnect {}; if that can never be done, force a resume (`heliostat replica force-resume "
      "{}`), "
      "which may lose committed schedules",
      name_replicas(silent), fmt::join(gone.begin(), gone.end(), " "));
}

std::string Ballot::explain() const {
  const ReplicaSet heard = voters_where(is_any_vote);
  const ReplicaSet silent = members_.electorate() - heard;
  const ReplicaSet led = voters_where([](const Vote& vote) { return vote.verdict == Verdict::kHasLeader; });
  if (!led.empty()) {
    return fmt::format(
        "this replica hears no leader, unlike {}: ask there, and check the network and that this one "
        "is still a member",
        name_replicas(led));
  }
  if (silent.empty() && too_damaged()) {
    return fmt::format(
        "damage was found on the disk of {}, so committed schedules may be lost: restore the "
        "files, or force a resume (`heliostat replica force-resume`) to go on with what is left",
        name_replicas(with(Standing::kDamaged)));
  }
  if (silent.empty() && too_empty() && objection_.empty() && !all_overrides().given) {
    return fmt::format(
        "the log is missing from the data folder of {}. If it is elsewhere, put it back, or start the "
        "replicas "
        "that have it. If not, run `heliostat replica force-resume` to go on with what is left, which may be "
        "nothing",
        name_replicas(without_data()));
  }
  const ReplicaSet stalled =
      voters_where([](const Vote& vote) { return vote.verdict == Verdict::kDiskStalled; });
  const ReplicaSet sound = with(Standing::kTrusted) - stalled;
  const bool by_majority = members_.has_majority(sound);
  if (!by_majority && !stalled.empty()) {
    return fmt::format(
        "no majority: the disk of {} has stopped answering, so nothing can commit. Mend it, or start the "
        "replica on another disk",
        name_replicas(stalled));
  }
  if (silent.empty() && !by_majority && !objection_.empty() && !all_overrides().given) return objection_;
  if (silent.empty() || by_majority) return "an election is under way";

  const std::string remedy = remedy_for_silent(silent);
  const ReplicaSet restarted = heard - sound;
  if (!members_.former.empty()) {
    return fmt::format(
        "no majority: the voters were changing from {} to {}, so an election needs a majority of each that "
        "can vouch for its disks, or else all of them. {}",
        name_replicas(members_.former), name_replicas(members_.voters), remedy);
  }
  if (restarted.empty()) {
    return fmt::format("no majority: only {} of {} replicas can be reached, and {} are needed. {}",
                       heard.size(), members_.voters.size(), members_.majority(), remedy);
  }
  return fmt::format(
      "no majority: {} restarted and cannot vouch for what is on disk, so an election needs {} "
      "replicas that can, or else all {}. {}",
      name_replicas(restarted), members_.majority(), members_.voters.size(), remedy);
}

}  // namespace heliostat
