#include "control/planner/staging.h"

namespace heliostat::planning {
namespace {

constexpr std::int64_t kRotorHops = 2;
// The share of spare capacity and of free buffer that staging spends. The rest is for traffic that starts
// during the dark time, and for paths that are less evenly loaded than the mean.
constexpr std::int64_t kCapacityPercent = 75;
constexpr std::int64_t kBufferPercent = 25;

}  // namespace

Staging::Staging(const Board& board, const Ledger& ledger)
    : board_(board),
      loads_(ledger.loads()),
      settings_(board.fabric().planner),
      paths_(board.fabric()),
      fabric_cap_(static_cast<std::int64_t>(board.fabric().tors) * board.spines() *
                  settings_.dark_ports_percent / 100),
      dark_ports_(2 * board.fabric().tors) {}

HELIO_INNER_LOOP bool Staging::admit(Time now, std::span<const CrossConnect> move, Time since, Mover mover) {
  if (settings_.by_whole_spines()) return true;
  find_victims(move);
  if (victims_.empty()) return true;
  if (settings_.rollout == RolloutMode::kFixedWaves) return join_wave(now, std::ssize(victims_));

  refill(now);
  // The less a move takes dark, the sooner waiting costs more than going ahead.
  const Rate heaviest = std::ranges::max(victims_, {}, &Victim::load).load;
  const Rate half_link = board_.fabric().link / 2;
  const bool overdue =
      now - since >= settings_.stage_deadline * std::min(heaviest, half_link).value / half_link.value;
  // A policy does not wait for room that will never come, nor spend the allowance on pairs under the
  // threshold.
  const bool by_policy = mover == Mover::kPolicy;
  const bool counted = !by_policy || board_.scale().worth_of(heaviest) >= board_.threshold() - 1;
  const bool fits = (!counted || within_allowance(settings_.dark_ports_per_tor)) &&
                    (has_room(When::kNow) || (by_policy && !has_room(When::kOnceLit)));
  if (!fits && !(overdue && within_allowance(0))) return false;
  if (!counted) return true;
  // A disconnection is never reported lit, and a report can be lost with a switch, so holds also expire.
  const Time expires = now + (move.back().dst == kNoTor ? 1 : 3) * board_.flight_time();
  for (const Victim& victim : victims_) {
    holds_.push_back({move.back(), victim.circuit.pair(), expires});
    ++dark_ports_[sender(victim.circuit.src)];
    ++dark_ports_[receiver(victim.circuit.dst)];
  }
  return true;
}

bool Staging::admit_drained(CrossConnect circuit) {
  victims_ = {{circuit, Rate()}};
  return has_room(When::kNow);
}

void Staging::set_drained(const DrainSet& drains) {
  const Fabric& fabric = board_.fabric();
  const auto left_of = [&](Rate whole, SpineKind kind) {
    std::int64_t left = 0;
    for (const SpineId spine : fabric.spines(kind)) left += drains.has({.spine = spine}) ? 0 : 1;
    return left == 0 ? Rate() : whole * left / static_cast<std::int64_t>(fabric.spine_count(kind));
  };
  const PacketPaths whole(fabric);
  paths_.statics = left_of(whole.statics, SpineKind::kStatic);
  paths_.rotors = left_of(whole.rotors, SpineKind::kRotor);
}

void Staging::refill(Time now) {
  if (now < refill_at_) return;
  refill_at_ = now + retry_after() / 2;
  std::erase_if(holds_, [&](const Hold& hold) {
    if (hold.expires > now && (hold.awaited.dst == kNoTor || !board_.lit(hold.awaited))) return false;
    --dark_ports_[sender(hold.pair.src)];
    --dark_ports_[receiver(hold.pair.dst)];
    return true;
  });
}

void Staging::find_victims(std::span<const CrossConnect> move) {
  victims_.clear();
  const auto add = [&](Side side, Spine spine) {
    const std::optional<CrossConnect> old = board_.ports().holder(side, spine);
    if (!old || is_guess(board_.ports().cost(side, spine))) return;
    const Rate load = board_.load(*old);
    if (load > Rate() && std::ranges::count(victims_, *old, &Victim::circuit) == 0)
      victims_.push_back({*old, load});
  };
  for (const CrossConnect& circuit : move) {
    add(sender(circuit.src), circuit.spine);
    if (circuit.dst != kNoTor) add(receiver(circuit.dst), circuit.spine);
  }
}

bool Staging::join_wave(Time now, std::int64_t count) {
  if (now >= wave_ends_) {
    wave_ends_ = now + board_.flight_time();
    in_wave_ = 0;
  }
  if (in_wave_ > 0 && in_wave_ + count > fabric_cap_) return false;
  in_wave_ += count;
  return true;
}

// A move cannot be split, so one that alone exceeds a cap passes it when nothing else there is dark.
bool Staging::within_allowance(std::int64_t per_side) const {
  if (!holds_.empty() && std::ssize(holds_) + std::ssize(victims_) > fabric_cap_) return false;
  return std::ranges::all_of(victims_, [&](const Victim& victim) {
    const auto allowed = [&](Side side) {
      const auto ports = std::ranges::count_if(victims_, [&](const Victim& other) {
        return sender(other.circuit.src) == side || receiver(other.circuit.dst) == side;
      });
      return dark_ports_[side] == 0 || dark_ports_[side] + ports <= per_side;
    };
    return allowed(sender(victim.circuit.src)) && allowed(receiver(victim.circuit.dst));
  });
}

// The traffic of named pairs that would have no lit circuit at this side, with the victims'.
Rate Staging::load_at(Side side, When when) const {
  Rate load = loads_.unplanned[side];
  for (const Victim& victim : victims_) {
    if (sender(victim.circuit.src) == side || receiver(victim.circuit.dst) == side) load += victim.load;
  }
  if (when == When::kOnceLit) return load;
  const PortTable& ports = board_.ports();
  SpineSet spines = ~ports.empty(side) & ~ports.cheaper_than(side, kLeastTraffic + 1);
  if (sends(side)) spines &= ~board_.draft().lit(tor_of(side));
  Worth dark = 0;
  for_each_spine(spines & board_.all_spines(), [&](Spine spine) {
    const TorId src = sends(side) ? tor_of(side) : ports.peer(side, spine);
    dark += holds(board_.draft().lit(src), spine) ? 0 : std::min(ports.cost(side, spine), kFullLink);
  });
  return load + board_.scale().rate_of(dark);
}

// Evenly spread traffic takes one rotor hop. A pair's traffic takes two, or several static ones, and every
// hop uses some ToR's uplink. So a side has its own uplinks, less its share of what all ToRs relay for each
// other, and what they cannot take must fit in its buffer. Rows do not say where their remainders go, so a
// receiver is taken to get the mean.
bool Staging::has_room(When when) const {
  const Fabric& fabric = board_.fabric();
  const auto tors = static_cast<std::int64_t>(fabric.tors);
  Rate total = loads_.total_unplanned + fabric.link * (when == When::kNow ? board_.draft().awaited() : 0);
  const Rate relayed = total / tors * (paths_.static_hops_percent - 100) / 100;
  for (const Victim& victim : victims_) total += victim.load;
  const Rate rotor_left = paths_.rotors * tors - loads_.total_remainder;
  const Rate spare = (rotor_left > Rate() ? rotor_left / kRotorHops : rotor_left) +
                     paths_.statics * tors * 100 / paths_.static_hops_percent;
  if (total > spare * kCapacityPercent / 100) return false;

  const Rate mean_spread = loads_.total_remainder / tors;
  const auto room = [&](Rate spread) {
    return std::max(Rate(), paths_.rotors + paths_.statics - relayed - spread) * kCapacityPercent / 100;
  };
  const auto buffered = [&](TorId tor, Rate excess) {
    return excess <= Rate() || excess <= std::min(board_.row(tor).free_buffer, fabric.buffer) *
                                             kBufferPercent / 100 / board_.flight_time();
  };
  return std::ranges::all_of(victims_, [&](const Victim& victim) {
    const auto [src, dst] = victim.circuit.pair();
    const Rate sent = load_at(sender(src), when);
    const Rate received = load_at(receiver(dst), when);
    const Rate rotor_room = (paths_.rotors - mean_spread) * kCapacityPercent / 100;
    return buffered(src, sent - room(loads_.senders[src].remainder)) &&
           buffered(dst, std::max(received - room(mean_spread),
                                  PacketPaths::rotor_overflow(received, sent, rotor_room)));
  });
}

}  // namespace heliostat::planning
