#include "control/controller/requests/operator_handler.h"

#include <algorithm>
#include <set>

#include "base/overloaded.h"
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
#include "control/controller/requests/rollback_plan.h"
#include "control/controller/state/stored_form.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

// Leaves the disks free for stages most of the time, and bounds what is logged while a snapshot is written,
// all of which must be written again.
constexpr Duration kBetweenParts = 4ms;
constexpr Duration kPartsAbandonedAfter = 2s;
constexpr Duration kBetweenPathSlices = 1ms;  // From start to start.

// Where few spines are left, a drain is checked by a search from each ToR.
bool is_long_drain(const Site& site, const OperatorRequest& request) {
  constexpr std::size_t kManyTors = 512;
  return site.fabric.tors >= kManyTors && asks_for<SetDrained>(request);
}

bool revokes_a_key(const OperatorRequest& request) {
  const auto* change = std::get_if<ChangeCredential>(&request.body);
  return change != nullptr && change->action != ChangeCredential::Action::kIssue;
}

std::string logged_note(const RequestHistory& history, RequestId id) {
  const auto record = std::ranges::find(history.records, id, &StoredRequest::request);
  return record == history.records.end() ? "" : record->note;
}

BackupOrigin backup_origin(const Raft& raft) {
  return {raft.cluster(), raft.log_id(), generation_of(raft.term())};
}

}  // namespace

OperatorHandler::OperatorHandler(const LeaderView& view, Raft& raft, SwitchQuorum& quorum, Rollout& rollout,
                                 const DrainWatch& drains, ReservationKeeper& reservations,
                                 Proposer& proposer, const DateReader& date,
                                 const RevocationWatch& revocations)
    : view_(view),
      site_(view.site),
      raft_(raft),
      state_(view.state),
      switches_(view.switches),
      quorum_(quorum),
      rollout_(rollout),
      drains_(drains),
      reservations_(reservations),
      proposer_(proposer),
      date_(date),
      revocations_(revocations),
      counts_(site_),
      watch_(state_, switches_, rollout, drains, proposer),
      open_(inherited_requests(state_)) {}

void OperatorHandler::take(NodeId client, OperatorRequest request, Outbox& out,
                           std::optional<OperatorReply> answer) {
  if (auto* asked = std::get_if<Reserve>(&request.body)) std::ranges::sort(asked->pairs);
  std::optional<OpenRequest> open = admit(open_, state_, client, std::move(request), out);
  if (!open) return;
  const OperatorRequest& taken = open->request;
  if (!open->refusal && (is_long_job(state_, taken) || weighs_growth(site_, state_.facts(), taken) ||
                         is_long_drain(site_, taken)))
    raft_.expect_pause(kLongJobPause);  // Travels with the confirmation round.
  open->ticket = raft_.request_confirmation();
  open->answer = std::move(answer);
  open_.push_back(*std::move(open));
}

// A request that is committing stays open, as the next must be checked against it. So may one that the
// switches do not hold yet.
void OperatorHandler::client_left(NodeId client) {
  for (OpenRequest& open : open_) {
    if (open.client == client) open.client.reset();
  }
}

Time OperatorHandler::advance(Time now, Outbox& out) {
  Time next = kNever;
  bool log_busy = std::ranges::any_of(open_, [&](const OpenRequest& open) { return in_flight(open); });
  if (!log_busy) keep_reservations(now);
  log_busy |= reservations_.is_changing();
  // A request whose client has gone is watched until the log can tell a repeat how it ended.
  std::set<RequestId> unasked;
  const auto stays_watched = [&](const OpenRequest& open) {
    return open.phase >= Phase::kRollingOut && unasked.size() < kMostWatchedUnasked &&
           state_.is_open(open.request.id) && unasked.insert(open.request.id).second;
  };
  for (auto open = open_.begin(); open != open_.end();) {
    std::optional<OperatorReply> reply;
    const bool has_turn = open->phase != Phase::kConfirming || !log_busy;
    if (has_turn) reply = progress(now, *open, out);
    const bool answered = reply.has_value();
    if (reply && (reply->outcome == Outcome::kDone || reply->outcome == Outcome::kReplaced) &&
        !only_reads(open->request))
      reply->committed = applied_mark(raft_);
    if (reply) answer_client(*open, *std::move(reply), out);
    const bool committing = !answered && in_flight(*open);
    const bool counting = !answered && open->counting;
    if (counting && has_turn) next = next_slice_ > now ? next_slice_ : now + kBetweenPathSlices;
    log_busy |= committing || counting;
    const bool stays = !answered && (open->client || committing || stays_watched(*open));
    open = stays ? std::next(open) : open_.erase(open);
  }
  watch_restored();
  Forced asked = forced();
  reservations_.set_forced(asked.drains);
  rollout_.executor().force(std::move(asked));
  return std::min(next, reservations_.next_slice(now));
}

// A restore brings the open requests of its backup. And if it was answered during a halt, the log has yet to
// record how it ends.
void OperatorHandler::watch_restored() {
  const RequestId last = state_.facts().last_schedule;
  if (std::exchange(last_schedule_seen_, last) == last || !state_.is_restore(last)) return;
  // They go first, as only the first copy of a request stays watched once the clients have left.
  OpenRequests followed = inherited_requests(state_);
  open_.insert(open_.begin(), std::move_iterator(followed.begin()), std::move_iterator(followed.end()));
}

void OperatorHandler::keep_reservations(Time now) {
  if (const std::optional<RequestId> id = reservations_.searching_for();
      id && std::ranges::none_of(open_, [&](const OpenRequest& open) {
        return open.request.id == id && open.phase == Phase::kConfirming;
      }))
    reservations_.drop_search();
  const bool any = !state_.reservations().standing().empty();
  reservations_.note_turn(now, !any || (state_.facts().halted.empty() && quorum_.refusal(now).empty()));
  reservations_.set_steps_in_flight(rollout_.has_steps_in_flight());
  reservations_.advance(now, [&](const Reservation& job) {
    return std::ranges::any_of(open_, [&](const OpenRequest& open) {
      return open.renews && open.phase == Phase::kConfirming &&
             std::get<Reserve>(open.request.body).job == job.job;
    });
  });
  if (reservations_.is_taking_steps_ports()) rollout_.hold_steps_for_jobs();
}

Forced OperatorHandler::forced() const {
  Forced forced;
  for (const OpenRequest& open : open_) {
    if (!open.request.force || !open.client || open.phase < Phase::kRollingOut) continue;
    forced.schedule |= open.request.id == state_.facts().last_schedule;
    if (const auto* pins = std::get_if<SetPins>(&open.request.body))
      std::ranges::copy(pins->pin, std::back_inserter(forced.pins));
    // A repeat of a drain that has since ended must not force a later one. Only the history can rule that
    // out.
    if (const auto* drain = std::get_if<SetDrained>(&open.request.body);
        drain != nullptr && drain->drained && state_.facts().history.was_undrained(open.request.id) == false)
      forced.drains.add(drain->parts());
  }
  return forced;
}

// Whether its entry has been proposed, and may yet take effect.
bool OperatorHandler::in_flight(const OpenRequest& open) const {
  if (open.phase != Phase::kCommitting) return false;
  return open.checked_at ? open.checked_at == state_.facts().revision : !state_.remembers(open.request.id);
}

std::optional<OperatorReply> OperatorHandler::progress(Time now, OpenRequest& open, Outbox& out) {
  if (const auto* part = std::get_if<SchedulePart>(&open.request.body)) return log_part(now, open, *part);
  if (open.phase == Phase::kConfirming) {
    if (asks_for<ShowSituation>(open.request) && !rollout_.await_exact_rates(now)) return std::nullopt;
    if (open.counting && !count_paths(now)) return std::nullopt;
    const bool repeat = state_.remembers(open.request.id);
    const auto passed = confirm_leader(now, raft_, switches_, quorum_, open, repeat);
    if (!passed) return std::nullopt;
    if (!*passed) return fenced_reply(passed->error(), repeat);
    open.counting = false;
    if (!repeat && !open.refusal && !reservations_.prepare(now, open.request)) return std::nullopt;
    if (auto reply = begin(now, open, out); reply || open.counting) return reply;
    open.phase = Phase::kCommitting;
  }
  const bool commits_now = open.phase == Phase::kCommitting;
  if (commits_now) {
    if (in_flight(open)) return std::nullopt;
    if (!state_.remembers(open.request.id))
      return refusal_for({{.message = "another request overtook it: try again"}, Reason::kBusy});
    open.phase = Phase::kRollingOut;
  }
  if (const auto* change = std::get_if<ChangeMembers>(&open.request.body))
    return await_members(raft_, state_, proposer_, open, *change);
  std::optional<OperatorReply> reply =
      asks_for<Reserve>(open.request) ? await_reservation(now, open) : watch_.outcome(now, open);
  if (reply && reply->outcome == Outcome::kDone && revokes_a_key(open.request) &&
      !revocations_.all_stored(now))
    reply.reset();
  if (!reply && commits_now && open.client) {
    OperatorReply committed{open.request.id, Outcome::kCommitted, {}, open.note};
    committed.committed = applied_mark(raft_);
    out.send(*open.client, std::move(committed));
  }
  if (reply && reply->outcome == Outcome::kDone && !open.note.empty())
    reply->text = reply->text.empty() ? open.note : open.note + "; " + reply->text;
  return reply;
}

// A stage from before it may yet move a circuit that is lit now.
std::optional<OperatorReply> OperatorHandler::await_reservation(Time now, OpenRequest& open) const {
  return rollout_.winding_down() ? std::nullopt
                                 : reservations_.outcome(now, open.request, open.awaited.cursor);
}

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
  if (in_flight(open)) return std::nullopt;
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
  if (const Checked<> sent = submit(now, open, part_entry(state_, part)); !sent) return refuse(sent.error());
  part_logged_at_ = now;
  open.phase = Phase::kCommitting;
  return std::nullopt;
}

std::optional<OperatorReply> OperatorHandler::answer_if_read(Time now, const OperatorRequest& request) const {
  if (asks_for<ShowWiring>(request)) return OperatorReply{.wiring = wiring_view()};
  if (asks_for<ShowAccess>(request)) return show_access(state_);
  if (asks_for<ShowSituation>(request)) return OperatorReply{.situation = rollout_.situation()};
  if (asks_for<ShowReservations>(request))
    return OperatorReply{.reservations = reservations_.views(now, true)};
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
                       .backup = encode_backup(backup)};
}

std::optional<OperatorReply> OperatorHandler::begin(Time now, OpenRequest& open, Outbox& out) {
  if (open.answer) return open.answer;
  watch_.note_ports(open);
  if (state_.remembers(open.request.id)) {
    open.note = logged_note(state_.facts().history, open.request.id);
    return std::nullopt;
  }
  if (open.refusal) return refusal_for(*open.refusal);
  // The replica that let it in may not have heard of a revocation yet.
  if (const Checked<> known = check_requester(state_.facts().keyring, open.request); !known)
    return refusal_for(known.error());
  if (auto reply = answer_if_read(now, open.request)) return reply;
  const auto* apply = std::get_if<ApplySchedule>(&open.request.body);
  if (const std::uint64_t held = state_.steps_held(open.request.id);
      apply != nullptr && apply->steps_ahead != held)
    return OperatorReply{
        .outcome = Outcome::kRefused, .text = "its first steps are missing", .steps_held = held};
  std::optional<Checked<Entry>> checked;
  if (asks_for<SetDrained, ApplyFabric, Restore>(open.request)) {
    counts_.begin_check();
    checked = checked_entry(now, open);
    open.counting = !counts_.end_check();
    if (open.counting) return std::nullopt;
  }
  const Checked<> submitted = record_and_submit(now, open, std::move(checked), out);
  if (submitted) return std::nullopt;
  return refusal_for(submitted.error());
}

bool OperatorHandler::count_paths(Time now) {
  if (now < next_slice_) return false;
  next_slice_ = now + kBetweenPathSlices;
  raft_.expect_pause(kLongJobPause);  // For the check that follows, which may work out a larger fabric.
  return counts_.advance();
}

Checked<> OperatorHandler::record_and_submit(Time now, OpenRequest& open,
                                             std::optional<Checked<Entry>> checked, Outbox& out) {
  const OperatorRequest& request = open.request;
  if (!std::exchange(run_begun_, true)) proposer_.propose(RunEntry{request.id, date_(now)});
  // Schedulers renew often, and would soon leave the history with nothing else.
  if (const auto* asked = std::get_if<Reserve>(&request.body);
      asked != nullptr && state_.reservations().is_renewed_by(*asked))
    return submit(now, open, checked_entry(now, open));
  StoredRequest record = record_of(request, date_(now), requester_name(state_.facts().keyring, request));
  record.note = open.note;
  proposer_.propose(RecordEntry{record});
  Checked<> submitted = submit(now, open, checked ? *std::move(checked) : checked_entry(now, open));
  out.notes.push_back(fmt::format("{} asked for: {:?}{}", record.by, record.what,
                                  submitted ? "" : ", which was refused: " + submitted.error().message));
  return submitted;
}

Checked<> OperatorHandler::submit(Time now, OpenRequest& open, Checked<Entry> checked) {
  Entry entry = HELIO_TRY(std::move(checked));
  HELIO_TRY(check_equipment(site_, state_, entry));
  const std::uint64_t revision = state_.facts().revision;
  if (CheckedAt* checked_at = checked_at_of(entry)) open.checked_at = *checked_at = revision;
  HELIO_TRY(check_readable(entry, site_.id_limits()));
  HELIO_TRY(reservations_.make_way_for(now, entry));
  if (std::holds_alternative<ScheduleEntry>(entry) || std::holds_alternative<RestoreEntry>(entry))
    rollout_.hold_steps_during(revision);
  if (std::holds_alternative<ClearHaltEntry>(entry)) rollout_.carry_out_restore(now);
  proposer_.propose(entry);
  return {};
}

Checked<Entry> OperatorHandler::checked_entry(Time now, OpenRequest& open) {
  OperatorRequest& request = open.request;
  const std::string& halted = state_.facts().halted;
  if (!halted.empty() && steers_circuits(request))
    return because(Reason::kHalted, failed("{}", halt_refusal(halted)));
  const RequestId id = request.id;
  return std::visit(Overloaded{
                        [&](RollBack& back) { return rollback_entry(view_, now, id, back, open.note); },
                        [&](Restore& restore) -> Checked<Entry> {
                          RestorePlan plan = HELIO_TRY(
                              plan_restore(site_, counts_, state_, backup_origin(raft_), now, id, restore));
                          if (!request.force && may_have_traffic()) await_room(view_, plan);
                          open.note = fmt::to_string(fmt::join(plan.notes, "; "));
                          return std::move(plan.entry);
                        },
                        [&](ChangeCredential& change) -> Checked<Entry> {
                          return entry_for(raft_, state_, id, change, open.note);
                        },
                        [&](Reserve&) { return reservations_.entry_for(now, request); },
                        [&](ClearHalt&) -> Checked<Entry> {
                          if (halted.empty()) return bad_input("the controller is not halted");
                          return ClearHaltEntry{id, switches_.highest_epoch()};
                        },
                        [&](ChangeMembers& change) -> Checked<Entry> {
                          complete_opposites(raft_, state_, proposer_, change);
                          return begin_change(raft_, state_.facts().keyring, id, change);
                        },
                        [&](auto&) { return steering_entry(site_, counts_, state_, now, request); },
                    },
                    request.body);
}

bool OperatorHandler::may_have_traffic() const {
  return view_.demand.peaks().has_traffic() || !drains_.unheard_hosts().empty();
}

WiringView OperatorHandler::wiring_view() const {
  WiringView view{state_.facts().epoch, state_.wiring().circuits(), state_.facts().pins};
  for (const auto& [change, step, state] : state_.intents().open()) {
    if (state_.wiring()[change.spine].dst_of(change.src) != change.dst) view.target.push_back(change);
  }
  return view;
}

void OperatorHandler::close(Outbox& out) {
  for (const OpenRequest& open : std::exchange(open_, {})) {
    if (!open.client) continue;
    const Outcome outcome = open.phase == Phase::kConfirming ? Outcome::kNotLeader : Outcome::kUnknown;
    out.send(*open.client, OperatorReply{open.request.id, outcome, raft_.leader(), raft_.why_unavailable()});
  }
}

}  // namespace heliostat
