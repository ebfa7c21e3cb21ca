#include "control/controller/reservations/reservation_keeper.h"

#include "control/controller/reservations/reservation_checks.h"

namespace heliostat {
namespace {

// A change of leader loses at most this much of the time that reservations have stood.
constexpr Duration kClockLoggedEvery = 1s;
constexpr SearchWork kWorkPerSlice = 100'000;
constexpr Duration kBetweenSearchSlices = 1ms;  // From start to start.

void note_circuits_left(const Reservation& before, Reservation& after) {
  std::vector<Circuit> ever;
  std::ranges::set_union(before.moved_from, before.wanted(), std::back_inserter(ever));
  after.moved_from.clear();
  std::ranges::set_difference(ever, after.wanted(), std::back_inserter(after.moved_from));
}

// Nothing makes a client give different requests different ids.
bool needs_same_search(const OperatorRequest& one, const OperatorRequest& other) {
  if (one.id != other.id || one.body.index() != other.body.index()) return false;
  if (const auto* drain = std::get_if<SetDrained>(&one.body))
    return drain->parts() == std::get<SetDrained>(other.body).parts();
  const auto terms = [](const Reserve& asked) { return std::tie(asked.job, asked.priority, asked.pairs); };
  return terms(std::get<Reserve>(one.body)) == terms(std::get<Reserve>(other.body));
}

}  // namespace

void ReservationKeeper::advance(Time now, const std::function<bool(const Reservation&)>& is_renewing) {
  if (is_changing()) return;
  if (!std::exchange(are_refitted_, true)) {
    if (ReservationBook change = refitted(view_); !change.empty()) return log(now, std::move(change));
  }
  if (watch_.read_schedule() && search_ && !search_->request) search_.reset();
  if (now >= look_at_) look(now, is_renewing);
  if (is_changing() || !search_ || search_->request) return;
  Search& own = *search_;
  own.outlasted_a_step |= steps_in_flight_;
  take_slice(now, own);
  if (!own.result) return;
  ReservationBook change = brought_up_to_date(all_, std::move(*own.result).value_or(ReservationBook()));
  // That step may have had the very ports, so the next look searches again.
  const bool is_stale = own.outlasted_a_step && takes_steps_ports(change);
  search_.reset();
  if (is_stale) return;
  watch_.search_ended(now);
  if (!change.empty()) log(now, std::move(change));
}

bool ReservationKeeper::takes_steps_ports(const ReservationBook& change) const {
  return std::ranges::any_of(change.standing, [&](const Reservation& job) {
    return std::ranges::any_of(job.wanted(), [&](const Circuit& circuit) {
      return watch_.scheduled().disturbs(circuit) && all_.holder_of(circuit) == nullptr;
    });
  });
}

// A swap ends, or is undone, within a second of its last progress. A job that found its way back drained
// would move as after a fault, and force traffic off.
bool ReservationKeeper::awaits_swap(Time now, const OperatorRequest& request) const {
  const auto* asked = std::get_if<Reserve>(&request.body);
  const auto* drain = std::get_if<SetDrained>(&request.body);
  const auto* pins = std::get_if<SetPins>(&request.body);
  const auto* apply = std::get_if<ApplySchedule>(&request.body);
  const bool takes_ports =
      (asked != nullptr && needs_spines(all_, *asked)) || (drain != nullptr && watch_.is_moved_by(*drain)) ||
      (pins != nullptr && !pins->pin.empty()) || (apply != nullptr && !apply->schedule.steps.empty()) ||
      std::holds_alternative<RollBack>(request.body);
  if (!view_.state.facts().halted.empty()) return false;
  if (drain != nullptr && watch_.closes_way_back(now, *drain)) return true;
  return takes_ports && std::ranges::any_of(all_.standing(),
                                            [&](const Reservation& job) { return watch_.may_go_back(job); });
}

void ReservationKeeper::look(Time now, const std::function<bool(const Reservation&)>& is_renewing) {
  const ControlSettings& control = view_.site.fabric.control;
  look_at_ = now + control.heartbeat();
  ReservationBook change;
  for (const Reservation& each : all_.standing()) {
    if (!each.moving_to.empty()) look_at_ = std::min(look_at_, now + control.stuck_after);
    if (each.ends_at > clock(now)) {
      look_at_ = std::min(look_at_, clock_.when(each.ends_at));
    } else if (!is_renewing || !is_renewing(each)) {
      change.ended.push_back(each.ending("its time ran out"));
    }
  }
  if (change.empty()) change = watch_.look(now);
  if (!change.empty()) return log(now, std::move(change));
  if (!all_.standing().empty() && clock(now) >= std::max(logged_, all_.book().clock) + kClockLoggedEvery)
    log(now, {});
  if (search_ && search_->is_urgent) return;
  // A job that has just lost a circuit waits for no other search.
  if (std::unique_ptr<SpineSearch> first = watch_.first_search(now)) {
    search_ = Search{.steps = std::move(first), .is_urgent = true};
  } else if (std::unique_ptr<SpineSearch> later = search_ ? nullptr : watch_.later_search(now)) {
    search_ = Search{std::move(later)};
  }
}

void ReservationKeeper::take_slice(Time now, Search& search) {
  if (search.result || now < slice_at_) return;
  SearchWork work = kWorkPerSlice;
  search.result = search.steps->advance(work);
  slice_at_ = now + kBetweenSearchSlices * (kWorkPerSlice - work) / kWorkPerSlice;
}

Time ReservationKeeper::next_slice(Time now) const {
  if (slice_at_ > now) return search_ ? slice_at_ : kNever;
  return search_ && !search_->result ? now + kBetweenSearchSlices : kNever;
}

// No two entries have the same reading, so the committed one shows whether this has committed.
void ReservationKeeper::log(Time now, ReservationBook change) {
  change.clock = logged_ = std::max({clock(now), logged_ + 1ns, all_.book().clock + 1ns});
  if (!change.empty()) changed_ = logged_;
  if (!change.empty()) takes_steps_ports_ = takes_steps_ports(change);
  if (!change.standing.empty()) search_.reset();
  for (Reservation& moved : change.standing) {
    if (const Reservation* before = all_.find_standing(moved.job)) note_circuits_left(*before, moved);
  }
  proposer_.propose(ReservationEntry{.change = std::move(change)});
}

bool ReservationKeeper::prepare(Time now, const OperatorRequest& request) {
  if (awaits_swap(now, request)) return false;
  if (!search_ || !search_->request || !needs_same_search(*search_->request, request)) {
    const auto* asked = std::get_if<Reserve>(&request.body);
    const auto* drain = std::get_if<SetDrained>(&request.body);
    if (asked != nullptr ? !needs_spines(all_, *asked) : drain == nullptr || !watch_.is_moved_by(*drain))
      return true;
    if (search_) return false;
    if (asked != nullptr && !check_reservation(view_, request)) return true;
    search_ = Search{
        asked != nullptr ? grant_search(view_, watch_.scheduled(), *asked) : watch_.drain_search(*drain),
        request};
  }
  if (search_) take_slice(now, *search_);
  return search_ && search_->result;
}

Checked<ReservationBook> ReservationKeeper::result_for(
    RequestId request, const std::function<std::unique_ptr<SpineSearch>()>& start) {
  Search search = search_ && searching_for() == request ? *std::move(search_) : Search{start()};
  search_.reset();
  while (!search.result) {
    SearchWork work = kWorkPerSlice;
    search.result = search.steps->advance(work);
  }
  return *std::move(search.result);
}

Checked<Entry> ReservationKeeper::entry_for(Time now, const OperatorRequest& request) {
  const auto& asked = std::get<Reserve>(request.body);
  HELIO_TRY(check_reservation(view_, request));
  ReservationBook found;
  if (needs_spines(all_, asked)) {
    const auto start = [&] { return grant_search(view_, watch_.scheduled(), asked); };
    found = HELIO_TRY(result_for(request.id, start));
  } else if (!asked.pairs.empty() && !all_.is_renewed_by(asked)) {
    search_.reset();  // It changes a priority, by which another job's search may have judged.
  }
  return ReservationEntry{
      request.id, reservation_change(view_.state, std::max(clock(now), logged_), request, std::move(found))};
}

Checked<> ReservationKeeper::make_way_for(Time now, Entry& entry) {
  if (const auto* drain = std::get_if<DrainEntry>(&entry);
      drain != nullptr && watch_.is_moved_by(drain->change)) {
    const auto start = [&] { return watch_.drain_search(drain->change); };
    Checked<ReservationBook> found = result_for(drain->request, start);
    // A drain that stands already may be asked for again, as with --force, though its job has lost the room.
    if (!found && !drain->change.parts().without(view_.state.facts().drains).empty())
      return std::unexpected(found.error());
    if (found) log(now, brought_up_to_date(all_, *std::move(found)));
  }
  if (!std::holds_alternative<ReservationEntry>(entry) && !std::holds_alternative<PartEntry>(entry))
    search_.reset();
  if (auto* restore = std::get_if<RestoreEntry>(&entry)) {
    are_refitted_ = false;
    // Each has as long left as it had in the backup.
    ReservationBook& book = restore->reservations;
    const Time saved_at = std::exchange(book.clock, std::max(clock(now), logged_));
    for (Reservation& each : book.standing)
      each.ends_at = book.clock + std::clamp<Duration>(each.ends_at - saved_at, 0s, kLongestReservation);
  }
  return {};
}

ReservationView ReservationKeeper::view_of(Time now, const Reservation& own, bool whole) const {
  const auto is_dark = [&](const Circuit& circuit) { return !view_.switches.carries(circuit); };
  ReservationView view{own.job,
                       own.owner,
                       own.priority,
                       std::max<Duration>(own.ends_at - clock(now), 0s),
                       own.circuits.size() + own.lacks,
                       std::ranges::count_if(own.circuits, is_dark) + own.lacks,
                       own.ended};
  if (whole) {
    view.pairs = own.pairs;
    view.placed = own.circuits;
  }
  return view;
}

std::vector<ReservationView> ReservationKeeper::views(Time now, bool whole) const {
  std::vector<ReservationView> views;
  for (const Reservation& each : all_.standing()) views.push_back(view_of(now, each, whole));
  if (!whole) return views;
  for (const Reservation& each : all_.book().ended) views.push_back(view_of(now, each, whole));
  return views;
}

std::vector<ReservationView> ReservationKeeper::views_of(Time now, const ReservationBook& change) const {
  std::vector<ReservationView> views;
  views.reserve(change.standing.size() + change.ended.size());
  for (const Reservation& each : change.standing) views.push_back(view_of(now, each, true));
  for (const Reservation& each : change.ended)
    views.push_back(view_of(now, *all_.find_standing(each.job), false));
  return views;
}

std::string ReservationKeeper::explain(Time now, TorId src, TorId dst) const {
  std::string text;
  std::size_t spines_taken = 0;
  const Reservation* example = nullptr;
  for (const SpineId spine : all_.wiring().spines()) {
    if (const Reservation* own = all_.holder_of({spine, src, dst})) {
      text += fmt::format(" Job {} has reserved its circuit on spine {}, for {:.0f} s more.", own->job, spine,
                          in_ms(view_of(now, *own, false).left) / 1000);
    }
    spines_taken += removes_a_circuit(all_.wiring(), {spine, src, dst}) ? 1 : 0;
    for_each_displaced(all_.wiring(), {spine, src, dst},
                       [&](const Circuit& other) { example = all_.holder_of(other); });
  }
  if (example == nullptr) return text;
  return text +
         fmt::format(" On {} of the spines, one of its ports is reserved for another pair, as by job {}.",
                     spines_taken, example->job);
}

}  // namespace heliostat
