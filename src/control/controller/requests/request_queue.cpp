#include "control/controller/requests/request_queue.h"

#include <algorithm>
#include <set>

#include "control/controller/requests/equipment.h"
#include "control/controller/requests/request_checks.h"
#include "control/controller/requests/request_text.h"
#include "control/controller/requests/rollback_plan.h"
#include "control/controller/state/stored_form.h"
#include "protocol/request_kinds.h"

namespace heliostat {
namespace {

constexpr Duration kBetweenPathSlices = 1ms;  // From start to start.

std::string logged_note(const RequestHistory& history, RequestId id) {
  const auto record = std::ranges::find(history.records, id, &StoredRequest::request);
  return record == history.records.end() ? "" : record->note;
}

}  // namespace

RequestQueue::RequestQueue(const LeaderView& view, Rollout& rollout, const DrainWatch& drains,
                           ReservationKeeper& reservations, Proposer& proposer, DateReader date)
    : view_(view),
      state_(view.state),
      rollout_(rollout),
      reservations_(reservations),
      proposer_(proposer),
      date_(std::move(date)),
      counts_(view.site),
      watch_(state_, view.switches, rollout, drains, reservations, proposer),
      open_(inherited_requests(state_)) {}

// A request that is committing stays open, as the next must be checked against it. So may one that the
// switches do not hold yet.
void RequestQueue::client_left(NodeId client) {
  for (OpenRequest& open : open_) {
    if (open.client == client) open.client.reset();
  }
}

Time RequestQueue::advance(Time now, RequestFront& front, Outbox& out) {
  Time next = kNever;
  bool log_busy = std::ranges::any_of(open_, [&](const OpenRequest& open) { return in_flight(open); });
  if (!log_busy) keep_reservations(now, front);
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
    if (has_turn) reply = front.progress(now, *open, out);
    const bool answered = reply.has_value();
    if (reply) front.answer(now, *open, *std::move(reply), out);
    const bool committing = !answered && in_flight(*open);
    const bool counting = !answered && open->counting;
    if (counting && has_turn) next = next_slice_ > now ? next_slice_ : now + kBetweenPathSlices;
    log_busy |= committing || counting;
    const bool stays = !answered && (open->client || committing || stays_watched(*open));
    open = stays ? std::next(open) : open_.erase(open);
  }
  watch_restored();
  rollout_.executor().follow_clients(open_);
  reservations_.set_forced(rollout_.executor().force().of_drains());
  return std::min(next, reservations_.next_slice(now));
}

// A restore brings the open requests of its backup. And if it was answered during a halt, the log has yet to
// record how it ends.
void RequestQueue::watch_restored() {
  const RequestId last = state_.facts().last_schedule;
  if (std::exchange(last_schedule_seen_, last) == last || !state_.is_restore(last)) return;
  // They go first, as only the first copy of a request stays watched once the clients have left.
  OpenRequests followed = inherited_requests(state_);
  open_.insert(open_.begin(), std::move_iterator(followed.begin()), std::move_iterator(followed.end()));
}

void RequestQueue::keep_reservations(Time now, const RequestFront& front) {
  if (const std::optional<RequestId> id = reservations_.searching_for();
      id && std::ranges::none_of(open_, [&](const OpenRequest& open) {
        return open.request.id == id && open.phase == Phase::kConfirming;
      }))
    reservations_.drop_search();
  const bool any = !state_.reservations().standing().empty();
  reservations_.note_turn(now, !any || front.takes_renewals(now));
  reservations_.set_steps_in_flight(rollout_.has_steps_in_flight());
  reservations_.advance(now, [&](const Reservation& job) {
    return front.presumes_renewals() || std::ranges::any_of(open_, [&](const OpenRequest& open) {
             return open.renews && open.phase == Phase::kConfirming &&
                    std::get<Reserve>(open.request.body).job == job.job;
           });
  });
  if (reservations_.is_taking_steps_ports()) rollout_.hold_steps_for_jobs();
}

bool RequestQueue::in_flight(const OpenRequest& open) const {
  if (open.phase != Phase::kCommitting) return false;
  return open.checked_at ? open.checked_at == state_.facts().revision : !state_.remembers(open.request.id);
}

std::optional<OperatorReply> RequestQueue::progress(Time now, OpenRequest& open, RequestFront& front,
                                                    Outbox& out) {
  if (open.request.dry_run) return preview(now, open, front);
  if (open.phase == Phase::kConfirming) {
    const Checked<bool> begun = begin(now, open, front, out);
    if (!begun) return refusal_for(begun.error());
    if (!*begun) return std::nullopt;
    open.phase = Phase::kCommitting;
  }
  if (open.phase == Phase::kCommitting) {
    if (in_flight(open)) return std::nullopt;
    if (!state_.remembers(open.request.id))
      return refusal_for({{.message = "another request overtook it: try again"}, Reason::kBusy});
    open.phase = Phase::kRollingOut;
  }
  std::optional<OperatorReply> reply = watch_.outcome(now, open);
  if (reply && reply->outcome == Outcome::kDone && !open.note.empty())
    reply->text = reply->text.empty() ? open.note : open.note + "; " + reply->text;
  return reply;
}

Checked<bool> RequestQueue::begin(Time now, OpenRequest& open, RequestFront& front, Outbox& out) {
  if (open.counting && !count_paths(now, front)) return false;
  open.counting = false;
  const bool repeat = state_.remembers(open.request.id);
  if (!repeat && !reservations_.prepare(now, open.request)) return false;
  watch_.note_ports(open);
  if (repeat) {
    open.note = logged_note(state_.facts().history, open.request.id);
    return true;
  }
  std::optional<Checked<Entry>> checked;
  if (asks_for<SetDrained, ApplyFabric, Restore>(open.request)) {
    counts_.begin_check();
    checked = checked_entry(now, open, front);
    open.counting = !counts_.end_check();
    if (open.counting) return false;
  }
  HELIO_TRY(record_and_submit(now, open, std::move(checked), front, out));
  return true;
}

std::optional<OperatorReply> RequestQueue::preview(Time now, OpenRequest& open, RequestFront& front) {
  if (!reservations_.prepare(now, open.request)) return std::nullopt;
  const Checked<Entry> entry = checked_entry(now, open, front);
  if (!entry) return refusal_for(entry.error());
  if (const Checked<> fits = check_equipment(view_.site, state_, *entry); !fits)
    return refusal_for(fits.error());
  return OperatorReply{.reservations =
                           reservations_.views_of(now, std::get<ReservationEntry>(*entry).change)};
}

bool RequestQueue::count_paths(Time now, RequestFront& front) {
  if (now < next_slice_) return false;
  next_slice_ = now + kBetweenPathSlices;
  front.expect_pause();  // For the check that follows, which may work out a larger fabric.
  return counts_.advance();
}

Checked<> RequestQueue::record_and_submit(Time now, OpenRequest& open, std::optional<Checked<Entry>> checked,
                                          RequestFront& front, Outbox& out) {
  const OperatorRequest& request = open.request;
  if (!std::exchange(run_begun_, true)) proposer_.propose(RunEntry{request.id, date_(now)});
  // Schedulers renew often, and would soon leave the history with nothing else.
  if (const auto* asked = std::get_if<Reserve>(&request.body);
      asked != nullptr && state_.reservations().is_renewed_by(*asked))
    return submit(now, open, checked_entry(now, open, front));
  StoredRequest record = record_of(request, date_(now), requester_name(state_.facts().keyring, request));
  record.note = open.note;
  proposer_.propose(RecordEntry{record});
  Checked<> submitted = submit(now, open, checked ? *std::move(checked) : checked_entry(now, open, front));
  out.notes.push_back(fmt::format("{} asked for: {:?}{}", record.by, record.what,
                                  submitted ? "" : ", which was refused: " + submitted.error().message));
  return submitted;
}

Checked<> RequestQueue::submit(Time now, OpenRequest& open, Checked<Entry> checked) {
  Entry entry = HELIO_TRY(std::move(checked));
  HELIO_TRY(check_equipment(view_.site, state_, entry));
  const std::uint64_t revision = state_.facts().revision;
  if (CheckedAt* checked_at = checked_at_of(entry)) open.checked_at = *checked_at = revision;
  HELIO_TRY(check_readable(entry, view_.site.id_limits()));
  HELIO_TRY(reservations_.make_way_for(now, entry));
  if (std::holds_alternative<ScheduleEntry>(entry) || std::holds_alternative<RestoreEntry>(entry))
    rollout_.hold_steps_during(revision);
  if (std::holds_alternative<ClearHaltEntry>(entry)) rollout_.carry_out_restore(now);
  proposer_.propose(entry);
  return {};
}

Checked<Entry> RequestQueue::checked_entry(Time now, OpenRequest& open, RequestFront& front) {
  OperatorRequest& request = open.request;
  const std::string& halted = state_.facts().halted;
  if (!halted.empty() && steers_circuits(request))
    return because(Reason::kHalted, failed("{}", halt_refusal(halted)));
  if (std::optional<Checked<Entry>> own = front.own_entry(now, open)) return *std::move(own);
  if (auto* back = std::get_if<RollBack>(&request.body))
    return rollback_entry(view_, now, request.id, *back, open.note);
  if (asks_for<Reserve>(request)) return reservations_.entry_for(now, request);
  if (!asks_for<ClearHalt>(request)) return steering_entry(view_.site, counts_, state_, now, request);
  if (halted.empty()) return bad_input("the controller is not halted");
  return ClearHaltEntry{request.id, view_.switches.highest_epoch()};
}

}  // namespace heliostat
