// ToRs whose paths take all that they are offered.
#include "base/search.h"
#include "emulation/data_plane/uplink_use.h"
#include "experiment/fast/sending_tors.h"

namespace heliostat::fast {
namespace {

bool loses_at_relays(const Allotment& queue) {
  return queue.share != nullptr && queue.share->relayed.loss + queue.share->statics.loss > 0;
}

// It goes to the receivers that the link model has chosen, and not evenly to all.
bool spreads_over_circuits(const Allotment& queue) {
  return queue.spread && queue.sent[Path::kCircuitRelayed] > Bytes();
}

}  // namespace

Allotment SendingTors::allotment_of(const Pair& pair) const {
  return {.unserved = Bytes((pair.rate - carried_of(pair)).value),
          .rotor_slots = pair.rotor_slots,
          .spread = pair.dst == kAllTors,
          .share = rates_->share_of(pair.dst),
          .sent = {{Bytes(carried_of(pair).value)}},
          .streams = Bytes(pair.rate.value)};
}

// A pair that its circuits carry whole affects no other, and gets no allotment.
bool SendingTors::allot_rates(Time at, TorId tor) {
  const Fabric& fabric = site_.fabric;
  if (state(tor).offered > in_bits(fabric.servers)) return false;
  rates_ = links_.at(index_of(tor), at).rates;
  allotments_.clear();
  for (const Pair& pair : state(tor).pairs) {
    if (pair.tally && pair.tallied != pair.rate) prefetch(std::span(pair.tally.get(), 1));
    if (pair.rate > carried_of(pair)) allotments_.push_back(allotment_of(pair));
  }
  const UplinkBudget budget = uplink_budget(fabric, paths_.uplinks(tor), *rates_, kBitRateSpan);
  BitRate& room = state(tor).rotor_room =
      BitRate(circuits_fit_ && budget.shares.empty() ? (budget.rotor - budget.to_absent).value : -1);
  for (const Allotment& queue : allotments_) room -= BitRate(queue.unserved.value);
  allot(allotments_, budget);
  return std::ranges::none_of(allotments_, [](const Allotment& queue) {
    return queue.unserved > Bytes() || loses_at_relays(queue) || spreads_over_circuits(queue);
  });
}

void SendingTors::keep_steady(Time at, TorId tor) {
  Tor& steady = state(tor);
  Queueing queueing;
  SlotWaits waits(site_, paths_, tor, queueing);
  Bytes direct;
  auto allotment = allotments_.begin();
  BitRate on_circuits;
  overflows_.clear();
  for (Pair& pair : steady.pairs) {
    const BitRate carried = carried_of(pair);
    on_circuits += carried;
    if (is_apart(pair)) continue;
    EnumArray<Path, BitRate>& sent = overflows_.emplace_back(pair.dst).sent;
    if (pair.rate > carried) {
      for (const Path path : all_values<Path>()) sent[path] = BitRate(allotment->sent[path].value);
      direct += allotment->sent[Path::kRotorDirect];
      waits.add(*allotment++, pair.dst, pair.relay_wait);
    }
    sent[Path::kCircuit] = circuits_fit_ ? BitRate() : carried;
  }
  set_overflows(at, steady);
  if (circuits_fit_) change_on_circuits(at, steady, on_circuits - steady.on_circuits);
  waits.finish(paths_.uplinks(tor), kBitRateSpan, rates_->rotor_transit, false);
  for (std::size_t index = 0; Pair & pair : site_.pairs != nullptr ? steady.pairs : std::span<Pair>()) {
    if (pair.rate <= pair.circuit_rate * pair.circuits) {
      tally_on_circuits(at, tor, pair, pair.rate);
    } else {
      tally(at, tor, pair, allotments_[index].sent, waits.byte_nanos_of(index));
      ++index;
    }
  }
  std::erase_if(steady.pairs, [](const Pair& pair) { return pair.rate == BitRate(); });
  set_steady_sums(at, steady, steady.offered, queueing.byte_nanos() / kBitRateSpan.count());
  const Bytes buffered =
      steady.pairs.empty() ? Bytes() : held_for_slots(site_, direct / kBitRateSpan + rates_->rotor_transit);
  if (std::exchange(steady_buffered_[index_of(tor)], buffered) != buffered) reallotted_.push_back(tor);
  steady.peak_buffer = std::max(steady.peak_buffer, buffered);
}

// While the rotors have room, a pair's paths depend only on the spread traffic. One that needs no relays
// shares a queue's delay with the others that need none.
bool SendingTors::allot_alone(Time at, TorId tor, Pair& pair, BitRate before, BitRate carried) {
  Tor& steady = state(tor);
  const BitRate room = steady.rotor_room + before - (pair.rate - carried_of(pair));
  if (steady.stepped || std::min(room, steady.rotor_room) < BitRate() || pair.dst == kAllTors ||
      steady.pairs.size() == 1 || changed_.contains(tor))
    return false;
  rates_ = links_.at(index_of(tor), at).rates;
  const auto overflow = first_from(steady.overflows, pair.dst, &Overflow::dst);
  Allotment old{.streams = Bytes((before + carried).value)};
  for (const Path path : kOffCircuit)
    old.sent[path] = Bytes(before > BitRate() ? overflow->sent[path].value : 0);
  old.sent[Path::kCircuit] = Bytes(carried.value);
  std::array fresh{allotment_of(pair), allotment_of(steady.pairs.back())};
  const bool overflows = fresh[0].unserved > Bytes();
  if (overflows)
    allot(std::span(fresh).first(fresh[1].spread ? 2 : 1),
          uplink_budget(site_.fabric, paths_.uplinks(tor), *rates_, kBitRateSpan));
  if ((before > BitRate() && old.sent[Path::kRotorRelayed] == Bytes()) ||
      (overflows && fresh[0].sent[Path::kRotorRelayed] == Bytes()))
    return false;

  const auto byte_nanos_of = [&](const Allotment& queue) {
    Queueing queueing;
    if (queue.sent[Path::kRotorRelayed] > Bytes())
      SlotWaits(site_, paths_, tor, queueing).add(queue, pair.dst, pair.relay_wait);
    return queueing.byte_nanos();
  };
  const double waited = byte_nanos_of(fresh[0]);
  InflowChange change{at, pair.dst};
  Overflow now{pair.dst};
  for (const Path path : kOffCircuit) {
    now.sent[path] = BitRate(fresh[0].sent[path].value);
    change.by[path] = now.sent[path] - BitRate(old.sent[path].value);
  }
  if (std::exchange(steady.rotor_room, room) != room) outlet_.send(change);
  if (before > BitRate()) {
    overflows ? void(*overflow = now) : void(steady.overflows.erase(overflow));
  } else if (overflows) {
    steady.overflows.insert(overflow, now);
  }
  overflows&& site_.pairs != nullptr ? tally(at, tor, pair, fresh[0].sent, waited)
                                     : tally_on_circuits(at, tor, pair, pair.rate);
  change_on_circuits(at, steady, carried_of(pair) - carried);
  set_steady_sums(at, steady, steady.offered,
                  steady.waiting + ((waited - byte_nanos_of(old)) / kBitRateSpan.count()));
  return true;
}

void SendingTors::leave_steady(Time at, TorId tor) {
  for (Pair& pair : state(tor).pairs) tally_on_circuits(at, tor, pair, BitRate());
  overflows_.clear();
  set_overflows(at, state(tor));
  change_on_circuits(at, state(tor), BitRate() - state(tor).on_circuits);
  set_steady_sums(at, state(tor), BitRate(), 0);
  steady_buffered_[index_of(tor)] = Bytes();
}

void SendingTors::tally(Time at, TorId tor, Pair& pair, const EnumArray<Path, Bytes>& sent,
                        double waited_byte_nanos) {
  if (!pair.tally) pair.tally = std::make_unique<SteadyTally>(site_, tor, pair.dst);
  pair.tally->set(at, sent, waited_byte_nanos);
  pair.tallied = BitRate(-1);
}

void SendingTors::tally_on_circuits(Time at, TorId tor, Pair& pair, BitRate rate) {
  if (site_.pairs == nullptr || pair.tallied == rate) return;
  tally(at, tor, pair, {{Bytes(rate.value)}}, 0);
  pair.tallied = rate;
}

// Tells the receivers how `overflows_` differ from the ToR's.
void SendingTors::set_overflows(Time at, Tor& tor) {
  static constexpr EnumArray<Path, BitRate> kNothing;
  auto old = tor.overflows.begin();
  for (auto fresh = overflows_.begin(); old != tor.overflows.end() || fresh != overflows_.end();) {
    const bool has_old = old != tor.overflows.end() && (fresh == overflows_.end() || old->dst <= fresh->dst);
    const bool has_fresh = fresh != overflows_.end() && (!has_old || fresh->dst == old->dst);
    const TorId dst = has_old ? old->dst : fresh->dst;
    const auto& before = has_old ? (old++)->sent : kNothing;
    const auto& after = has_fresh ? (fresh++)->sent : kNothing;
    if (before.items == after.items) continue;
    InflowChange change{at, dst};
    for (const Path path : all_values<Path>()) change.by[path] = after[path] - before[path];
    outlet_.send(change);
  }
  tor.overflows = overflows_;
}

void SendingTors::change_on_circuits(Time at, Tor& tor, BitRate by) {
  tor.on_circuits += by;
  on_circuits_.change(at, by);
}

void SendingTors::set_steady_sums(Time at, Tor& tor, BitRate accepted, double waiting) {
  const BitRate change = accepted - tor.accepted.rate();
  tor.accepted.change(at, change);
  steady_accepted_.change(at, change);
  steady_byte_nanos_ +=
      steady_waiting_ * static_cast<double>((at - std::exchange(waiting_since_, at)).count());
  steady_waiting_ += waiting - std::exchange(tor.waiting, waiting);
  // What rounding has left of the sum would add up over a long gap.
  if (steady_accepted_.rate() == BitRate()) steady_waiting_ = 0;
}

}  // namespace heliostat::fast
