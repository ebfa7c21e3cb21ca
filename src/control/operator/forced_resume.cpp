#include "control/operator/forced_resume.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <sstream>

#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr std::string_view kResumeCommand = "replica force-resume";

std::vector<const OperatorReply*> statuses_of(std::span<const NodeId> replicas, const Survey& survey) {
  std::vector<const OperatorReply*> replies;
  for (const NodeId replica : replicas) {
    const auto* reply = survey.answer<OperatorReply>(replica);
    if (reply != nullptr && reply->status) replies.push_back(reply);
  }
  return replies;
}

// A replica that has a leader comes before others of its generation, so that it can refuse. But whatever
// voters did after they had been replaced counts for nothing.
const ControllerStatus& with_best_log(const std::vector<const OperatorReply*>& replies) {
  const auto generation = [](const OperatorReply* reply) {
    return generation_of(reply->status->last_entry.term);
  };
  const auto rank = [&](const OperatorReply* reply) {
    const ControllerStatus& status = *reply->status;
    const bool given_up = std::ranges::any_of(replies, [&](const OperatorReply* other) {
      return other->status->origin.has_replaced(status.origin);
    });
    const bool replaced = std::ranges::any_of(replies, [&](const OperatorReply* other) {
      return generation(other) == generation(reply) &&
             other->status->origin.voter_changes >
                 status.origin.voter_changes + (other->status->voters_changing ? 1 : 0);
    });
    const bool votes = std::ranges::any_of(
        status.replicas, [&](const ReplicaView& view) { return view.id == status.replica && view.voter; });
    return std::tuple(!given_up, generation(reply), !replaced, status.leading, reply->leader.has_value(),
                      status.last_entry, votes);
  };
  return *(*std::ranges::max_element(replies, {}, rank))->status;
}

// Once most switches obey the generation of a replica that answers, no earlier one and no rival has served
// since, whatever the clocks said. Nor can one with an earlier date, or one that missed it, which those
// switches refuse.
std::vector<const OperatorReply*> without_shut_out(std::vector<const OperatorReply*> replies,
                                                   const Site& site, const Survey& survey) {
  const auto obeyed = std::ranges::find_if(
      replies, [&](const OperatorReply* reply) { return most_switches_obey(site, survey, *reply->status); });
  if (obeyed == replies.end()) return replies;
  const ControllerStatus& served = *(*obeyed)->status;
  const Token held = served.last_entry.term;
  std::erase_if(replies, [&](const OperatorReply* reply) {
    const Token last = reply->status->last_entry.term;
    return generation_of(last) < generation_of(held) || are_rivals(last, held) ||
           served.origin.has_replaced(reply->status->origin) ||
           reply->status->origin.resume.missed(generation_of(held));
  });
  return replies;
}

// Whether each log comes from a resume that the other's lacks. A replica that merely lags has fewer resumes,
// an earlier date, and as a rule the other among its members.
bool forced_apart(const ControllerStatus& one, const ControllerStatus& other) {
  const auto [lower, higher] = std::ranges::minmax(
      {&one, &other}, {}, [](const ControllerStatus* status) { return status->last_entry.term; });
  const Token low = lower->last_entry.term;
  const Token high = higher->last_entry.term;
  if (forced_resumes(low) == 0 || generation_of(low) == generation_of(high)) return false;
  const auto lists = [](const ControllerStatus& status, ReplicaId id) {
    return std::ranges::count(status.replicas, id, &ReplicaView::id) > 0;
  };
  return are_rivals(low, high) || higher->origin.resume.missed(generation_of(low)) ||
         lower->origin.has_replaced(higher->origin) ||
         (!lists(one, other.replica) && !lists(other, one.replica));
}

// Only dates could choose between logs that were forced apart, and a clock may have been wrong.
Result<> check_no_rival(const ControllerStatus& best, const std::vector<const OperatorReply*>& replies) {
  std::vector<ReplicaId> ours;
  std::vector<ReplicaId> theirs;
  for (const OperatorReply* reply : replies)
    (forced_apart(best, *reply->status) ? theirs : ours).push_back(reply->status->replica);
  if (theirs.empty()) return {};
  if (theirs < ours) std::swap(ours, theirs);  // Their order is no advice.
  return failed(
      "the logs of replicas {{{}}} and {{{}}} were forced apart, and keeping one loses the other's writes. "
      "Start the demand-aware switches, which may know which one served, and try again. Or stop the side "
      "that was given up, and add its numbers to the command or empty its data folders",
      fmt::join(ours, ", "), fmt::join(theirs, ", "));
}

// One that the cluster file need not start: a log may be from before its removal, or empty.
std::optional<ReplicaId> awaited_voter(const ControllerStatus& best, const std::vector<ReplicaId>& gone,
                                       const Survey& survey) {
  for (const ReplicaView& member : best.replicas) {
    if ((member.voter || best.voters_changing) && !member.heard && std::ranges::count(gone, member.id) == 0 &&
        survey.answer<OperatorReply>(node_of(member.id)) == nullptr)
      return member.id;
  }
  return std::nullopt;
}

// It answers an operator, but no other replica, so an election would wait for it in vain.
Result<> check_no_revoked_voter(const ControllerStatus& best,
                                const std::vector<const OperatorReply*>& replies, ReplicaSet revoked) {
  for (const OperatorReply* reply : replies) {
    const ReplicaId id = reply->status->replica;
    if (best.leading || !revoked.has(id) || !best.origin.voters.has(id)) continue;
    return failed(
        "controller {0} is revoked, so no election can have its vote. Switch it off, and add {0} to the "
        "command",
        id);
  }
  return {};
}

// It may have a leader, and be taking writes.
Result<> check_none_out_of_reach(std::span<const NodeId> replicas, const Survey& survey) {
  for (const NodeId replica : replicas) {
    if (!survey.was_turned_away_by(replica)) continue;
    return failed(
        "controller {} is running, and may be taking writes, but cannot be talked to from here: {}. Ask "
        "again on its machine, with no token. Give every machine the same version, fabric.toml and cluster, "
        "or else switch that controller off",
        replica.index, survey.why_silent(replica));
  }
  return {};
}

// The switches' records of the leaders that they last obeyed.
std::vector<Origin> remembered_origins(const Site& site, const Survey& survey) {
  std::vector<Origin> origins;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record != nullptr && record->origin.log != LogId()) origins.push_back(record->origin);
  }
  return origins;
}

// The last voters that a switch has obeyed, if those are later than the ones that `best` names.
ReplicaSet later_voters(const std::vector<Origin>& origins, const ControllerStatus& best, ReplicaSet all) {
  if (origins.empty()) return {};
  const Origin last = std::ranges::max(
      origins, {}, [](const Origin& each) { return std::pair(each.resumed_at, each.voter_changes); });
  if (best.origin.has_replaced(last)) return {};
  if (last.log == best.origin.log && last.voter_changes <= best.origin.voter_changes) return {};
  if (last.voter_changes == 0) return last.voters - best.origin.voters;  // An upgraded log counts from 0.
  return last.voters.empty() ? all : last.voters;
}

// A change of voters commits on a majority of them, so one of these would know of it.
bool most_voters_hold(const ControllerStatus& best, const Survey& survey) {
  const auto holds = [&](const ReplicaView& member) {
    const auto* reply = survey.answer<OperatorReply>(node_of(member.id));
    return member.voter && reply != nullptr && reply->status && reply->status->last_entry.index > 0 &&
           reply->status->origin.log == best.origin.log;
  };
  return 2 * std::ranges::count_if(best.replicas, holds) >
         std::ranges::count_if(best.replicas, &ReplicaView::voter);
}

// With no log left, the shares of the first voters are witnesses too. All are needed, as one replica
// can be forced to go on alone. A log that is left may be an old copy, which would have misinformed a new
// share.
bool shares_know_of_no_change(const Site& site, const std::vector<const OperatorReply*>& replies) {
  const ReplicaSet first = ReplicaSet::first(site.fabric.consensus.replicas);
  ReplicaSet witnesses;
  for (const OperatorReply* reply : replies) {
    const ControllerStatus& status = *reply->status;
    if (status.last_entry.index > 0 || status.member_changes == MemberChanges::kSome) return false;
    if (status.member_changes == MemberChanges::kNone) witnesses.add(status.replica);
  }
  return (witnesses & first) == first;
}

ReplicaSet on_running_machines(const Survey& survey) {
  ReplicaSet controllers;
  for (const Message& answer : survey.answers() | std::views::values) {
    if (const auto* record = std::get_if<Record>(&answer)) controllers = controllers | record->on_its_machine;
    if (const auto* reply = std::get_if<OperatorReply>(&answer); reply != nullptr && reply->status)
      controllers = controllers | reply->status->on_its_machine;
  }
  return controllers;
}

// The silent controllers that may have been made voters since `best` was written. Only enough witnesses rule
// one out. A cluster file cannot, as only some copies of it are told of a change.
ReplicaSet possible_voters(const Site& site, std::span<const NodeId> replicas, const ControllerStatus& best,
                           const Survey& survey, ReplicaSet later_logs = {}) {
  if (best.leading) return {};
  const std::vector<Origin> origins = remembered_origins(site, survey);
  const ReplicaSet all = ReplicaSet::first(replicas.size());
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  const bool held = most_voters_hold(best, survey);
  const bool none_saw_a_change =
      best.origin.voter_changes == 0 && std::ranges::none_of(origins, &Origin::voter_changes);
  const bool old_copies =
      !held && none_saw_a_change && std::ranges::any_of(replies, [](const OperatorReply* reply) {
        return reply->status->member_changes == MemberChanges::kSome;
      });
  const bool witnessed = !old_copies && 2 * origins.size() + (held ? 1 : 0) > site.fabric.demand_aware.spines;
  ReplicaSet possible = later_voters(origins, best, all);
  if (!witnessed) {
    const bool unchanged = shares_know_of_no_change(site, replies);
    possible = possible | (unchanged ? ReplicaSet::first(site.fabric.consensus.replicas) : all);
  }
  // A later log shows that the witnesses are old copies, unless it may be of a voter that they saw removed.
  if (none_saw_a_change) possible = possible | later_logs;
  // A witness that was rolled back shows no trace of that. So once the voters have lost the log, none speaks
  // for a machine that is silent.
  if (!held) possible = possible | (all - on_running_machines(survey));
  for (const OperatorReply* reply : replies) possible = possible - ReplicaSet::of(reply->status->replica);
  return possible;
}

// Replicas that start again serve with more than half of the switches, or with half if every first voter is
// among them. So this many must refuse them.
std::size_t switches_to_shut_out(const Site& site, const ControllerStatus& best,
                                 const std::vector<const OperatorReply*>& replies) {
  const std::size_t switches = site.fabric.demand_aware.spines;
  const bool keeps_a_voter = std::ranges::any_of(
      replies, [&](const OperatorReply* reply) { return best.origin.voters.has(reply->status->replica); });
  return keeps_a_voter && switches > 0 ? (switches + 1) / 2 : switches / 2 + 1;
}

// Whether `named` has most of the voters that the best log has, or most of those that some switch has obeyed.
// During a change, replicas that lack it go by the former voters, which a status does not list.
bool may_be_most_of_known_voters(ReplicaSet named, const ControllerStatus& best,
                                 const std::vector<Origin>& origins) {
  const auto has_most_of = [&](ReplicaSet voters) { return (voters & named).size() >= voters.majority(); };
  ReplicaSet voters;
  for (const ReplicaView& member : best.replicas) {
    if (member.voter) voters.add(member.id);
  }
  return best.voters_changing || has_most_of(voters) ||
         std::ranges::any_of(origins, has_most_of, &Origin::voters);
}

// The switches that answer. A blank one may have been moved, and its old folder may then start again beside
// the replicas that are given up.
std::vector<SpineId> answering_switches(const Site& site, const Survey& survey, bool blank_too) {
  std::vector<SpineId> answering;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record != nullptr && (blank_too || !record->blank)) answering.push_back(spine);
  }
  return answering;
}

std::string joined_ids(ReplicaSet replicas, std::string_view separator) {
  auto ids = replicas.ids();
  return fmt::to_string(fmt::join(ids.begin(), ids.end(), separator));
}

std::string may_hold_the_log(ReplicaSet silent) {
  return fmt::format(
      "the voters may have changed, so the log may be with a controller that does not answer: {}. Start any "
      "that was a voter",
      joined_ids(silent, ", "));
}

// Has the command that `advice` quotes name `gone` as well.
std::string also_naming(std::string advice, ReplicaSet gone) {
  const std::size_t command = advice.find(kResumeCommand);
  if (command == std::string::npos || gone.empty()) return advice;
  const std::size_t from = command + kResumeCommand.size();
  const std::size_t length = advice.find('`', from) - from;
  std::istringstream named(advice.substr(from, length));
  for (std::size_t id = 0; named >> id && id < kMaxReplicas;) gone.add(ReplicaId(id));
  return advice.replace(from, length, " " + joined_ids(gone, " "));
}

}  // namespace

ReplicaSet revoked_replicas(std::span<const NodeId> replicas, const Survey& survey) {
  ReplicaSet revoked;
  for (const OperatorReply* reply : statuses_of(replicas, survey)) revoked = revoked | reply->status->revoked;
  return revoked;
}

bool most_switches_obey(const Site& site, const Survey& survey, const ControllerStatus& status) {
  std::size_t obeying = 0;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record != nullptr && generation_of(record->term) == generation_of(status.last_entry.term)) ++obeying;
  }
  return 2 * obeying > site.fabric.demand_aware.spines;
}

void ask_before_resume(const Site& site, std::span<const NodeId> replicas, Survey& survey,
                       std::span<const NodeId> neighbours) {
  for (const NodeId node : neighbours) survey.ask(node, RecordRequest{.events = false});
  for (const NodeId replica : replicas) survey.ask(replica, OperatorRequest{.body = ShowStatus{}});
  ask_switches(site, survey);
}

void ask_switches(const Site& site, Survey& survey) {
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware))
    survey.ask(node_of(spine), RecordRequest{.events = false});
}

std::size_t switches_told(const PlannedResume& plan, const Survey& survey) {
  const auto has_stored = [&](SpineId spine) {
    const auto* record = survey.answer<Record>(node_of(spine));
    return record != nullptr && record->remembers &&
           generation_of(record->term) > generation_of(plan.request.above);
  };
  return static_cast<std::size_t>(std::ranges::count_if(plan.witnesses, has_stored));
}

LogPosition end_of_best_log(const Site& site, std::span<const NodeId> replicas, const Survey& survey) {
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  return replies.empty() ? LogPosition() : with_best_log(without_shut_out(replies, site, survey)).last_entry;
}

Result<PlannedResume> plan_resume(const Site& site, std::span<const NodeId> replicas, ReplicaSet started,
                                  const GivenUp& given_up, const Survey& survey, ReplicaSet later_logs) {
  const std::vector<ReplicaId>& gone = given_up.replicas;
  HELIO_TRY(check_none_out_of_reach(replicas, survey));
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  if (replies.empty()) return failed("no controller replica answers");
  ReplicaSet named;
  for (const ReplicaId id : gone) named.add(id);
  ReplicaSet unaccounted = started - named;
  Token known;
  Time after;
  for (const OperatorReply* reply : replies) {
    const ControllerStatus& status = *reply->status;
    if (std::ranges::count(gone, status.replica) > 0) {
      return failed("replica {} is not gone: it has just answered. {}", status.replica,
                    reply->leader ? "It has a leader, so nothing needs forcing unless you switch it off"
                                  : "Switch it off, or leave it out");
    }
    unaccounted = unaccounted - ReplicaSet::of(status.replica);
    known = std::max(known, status.term);
    after = std::max(after, status.origin.resumed_at);
  }
  const std::vector<const OperatorReply*> candidates = without_shut_out(replies, site, survey);
  const ControllerStatus& best = with_best_log(candidates);
  HELIO_TRY(check_no_rival(best, candidates));
  HELIO_TRY(check_no_revoked_voter(best, replies, revoked_replicas(replicas, survey)));
  if (!unaccounted.empty() && !best.leading) {
    auto silent = unaccounted.ids();
    return failed(
        "controller {0} does not answer, and may hold writes that the rest lack. Start it; or if it is gone "
        "for "
        "good, add {0} to the command",
        *silent.begin());
  }
  if (const std::optional<ReplicaId> voter = awaited_voter(best, gone, survey); voter && !best.leading) {
    return failed(
        "controller {0} does not answer, and an election needs it, as replica {1} {2}. Start it; or if it is "
        "gone for good, add {0} to the command",
        *voter, best.replica,
        best.last_entry.index == 0 ? "is empty and knows only the first voters" : "takes it for a voter");
  }
  if (const ReplicaSet doubtful = possible_voters(site, replicas, best, survey, later_logs) - named;
      !doubtful.empty()) {
    return failed("{}; or if no such log is left, add {} to the command", may_hold_the_log(doubtful),
                  joined_ids(doubtful, " "));
  }
  // If most voters are left with the log, the others can lead only if they were forced on by themselves. A
  // leader among those left shows nothing, as it may have stepped down by the time that it is asked.
  const bool could_lead = may_be_most_of_known_voters(named, best, remembered_origins(site, survey));
  const bool may_return =
      !gone.empty() && !given_up.destroyed && (could_lead || !most_voters_hold(best, survey));
  const std::size_t to_tell = may_return ? switches_to_shut_out(site, best, replies) : 0;
  std::vector<SpineId> witnesses = answering_switches(site, survey, !could_lead);
  if (witnesses.size() < to_tell) {
    return failed(
        "only {} of {} demand-aware switches answer{}, and it takes {} to shut out the replicas that you "
        "give up. If those started again, they could confirm requests, which would be lost. Start the "
        "switches first. Or see to it that those replicas' data folders never run again, and add --destroyed",
        witnesses.size(), site.fabric.demand_aware.spines, could_lead ? " from their own data folders" : "",
        to_tell);
  }
  Resume resume;
  for (const OperatorReply* reply : replies) resume.hear_all_of(reply->status->origin.resume);
  for (const OperatorReply* reply : replies) resume.hear_of(generation_of(reply->status->term));
  Resume held;
  Token above = known;
  for (const SpineId spine : site.fabric.spines(SpineKind::kDemandAware)) {
    const auto* record = survey.answer<Record>(node_of(spine));
    if (record == nullptr || !is_credible(record->term, known)) continue;
    above = std::max(above, record->term);
    resume.hear_all_of(record->origin.resume);
    held.hear_of(generation_of(record->term));
    after = std::max(after, record->origin.resumed_at);
  }
  resume.hear_all_of(held);  // These come last, so that they are the last to be forgotten.
  return PlannedResume{node_of(best.replica),
                       {.gone = gone, .above = above, .after = after, .resume = resume},
                       to_tell,
                       std::move(witnesses)};
}

std::string with_warnings(const std::string& refusal, const Site& site, std::span<const NodeId> replicas,
                          const Survey& survey) {
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  if (replies.empty() || !refusal.contains("force-resume")) return refusal;
  if (const Result<> reached = check_none_out_of_reach(replicas, survey); !reached)
    return reached.error().message;
  const ControllerStatus& best = with_best_log(without_shut_out(replies, site, survey));
  const ReplicaSet doubtful = possible_voters(site, replicas, best, survey);
  if (doubtful.empty()) return refusal;
  // A command that is pasted unread must not give up one that the switches know to be a voter.
  const ReplicaSet voters = later_voters(remembered_origins(site, survey), best, {});
  return fmt::format("{}. Note that {}, before you force a resume", also_naming(refusal, doubtful - voters),
                     may_hold_the_log(doubtful));
}

std::string why_resume_is_needed(std::span<const NodeId> replicas, ReplicaSet coming, const Survey& survey) {
  const std::vector<const OperatorReply*> replies = statuses_of(replicas, survey);
  if (replies.empty()) return "";
  const ControllerStatus& best = with_best_log(replies);
  const std::string& refusal = best.refusal;
  ReplicaSet silent;
  for (const ReplicaView& member : best.replicas) {
    if (member.voter && !member.heard) silent.add(member.id);
  }
  // One that says what to start may only be early.
  const bool in_vain = !best.leading && !silent.empty() && (silent & coming).empty();
  const bool waits = refusal.contains("Start or reconnect") && !in_vain;
  return refusal.contains("different histories") || (refusal.contains("force-resume") && !waits) ? refusal
                                                                                                 : "";
}

}  // namespace heliostat
