#include "control/planner/board/bars.h"

#include "fabric/lit_ports.h"

namespace heliostat::planning {
namespace {

// Paths are never loaded evenly, so queues build before the mean load reaches their capacity.
constexpr std::int64_t kUsablePercent = 85;
// A bar moves only when the fill has changed by this fraction, so that noise starts no review.
constexpr std::int64_t kFillSteps = 32;
// A pair's own rotor slots cost no detour, and count in full until this fraction of the room is left.
constexpr std::int64_t kSlotsScarceAt = 4;
constexpr std::int64_t kSendersPerWork = 32;

bool plans_as_slow(const Fabric& fabric, Duration move_time) {
  return fabric.planner.policy == Policy::kAdaptive && is_slow_for(fabric, move_time);
}

}  // namespace

Bars::Bars(const Fabric& fabric, const WorkingFabric& working)
    : working_(working),
      version_(working.version()),
      paths_(working),
      rotor_hops_(count_rotor_hops()),
      link_(fabric.link),
      scale_(fabric),
      threshold_(fabric.planner.threshold(link_)),
      lowest_(fabric.planner.lowest_bar(link_)),
      beside_guesses_(scale_.worth_of(std::min(link_ / 8, threshold_))),
      expecting_(fabric.tors),
      bars_(2 * fabric.tors, static_cast<std::int16_t>(scale_.worth_of(threshold_))),
      fills_(2 * fabric.tors),
      has_slow_optics_(plans_as_slow(fabric, fabric.flight_time())),
      seconds_short_(static_cast<std::uint8_t>(
          std::min<std::int64_t>(2 + (16 * fabric.flight_time() / 1s), kStillShort - 1))),
      short_for_(2 * fabric.tors),
      turned_(2 * fabric.tors),
      overfull_(2 * fabric.tors) {
  if (fabric.relays_over_circuits()) short_from_percent_ = fabric.planner.fill_from_percent;
  if (!is_always_short()) return;
  for (const Side side : short_for_.ids()) set_short(side, kStillShort);
}

// A hop needs a ToR in service at each end.
Rate Bars::count_rotor_hops() const {
  const Rate optical = paths_.rotors + paths_.statics * 200 / paths_.static_hops_percent;
  return working_.to_tors_in_service(working_.to_tors_in_service(optical)) + paths_.core_share * 2;
}

Rate Bars::paths_at(TorId tor) const {
  const Rate optical = working_.rate(SpineKind::kRotor, tor) + working_.rate(SpineKind::kStatic, tor);
  return working_.to_tors_in_service(optical) + working_.rate(SpineKind::kPacket, tor);
}

// Faults can leave no path at all, but without traffic no room is lacking even then.
std::int64_t Bars::fill_of(Rate load, Rate usable) {
  if (load == Rate()) return 0;
  return load >= usable ? kFull : load * kFull / usable;
}

Worth Bars::bar_at_fill(std::int64_t fill) const {
  const std::int64_t room = kFull - fill;
  const Rate bar = (threshold_ * room + paths_.direct * std::min(kSlotsScarceAt * room, kFull)) / kFull;
  return std::max(scale_.worth_of(std::clamp(bar, lowest_, threshold_)), 1);
}

// The fabric's load is counted in rotor hops. A byte on a static or packet path saves the two of a detour.
std::int64_t Bars::fabric_fill(std::int64_t usable_percent) const {
  return fill_of(shared_.spread + shared_.named, rotor_hops_ * usable_percent / 100);
}

std::int64_t Bars::fill_at(Side side, const Loads& loads, std::int64_t usable_percent) const {
  return sends(side) && loads.senders[tor_of(side)].congested ? kFull
                                                              : fill_by_rates(side, loads, usable_percent);
}

// Rows do not say where their remainders go, so a receiver is taken to get the mean.
Rate Bars::spread_at(Side side, const Loads& loads) const {
  return sends(side) ? shared_.relayed + loads.senders[tor_of(side)].remainder : shared_.spread;
}

// A bar may err on the low side, but this weighs one ToR against another. So it allows for the share of the
// traffic that takes a packet network, which no ToR has to relay.
Rate Bars::overflow(Side side, const Loads& loads, Rate more) const {
  const Rate paths = paths_at(tor_of(side));
  const Rate packets = working_.rate(SpineKind::kPacket, tor_of(side));
  const Rate not_relayed(packets == Rate() ? 0 : mul_div(shared_.relayed.value, packets.value, paths.value));
  const Rate load = spread_at(side, loads) - not_relayed + loads.unplanned[side] + more;
  return std::max(load - paths * kUsablePercent / 100, Rate());
}

std::int64_t Bars::own_fill(Side side, const Loads& loads, std::int64_t usable_percent) const {
  const Rate named = loads.unplanned[side];
  const Rate spread = spread_at(side, loads);
  if (!sends(side)) {
    const Rate rotors = working_.to_tors_in_service(working_.rate(SpineKind::kRotor, tor_of(side)));
    const Rate rotor_room = (rotors - spread) * usable_percent / 100;
    if (rotors > Rate() && PacketPaths::rotor_overflow(named, shared_.named, rotor_room) >= link_)
      return kFull;
  }
  return fill_of(spread + named, paths_at(tor_of(side)) * usable_percent / 100);
}

// By the newest loads, which the bars may not have followed yet.
std::int64_t Bars::percent_full(Side side, const Loads& loads, Rate there, Rate in_all, Rate relays) const {
  const std::int64_t tors = std::ssize(expecting_);
  const Rate relayed = (loads.total_detoured + in_all) / tors;
  const Rate remainder = loads.total_remainder / tors;
  const Rate spread = sends(side) ? Rate(loads.senders[tor_of(side)].remainder) : remainder;
  const Rate own = relayed + spread + loads.unplanned[side] + there;
  const Rate shared = relayed + remainder + ((loads.total_unplanned + in_all) / tors);
  const auto percent = [&](Rate load, Rate paths) { return load * 100 / std::max(paths + relays, Rate(1)); };
  return std::max(percent(own, paths_at(tor_of(side))), percent(shared, rotor_hops_));
}

bool Bars::is_overfull(Side side, const Loads& loads) const {
  return own_fill(side, loads, kUsablePercent) == kFull;
}

std::int64_t Bars::fill_by_rates(Side side, const Loads& loads, std::int64_t usable_percent) const {
  return std::max(own_fill(side, loads, usable_percent), fabric_fill(usable_percent));
}

// Relays have next to no buffer, so they can drop what neither the mean load nor the sender's queues show.
// The ToRs of a job send their bursts together, so those have only one ToR's share of the fabric.
bool Bars::overfills_relays(const Loads::Sender& sender) const {
  return sender.crowded || (sender.bursts != ShortRate() &&
                            Rate(sender.bursts) * 2 + sender.remainder >= rotor_hops_ * kUsablePercent / 100);
}

void Bars::count_second(WorkList<TorId>& to_book) {
  for (const TorId tor : expecting_.ids()) {
    if (expecting_[tor] == 1) to_book.add(tor);
    if (expecting_[tor] > 0) --expecting_[tor];
  }
  for (const Side side : short_for_.ids()) {
    if (is_short(side) && short_for_[side] != kStillShort) set_short(side, short_for_[side] - 1);
  }
}

void Bars::set_short(Side side, std::uint8_t seconds) {
  const bool was_short = std::exchange(short_for_[side], seconds) != 0;
  if (was_short == (seconds != 0)) return;
  short_sides_ += was_short ? -1 : 1;
  turned_.add(side);
}

void Bars::note_dark(TorId src, Rate dark, const Loads& loads) {
  const Rate load = dark + loads.unplanned[sender(src)] + loads.senders[src].remainder;
  if (short_from_percent_ && load > paths_at(src))
    set_short(sender(src), std::max(short_for_[sender(src)], seconds_short_));
}

void Bars::note_dark(Rate dark, Effort& effort) {
  if (!short_from_percent_ || fabric_fill_ == kFull ||
      shared_.spread + shared_.named + dark * 2 / std::ssize(expecting_) <= rotor_hops_)
    return;
  for (const Side side : short_for_.ids()) set_short(side, std::max(short_for_[side], seconds_short_));
  effort.work += std::ssize(short_for_) / kSendersPerWork;
}

bool Bars::overflows_without_circuits(Rate named, Rate remainder) const {
  return (remainder + named * 2) / std::ssize(expecting_) > rotor_hops_ * kUsablePercent / 100;
}

bool Bars::overflows_while_dark(TorId src, Rate dark, Rate remainder) const {
  return remainder + dark + mean_named_ > paths_at(src) * kUsablePercent / 100;
}

// A side that is short stays so until its load is a quarter below the mark.
void Bars::judge_shortage(Side side, const Loads& loads, bool full) {
  if (!short_from_percent_) return;
  const bool was_short = short_for_[side] == kStillShort;
  if (full || is_always_short() ||
      fill_at(side, loads, *short_from_percent_ * (was_short ? 3 : 4) / 4) == kFull) {
    set_short(side, kStillShort);
  } else if (was_short) {
    set_short(side, seconds_short_);
  }
}

void Bars::note_move_time(const Fabric& fabric, Duration move_time, const Loads& loads) {
  const bool slow =
      plans_as_slow(fabric, move_time) &&
      (has_slow_optics_ || std::cmp_greater(2 * count(slow_devices_), fabric.demand_aware.spines));
  if (std::exchange(has_slow_optics_, slow) == slow) return;
  for (const Side side : short_for_.ids()) judge_shortage(side, loads, fills_[side] == kFull);
}

void Bars::update(Effort& effort, Loads& loads, WorkList<TorId>& to_book) {
  if (effort.now >= next_second_) {
    next_second_ = effort.now + 1s;
    count_second(to_book);
  }
  if (std::exchange(version_, working_.version()) != working_.version()) {
    paths_ = PacketPaths(working_);
    rotor_hops_ = count_rotor_hops();
    for (const Side side : bars_.ids()) loads.changed.add(side);
  }
  const std::int64_t tors = std::ssize(expecting_);
  const Rate relayed = loads.total_detoured / tors;
  shared_ = {relayed, (loads.total_remainder / tors) + relayed, loads.total_unplanned / tors};
  const std::int64_t fabric = fabric_fill(kUsablePercent);
  const std::int64_t shared_fill =
      fill_of(shared_.spread,
              (paths_.rotors + paths_.statics + working_.rate(SpineKind::kPacket)) * kUsablePercent / 100);
  if (std::max(std::abs(fabric - fabric_fill_), std::abs(shared_fill - shared_fill_)) >=
          kFull / kFillSteps / 2 ||
      (fabric == kFull) != (fabric_fill_ == kFull)) {
    fabric_fill_ = fabric;
    shared_fill_ = shared_fill;
    for (const Side side : bars_.ids()) loads.changed.add(side);
  }

  effort.work += std::ssize(loads.changed) / kItemsPerWork;
  Worth at_receivers = kLocked;
  loads.changed.drain([&](Side side) {
    const bool crowded = sends(side) && overfills_relays(loads.senders[tor_of(side)]);
    const std::int64_t fill = crowded ? kFull : fill_at(side, loads, kUsablePercent);
    if (fill == kFull && is_overfull(side, loads)) overfull_.add(side);
    const std::int64_t change = std::abs(fill - fills_[side]);
    if (change == 0 || (change < kFull / kFillSteps && std::max<std::int64_t>(fill, fills_[side]) != kFull))
      return;
    const bool rises = fill > std::exchange(fills_[side], static_cast<std::int16_t>(fill));
    bars_[side] = static_cast<std::int16_t>(bar_at_fill(fill));
    judge_shortage(side, loads, fill == kFull);
    if (!rises) return;
    if (!sends(side)) {
      at_receivers = std::min(at_receivers, at(side));
    } else if (loads.senders[tor_of(side)].heaviest_unwanted >= at(side)) {
      to_book.add(tor_of(side));
    }
  });
  if (at_receivers == kLocked) return;
  for (const TorId src : loads.senders.ids()) {
    if (loads.senders[src].heaviest_unwanted >= at_receivers) to_book.add(src);
  }
  effort.work += tors / kSendersPerWork;
}

}  // namespace heliostat::planning
