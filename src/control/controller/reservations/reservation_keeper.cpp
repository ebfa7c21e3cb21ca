#include "control/controller/reservations/reservation_keeper.h"

namespace heliostat {
namespace {

// A change of leader loses at most this much of the time that reservations have stood.
constexpr Duration kClockLoggedEvery = 1s;
// How soon circuits that found no other spine look again.
constexpr Duration kMoveRetriedAfter = 1s;

}  // namespace

void ReservationKeeper::advance(Time now) {
  if (now < look_at_ || is_changing()) return;
  look_at_ = now + view_.site.fabric.control.heartbeat();
  const std::vector<Circuit> broken = find_broken(now);
  ReservationBook change;
  for (const Reservation& each : all_.standing()) {
    if (each.ends_at <= clock(now)) change.ended.push_back(each.ending("its time ran out"));
    look_at_ = std::min(look_at_, each.ends_at + clock_behind_);
  }
  if (change.empty() && !broken.empty() && now >= move_at_ && !view_.state.schedule_runs() &&
      view_.state.facts().halted.empty()) {
    change = moved_if_possible(view_, broken);
    if (change.empty()) move_at_ = now + kMoveRetriedAfter;
  }
  if (!change.empty() ||
      (!all_.standing().empty() && clock(now) >= std::max(logged_, all_.book().clock) + kClockLoggedEvery))
    log(now, std::move(change));
}

// No two entries have the same reading, so the committed one shows whether this has committed.
void ReservationKeeper::log(Time now, ReservationBook change) {
  change.clock = logged_ = std::max({clock(now), logged_ + 1ns, all_.book().clock + 1ns});
  if (!change.empty()) changed_ = logged_;
  proposer_.propose(ReservationEntry{.change = std::move(change)});
}

// A new leader has heard every switch that works within two heartbeats.
std::vector<Circuit> ReservationKeeper::find_broken(Time now) {
  const auto before = std::exchange(dark_since_, {});
  std::vector<Circuit> broken;
  if (all_.standing().empty()) return broken;
  for (const SpineId spine : all_.wiring().spines()) {
    std::vector<TorId> senders = view_.switches.doubtful_senders(spine);
    std::ranges::sort(senders);
    senders.erase(std::ranges::unique(senders).begin(), senders.end());
    for (const TorId src : senders) {
      const Circuit circuit{spine, src, all_.wiring()[spine].dst_of(src)};
      if (circuit.dst == kNoTor || view_.switches.lit(circuit)) continue;
      const auto known = std::ranges::lower_bound(before, std::pair(circuit, Time::min()));
      const Time since = known != before.end() && known->first == circuit ? known->second : now;
      dark_since_.emplace_back(circuit, since);
      if (now >= since + 2 * view_.site.fabric.control.heartbeat() &&
          (!view_.switches.usable(spine) || view_.switches.failed(circuit)))
        broken.push_back(circuit);
    }
  }
  return broken;
}

Checked<Entry> ReservationKeeper::entry_for(Time now, const OperatorRequest& request) const {
  return ReservationEntry{request.id,
                          HELIO_TRY(reservation_change(view_, std::max(clock(now), logged_), request))};
}

Checked<> ReservationKeeper::make_way_for(Time now, Entry& entry) {
  if (const auto* drain = std::get_if<DrainEntry>(&entry); drain != nullptr && drain->change.drained) {
    DrainSet drains = view_.state.facts().drains;
    drains.add(drain->change.parts());
    if (ReservationBook change = HELIO_TRY(moved_off(view_, drains)); !change.empty())
      log(now, std::move(change));
  } else if (auto* restore = std::get_if<RestoreEntry>(&entry)) {
    // Each has as long left as it had in the backup.
    ReservationBook& book = restore->reservations;
    const Time saved_at = std::exchange(book.clock, std::max(clock(now), logged_));
    for (Reservation& each : book.standing)
      each.ends_at = book.clock + std::clamp<Duration>(each.ends_at - saved_at, 0s, kLongestReservation);
  }
  return {};
}

std::optional<OperatorReply> ReservationKeeper::outcome(Time now, const OperatorRequest& request,
                                                        std::size_t& cursor) const {
  const auto& asked = std::get<Reserve>(request.body);
  const Reservation* own = all_.find(asked.job);
  const auto replaced = [](std::string why) {
    return OperatorReply{.outcome = Outcome::kReplaced, .text = std::move(why)};
  };
  if (asked.pairs.empty()) return OperatorReply{.text = own == nullptr ? "the job has no reservation" : ""};
  if (own == nullptr) return replaced("it has ended");
  if (!own->ended.empty()) return replaced("it has ended, as " + own->ended);
  if (own->request != request.id && own->pairs != asked.pairs)
    return replaced("a later request has reserved other pairs for the job");
  for (std::size_t left = own->circuits.size(); left > 0; --left, ++cursor) {
    cursor %= own->circuits.size();
    if (!view_.switches.lit(own->circuits[cursor])) return std::nullopt;
  }
  return OperatorReply{.reservations = {view_of(now, *own, true)}};
}

ReservationView ReservationKeeper::view_of(Time now, const Reservation& own, bool whole) const {
  ReservationView view{
      own.job, own.owner, own.priority, std::max<Duration>(own.ends_at - clock(now), 0s), own.circuits.size(),
      0,       own.ended};
  if (whole) {
    view.pairs = own.pairs;
    view.placed = own.circuits;
  }
  return view;
}

std::vector<ReservationView> ReservationKeeper::views(Time now, bool whole) const {
  std::vector<ReservationView> views;
  for (const Reservation& each : all_.standing()) views.push_back(view_of(now, each, whole));
  for (const Circuit& circuit : dark_since_ | std::views::keys) {
    const Reservation* holder = all_.holder_of(circuit);
    if (holder != nullptr && !view_.switches.lit(circuit)) ++views[holder - all_.standing().data()].dark;
  }
  if (!whole) return views;
  for (const Reservation& each : all_.book().ended) views.push_back(view_of(now, each, whole));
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
