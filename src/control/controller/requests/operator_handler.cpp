#include "control/controller/requests/operator_handler.h"

#include <algorithm>

#include "control/controller/cluster/credential_requests.h"
#include "control/controller/cluster/member_requests.h"
#include "control/controller/requests/backup_format.h"
#include "control/controller/requests/equipment.h"
#include "control/controller/requests/fabric_requests.h"
#include "control/controller/requests/long_jobs.h"
#include "control/controller/requests/request_checks.h"
#include "control/controller/requests/request_fence.h"
#include "control/controller/requests/request_text.h"
#include "control/controller/requests/restore_plan.h"
#include "control/controller/state/stored_form.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

// Leaves the disks free for stages most of the time, and bounds what is logged while a snapshot is written,
// all of which must be written again.
constexpr Duration kBetweenParts = 4ms;
constexpr Duration kPartsAbandonedAfter = 2s;

// Where few spines are left, a drain is checked by a search from each ToR.
bool is_long_drain(const Site& site, const OperatorRequest& request) {
  constexpr std::size_t kManyTors = 512;
  return site.fabric.tors >= kManyTors && asks_for<SetDrained>(request);
}

bool revokes_a_key(const OperatorRequest& request) {
  const auto* change = std::get_if<ChangeCredential>(&request.body);
  return change != nullptr && change->action != ChangeCredential::Action::kIssue;
}

BackupOrigin backup_origin(const Raft& raft) {
  return {raft.cluster(), raft.log_id(), generation_of(raft.term())};
}

Result<Entry> version_entry(RequestId id, const Finalize& finalize) {
  if (finalize.version > newest_version())
    return failed("the leader runs Heliostat {}, which lacks cluster version {}", release_name(),
                  finalize.version);
  return VersionEntry{id, finalize.version};
}

}  // namespace

OperatorHandler::OperatorHandler(LeaderCore& core, Raft& raft, SwitchQuorum& quorum, Proposer& proposer,
                                 const RevocationWatch& revocations)
    : core_(core),
      queue_(core.requests()),
      site_(core.view().site),
      raft_(raft),
      state_(core.view().state),
      switches_(core.view().switches),
      quorum_(quorum),
      proposer_(proposer),
      revocations_(revocations) {}

void OperatorHandler::take(NodeId client, OperatorRequest request, Outbox& out,
                           std::optional<OperatorReply> answer) {
  if (auto* asked = std::get_if<Reserve>(&request.body)) std::ranges::sort(asked->pairs);
  std::optional<OpenRequest> open = admit(queue_.open(), state_, client, std::move(request), out);
  if (!open) return;
  const OperatorRequest& taken = open->request;
  if (!open->refusal && (is_long_job(state_, taken) || weighs_growth(site_, state_.facts(), taken) ||
                         is_long_drain(site_, taken)))
    raft_.expect_pause(kLongJobPause);  // Travels with the confirmation round.
  open->ticket = raft_.request_confirmation();
  open->answer = std::move(answer);
  queue_.open().push_back(*std::move(open));
}

std::optional<OperatorReply> OperatorHandler::progress(Time now, OpenRequest& open, Outbox& out) {
  if (const auto* part = std::get_if<SchedulePart>(&open.request.body)) return log_part(now, open, *part);
  if (open.phase == Phase::kConfirming) {
    if (asks_for<ShowSituation>(open.request) && !core_.rollout().await_exact_rates(now)) return std::nullopt;
    const bool repeat = state_.remembers(open.request.id);
    const auto passed = confirm_leader(now, raft_, switches_, quorum_, open, repeat);
    if (!passed) return std::nullopt;
    if (!*passed) return fenced_reply(passed->error(), repeat);
    if (open.answer) return open.answer;
    if (auto reply = repeat ? std::nullopt : answer_without_log(now, open)) return reply;
  }
  const bool had_committed = open.phase >= Phase::kRollingOut;
  std::optional<OperatorReply> reply = queue_.progress(now, open, *this, out);
  if (open.phase < Phase::kRollingOut) return reply;
  if (const auto* change = std::get_if<ChangeMembers>(&open.request.body))
    return await_members(raft_, state_, proposer_, open, *change);
  if (reply && reply->outcome == Outcome::kDone && revokes_a_key(open.request) &&
      !revocations_.all_stored(now))
    reply.reset();
  if (!reply && !had_committed && open.client) {
    OperatorReply committed{open.request.id, Outcome::kCommitted, {}, open.note};
    committed.committed = applied_mark(raft_);
    out.send(*open.client, std::move(committed));
  }
  return reply;
}

void OperatorHandler::answer(Time /*now*/, const OpenRequest& open, OperatorReply reply, Outbox& out) {
  if ((reply.outcome == Outcome::kDone || reply.outcome == Outcome::kReplaced) && !only_reads(open.request))
    reply.committed = applied_mark(raft_);
  answer_client(open, std::move(reply), out);
}

bool OperatorHandler::takes_renewals(Time now) const {
  return state_.facts().halted.empty() && quorum_.refusal(now).empty();
}

void OperatorHandler::expect_pause() { raft_.expect_pause(kLongJobPause); }

OperatorReply OperatorHandler::fenced_reply(const Error& why, bool repeat) const {
  return {.outcome = repeat ? Outcome::kUnknown : Outcome::kRefused,
          .text = why.message,
          .fenced = true,
          .log_in_doubt = quorum_.outranked_by() != Token()};
}

// A part has no effect by itself, so it waits for nobody's confirmation. Its refusal does: a later leader may
// have committed the whole.
std::optional<OperatorReply> OperatorHandler::log_part(Time now, OpenRequest& open,
                                                       const SchedulePart& part) {
  if (queue_.in_flight(open)) return std::nullopt;
  const std::uint64_t held = state_.steps_held(part.of);
  if (state_.remembers(part.of)) return OperatorReply{.steps_held = kMaxScheduleChanges};
  if (open.phase == Phase::kCommitting || held != part.steps_ahead || part.schedule.steps.empty())
    return OperatorReply{.steps_held = held};
  const auto refuse = [&](const Rejection& error) -> std::optional<OperatorReply> {
    open.refusal = error;
    const auto passed = confirm_leader(now, raft_, switches_, quorum_, open, false);
    if (!passed) return std::nullopt;
    return *passed ? refusal_for(error) : fenced_reply(passed->error(), false);
  };
  if (open.refusal) return refuse(Rejection(*open.refusal));
  if (held == 0 && !state_.facts().partial.steps.empty() && now < part_logged_at_ + kPartsAbandonedAfter)
    return refuse({{.message = "another large schedule is arriving: try again"}, Reason::kBusy});
  if (now < part_logged_at_ + kBetweenParts) return std::nullopt;
  // The followers must first hear that the leader will be busy.
  if (is_long_job(state_, open.request) && !raft_.confirmed(open.ticket)) return std::nullopt;
  if (const Checked<> known = check_requester(state_.facts().keyring, open.request); !known)
    return refuse(known.error());
  if (const Checked<> sent = queue_.submit(now, open, part_entry(state_, part)); !sent)
    return refuse(sent.error());
  part_logged_at_ = now;
  open.phase = Phase::kCommitting;
  return std::nullopt;
}

std::optional<OperatorReply> OperatorHandler::answer_if_read(Time now, const OperatorRequest& request) const {
  if (asks_for<ShowWiring>(request)) return OperatorReply{.wiring = wiring_view()};
  if (asks_for<ShowAccess>(request)) return show_access(state_);
  if (asks_for<ShowSituation>(request)) return OperatorReply{.situation = core_.rollout().situation()};
  if (asks_for<ShowReservations>(request))
    return OperatorReply{.reservations = core_.reservations().views(now, true)};
  if (!asks_for<TakeBackup>(request)) return std::nullopt;
  if (const std::string& halted = state_.facts().halted; !halted.empty()) {
    return OperatorReply{.outcome = Outcome::kRefused,
                         .text = "a backup would lack what the log has lost: " + halt_refusal(halted),
                         .reason = Reason::kHalted};
  }
  const Backup backup = back_up(state_, backup_origin(raft_));
  if (const Result<> sound = check_contents(backup); !sound) {
    return OperatorReply{.outcome = Outcome::kRefused,
                         .text = "the backup could not be restored, as " + sound.error().message};
  }
  return OperatorReply{.text = std::string(backup.running != RequestId() ? kLacksSteps : ""),
                       .backup = encode_backup(backup, state_.version())};
}

std::optional<OperatorReply> OperatorHandler::answer_without_log(Time now, const OpenRequest& open) const {
  if (open.refusal) return refusal_for(*open.refusal);
  // The replica that let it in may not have heard of a revocation yet.
  if (const Checked<> known = check_requester(state_.facts().keyring, open.request); !known)
    return refusal_for(known.error());
  const auto* apply = std::get_if<ApplySchedule>(&open.request.body);
  if (const std::uint64_t held = state_.steps_held(open.request.id);
      apply != nullptr && apply->steps_ahead != held)
    return OperatorReply{
        .outcome = Outcome::kRefused, .text = "its first steps are missing", .steps_held = held};
  return answer_if_read(now, open.request);
}

std::optional<Checked<Entry>> OperatorHandler::own_entry(Time now, OpenRequest& open) {
  const RequestId id = open.request.id;
  if (auto* restore = std::get_if<Restore>(&open.request.body)) return restore_entry(now, open, *restore);
  if (auto* change = std::get_if<ChangeCredential>(&open.request.body))
    return Checked<Entry>(entry_for(raft_, state_, id, *change, open.note));
  if (const auto* finalize = std::get_if<Finalize>(&open.request.body))
    return Checked<Entry>(version_entry(id, *finalize));
  auto* members = std::get_if<ChangeMembers>(&open.request.body);
  if (members == nullptr) return std::nullopt;
  complete_opposites(raft_, state_, proposer_, *members);
  return Checked<Entry>(begin_change(raft_, state_.facts().keyring, id, *members));
}

Checked<Entry> OperatorHandler::restore_entry(Time now, OpenRequest& open, Restore& restore) {
  RestorePlan plan = HELIO_TRY(
      plan_restore(site_, queue_.path_counts(), state_, backup_origin(raft_), now, open.request.id, restore));
  if (!open.request.force && may_have_traffic()) await_room(core_.view(), plan);
  open.note = fmt::to_string(fmt::join(plan.notes, "; "));
  return std::move(plan.entry);
}

bool OperatorHandler::may_have_traffic() const {
  return core_.view().demand.peaks().has_traffic() || !core_.drains().unheard_hosts().empty();
}

WiringView OperatorHandler::wiring_view() const {
  WiringView view{state_.facts().epoch, state_.wiring().circuits(), state_.facts().pins};
  for (const auto& [change, step, state] : state_.intents().open()) {
    if (state_.wiring()[change.spine].dst_of(change.src) != change.dst) view.target.push_back(change);
  }
  return view;
}

void OperatorHandler::close(Outbox& out) {
  for (const OpenRequest& open : std::exchange(queue_.open(), {})) {
    if (!open.client) continue;
    const Outcome outcome = open.phase == Phase::kConfirming ? Outcome::kNotLeader : Outcome::kUnknown;
    out.send(*open.client, OperatorReply{open.request.id, outcome, raft_.leader(), raft_.why_unavailable()});
  }
}

}  // namespace heliostat
