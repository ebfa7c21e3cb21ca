#include "control/planner/staging.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kRotorHops = 2;
// The share of spare capacity and of free buffer that staging spends. The rest is for traffic that starts
// during the dark time, and for paths that are less evenly loaded than the mean.
constexpr std::int64_t kCapacityPercent = 75;
constexpr std::int64_t kBufferPercent = 25;

}  // namespace

Staging::Staging(const Board& board)
    : board_(board),
      settings_(board.fabric().planner),
      paths_(board.fabric()),
      fabric_cap_(static_cast<std::int64_t>(board.fabric().tors) * board.lanes() *
                  settings_.dark_ports_percent / 100),
      awaited_(board.fabric().tors),
      first_holds_(board.fabric().tors * board.lanes()),
      dark_ports_(2 * board.fabric().tors) {}

bool Staging::admit(Time now, std::span<const Wire> move, Time since) {
  if (settings_.rollout != RolloutMode::kLoadAware && settings_.rollout != RolloutMode::kFixedWaves)
    return true;
  find_victims(move);
  if (victims_.empty()) return true;
  if (settings_.rollout == RolloutMode::kFixedWaves) return join_wave(now, std::ssize(victims_));

  expire_holds(now);
  // The less a move takes dark, the sooner waiting costs more than going ahead.
  Rate heaviest;
  for (const Victim& victim : victims_) heaviest = std::max(heaviest, victim.load);
  const Rate half_link = board_.fabric().link / 2;
  const Duration deadline = settings_.stage_deadline * std::min(heaviest, half_link).value / half_link.value;
  if (!fits(now - since >= deadline)) return false;
  // A disconnection is never reported lit, and a report can be lost with a switch, so holds also expire.
  const Port awaited{sender(move.back().src), move.back().lane};
  const Time expires = now + (move.back().dst == kNoTor ? 1 : 3) * board_.flight_time();
  awaited_[move.back().src] |= only(awaited.lane);
  first_hold(awaited) = holds_gone_ + static_cast<std::uint32_t>(holds_.size());
  for (const Victim& victim : victims_) {
    holds_.push_back({awaited, victim.wire.pair(), expires});
    ++dark_ports_[sender(victim.wire.src)];
    ++dark_ports_[receiver(victim.wire.dst)];
    ++dark_circuits_;
  }
  return true;
}

std::uint32_t& Staging::first_hold(Port port) {
  return first_holds_[(std::size_t{tor_of(port.end).value} * board_.lanes()) + port.lane];
}

void Staging::lit(Wire wire) {
  awaited_[wire.src] &= ~only(wire.lane);
  const Port port{sender(wire.src), wire.lane};
  for (std::uint32_t at = first_hold(port) - holds_gone_; at < holds_.size() && holds_[at].awaited == port;
       ++at)
    close(holds_[at]);
}

void Staging::expire_holds(Time now) {
  for (; !holds_.empty() && (!holds_.front().open || holds_.front().expires <= now); ++holds_gone_) {
    close(holds_.front());
    holds_.pop_front();
  }
}

void Staging::find_victims(std::span<const Wire> move) {
  victims_.clear();
  const auto add = [&](End end, Lane lane) {
    const std::optional<Wire> old = board_.ports().holder(end, lane);
    if (!old) return;
    const Rate load = board_.load(*old);
    if (load > Rate() && std::ranges::count(victims_, *old, &Victim::wire) == 0)
      victims_.push_back({*old, load});
  };
  for (const Wire& wire : move) {
    add(sender(wire.src), wire.lane);
    if (wire.dst != kNoTor) add(receiver(wire.dst), wire.lane);
  }
}

bool Staging::join_wave(Time now, std::int64_t count) {
  if (now >= wave_ends_) {
    wave_ends_ = now + board_.flight_time();
    dark_circuits_ = 0;
  }
  if (dark_circuits_ > 0 && dark_circuits_ + count > fabric_cap_) return false;
  dark_circuits_ += count;
  return true;
}

// A move cannot be split, so one that alone exceeds a cap passes it when nothing else there is dark.
bool Staging::fits(bool overdue) const {
  if (dark_circuits_ > 0 && dark_circuits_ + std::ssize(victims_) > fabric_cap_) return false;
  const Spare shared = spare();
  const auto fits_at = [&](End end) {
    std::int64_t ports = 0;
    Rate load;
    Rate at_sender = kMaxDemand;
    for (const Victim& victim : victims_) {
      if (sender(victim.wire.src) != end && receiver(victim.wire.dst) != end) continue;
      ++ports;
      load += victim.load;
      at_sender = std::min(at_sender, board_.demand().unserved(sender(victim.wire.src)) + victim.load);
    }
    return dark_ports_[end] + ports <= settings_.dark_ports_per_tor && has_room(end, load, at_sender, shared);
  };
  Rate total;
  bool all_fit = true;
  bool first_everywhere = true;
  for (const Victim& victim : victims_) {
    total += victim.load;
    for (const End end : {sender(victim.wire.src), receiver(victim.wire.dst)}) {
      all_fit = all_fit && fits_at(end);
      first_everywhere = first_everywhere && dark_ports_[end] == 0;
    }
  }
  return (overdue && first_everywhere) || (all_fit && total <= fabric_room());
}

// Evenly spread traffic takes one rotor hop. A pair's traffic takes two, or several static ones, and every
// hop uses some ToR's uplink.
Rate Staging::fabric_room() const {
  const auto tors = static_cast<std::int64_t>(board_.fabric().tors);
  const Rate rotor_left = paths_.rotors * tors - board_.demand().total_remainder();
  const Rate spare = (rotor_left > Rate() ? rotor_left / kRotorHops : rotor_left) +
                     paths_.statics * tors * 100 / paths_.static_hops_percent;
  return spare * kCapacityPercent / 100 - board_.demand().total_unserved();
}

// An end has its own uplinks, less its share of what all ToRs relay for each other. Rows do not say where
// their remainders go, so a receiver is taken to get the mean.
Staging::Spare Staging::spare() const {
  const DemandBook& demand = board_.demand();
  const auto tors = static_cast<std::int64_t>(board_.fabric().tors);
  const Rate relayed = demand.total_unserved() / tors * (paths_.static_hops_percent - 100) / 100;
  const Rate spread = demand.total_remainder() / tors;
  return {paths_.rotors + paths_.statics - relayed, paths_.rotors - spread, spread};
}

// What the uplinks cannot take must fit in the buffer.
bool Staging::has_room(End end, Rate load, Rate at_sender, const Spare& spare) const {
  const DemandBook& demand = board_.demand();
  const Rate spread = sends(end) ? demand.remainder(tor_of(end)) : spare.mean_remainder;
  load += demand.unserved(end);
  Rate excess = load - std::max(Rate(), spare.uplinks - spread) * kCapacityPercent / 100;
  if (!sends(end))
    excess =
        std::max(excess, PacketPaths::rotor_overflow(load, at_sender, spare.rotors * kCapacityPercent / 100));
  if (excess <= Rate()) return true;
  const Bytes buffer = std::min(demand.free_buffer(tor_of(end)), board_.fabric().buffer);
  return excess <= buffer * kBufferPercent / 100 / board_.flight_time();
}

void Staging::close(Hold& hold) {
  if (!std::exchange(hold.open, false)) return;
  --dark_ports_[sender(hold.pair.src)];
  --dark_ports_[receiver(hold.pair.dst)];
  --dark_circuits_;
}

}  // namespace heliostat::planning
