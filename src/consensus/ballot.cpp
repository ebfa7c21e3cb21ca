#include "consensus/ballot.h"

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
ReplicaSet Ballot::anyone_where(Test test) const {
  ReplicaSet set;
  for (const auto& [id, vote] : votes_) {
    if (test(vote)) set.add(id);
  }
  return set;
}

ReplicaSet Ballot::granted() const { return voters_where(is_granted); }

ReplicaSet Ballot::with(Standing standing) const {
  return voters_where([&](const Vote& vote) { return vote.standing == standing; });
}

Waiver Ballot::waiver() const {
  Waiver all;
  for (const auto& [id, vote] : votes_) {
    if (vote.waiver.given) all = {true, all.gone | vote.waiver.gone};
  }
  return all;
}

bool Ballot::too_damaged() const {
  const auto half_of = [damaged = with(Standing::kDamaged)](ReplicaSet voters) {
    return !voters.empty() && 2 * (damaged & voters).size() >= voters.size();
  };
  return half_of(members_.voters) || half_of(members_.former);
}

bool Ballot::won_by_majority() const {
  return candidate_ == Standing::kTrusted && members_.has_majority(granted() & with(Standing::kTrusted));
}

bool Ballot::won_unanimously() const {
  const Waiver leave = waiver();
  const ReplicaSet missing = members_.electorate() - granted() - leave.gone;
  if (!blocking_outsiders().empty()) return false;
  return missing.empty() && !granted().empty() && (leave.given || !too_damaged());
}

// One voter with a current cluster file is enough.
ReplicaSet Ballot::outsiders() const {
  ReplicaSet in_service = known_outsiders_;
  for (const auto& [id, vote] : votes_) {
    if (members_.electorate().has(id)) in_service = in_service | vote.in_service;
  }
  return in_service - members_.electorate();
}

// If this membership has ended, at least half of its voters stored that, and have lost it since. For them to
// be a minority, more replicas than that must be sound, and each objects. The first to have been added may
// not know enough to, but only if growth took the loss of every voter here. spec/members.pml checks the sum.
std::size_t most_holdouts(std::size_t voters) { return std::min((voters + 1) / 2, voters - 1); }

ReplicaSet Ballot::blocking_outsiders() const {
  const ReplicaSet holdouts = outsiders() - anyone_where(is_granted);
  return holdouts.size() > most_holdouts(members_.electorate().size()) ? holdouts - waiver().gone
                                                                       : ReplicaSet();
}

ReplicaSet Ballot::audience() const {
  return members_.electorate() |
         (outsiders().size() > most_holdouts(members_.electorate().size()) ? outsiders() : ReplicaSet());
}

Incarnations Ballot::backers() const {
  Incarnations backers{};
  for (const ReplicaId id : granted().ids()) backers[id.value] = votes_.at(id).voter;
  return backers;
}

Membership Ballot::members_after() const {
  if (won_by_majority()) return members_;
  const ReplicaSet gone = waiver().gone - granted();
  Membership after = members_;
  after.learners = after.learners - gone;
  if ((members_.electorate() & gone).empty()) return after;
  after.voters = (members_.voters & granted()).empty() ? granted() : members_.voters & granted();
  after.former = {};
  return after.settled(gone);
}

std::string Ballot::explain_outsiders(ReplicaSet blocking) const {
  const ReplicaSet silent = blocking - anyone_where(is_any_vote);
  const std::string doubt = fmt::format(
      "the cluster file has more controllers in service than {}, so the members may have changed since this "
      "log was written",
      name_replicas(members_.electorate()));
  if (silent.empty()) {
    return fmt::format(
        "{0}, and a newer log on {1} says so: ask there. If that log is one that a forced resume gave up, "
        "set `spare = true` for its controller in the cluster file on every controller's machine",
        doubt, name_replicas(blocking));
  }
  return fmt::format(
      "{0}. Start or reconnect {1}. For any that was removed or never added, set `spare = true` in the "
      "cluster file on every controller's machine instead. Failing both, force a resume (`{2}`), which may "
      "lose committed schedules",
      doubt, name_replicas(silent), force_command(silent));
}

// It replaces any earlier waiver, so it names those replicas again.
std::string Ballot::force_command(ReplicaSet silent) const {
  std::string command = "heliostat replica force-resume";
  for (const ReplicaId id : (silent | waiver().gone).ids()) command += fmt::format(" {}", id);
  return command;
}

std::string Ballot::remedy_for_silent(ReplicaSet silent) const {
  std::string remedy = fmt::format(
      "Start or reconnect {}; if that can never be done, force a resume (`{}`), which may lose committed "
      "schedules",
      name_replicas(silent), force_command(silent));
  ReplicaSet spare;
  for (const auto& [id, vote] : votes_) spare = spare | (silent - vote.in_service);
  if (spare.empty()) return remedy;
  return fmt::format(
      "The cluster file has {} as spare, and no supervisor starts a spare: remove that `spare = true` on "
      "every controller's machine. {}",
      name_replicas(spare), remedy);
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
  const bool by_majority = members_.has_majority(with(Standing::kTrusted));
  if (!by_majority && (silent - waiver().gone).empty() && !blocking_outsiders().empty())
    return explain_outsiders(blocking_outsiders());
  if (silent.empty() || by_majority) return "an election is under way";

  const std::string remedy = remedy_for_silent(silent);
  const ReplicaSet restarted = heard - with(Standing::kTrusted);
  if (!members_.former.empty()) {
    return fmt::format(
        "no majority: the voters were changing from {} to {}, so an election needs a majority of each that "
        "stayed up, or else all of them. {}",
        name_replicas(members_.former), name_replicas(members_.voters), remedy);
  }
  if (restarted.empty()) {
    return fmt::format("no majority: only {} of {} replicas can be reached, and {} are needed. {}",
                       heard.size(), members_.voters.size(), members_.majority(), remedy);
  }
  return fmt::format(
      "no majority: {} restarted and cannot vouch for what is on disk, so an election needs {} "
      "replicas that stayed up, or else all {}. {}",
      name_replicas(restarted), members_.majority(), members_.voters.size(), remedy);
}

}  // namespace heliostat
