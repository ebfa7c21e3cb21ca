// ToRs whose paths take all that they are offered.
#include "emulation/data_plane/uplink_use.h"
#include "experiment/fast/sending_tors.h"

namespace heliostat::fast {
namespace {

bool loses_at_relays(const Allotment& queue) {
  return queue.share != nullptr && queue.share->relayed.loss + queue.share->statics.loss > 0;
}

}  // namespace

// A pair that its circuits carry whole affects no other, and gets no allotment.
bool SendingTors::allot_rates(Time at, TorId tor) {
  const Fabric& fabric = site_.fabric;
  if (state(tor).offered > in_bits(fabric.servers)) return false;
  rates_ = links_.at(index_of(tor), at).rates;
  allotments_.clear();
  for (const Pair& pair : state(tor).pairs) {
    if (pair.tally && pair.tallied != pair.rate) prefetch(std::span(pair.tally.get(), 1));
    const Bytes offered(pair.rate.value);
    const Bytes on_circuits(link_.value * pair.circuits);
    if (offered <= on_circuits) continue;
    allotments_.push_back({.unserved = offered - on_circuits,
                           .rotor_slots = pair.rotor_slots,
                           .spread = pair.dst == kAllTors,
                           .share = rates_->share_of(pair.dst),
                           .sent = {{on_circuits}},
                           .streams = offered});
  }
  allot(allotments_, uplink_budget(fabric, paths_.uplinks(tor), *rates_, kBitRateSpan));
  return std::ranges::none_of(
      allotments_, [](const Allotment& queue) { return queue.unserved > Bytes() || loses_at_relays(queue); });
}

void SendingTors::keep_steady(Time at, TorId tor) {
  Tor& steady = state(tor);
  Queueing queueing;
  SlotWaits waits(site_, paths_, tor, queueing);
  Bytes direct;
  auto allotment = allotments_.begin();
  BitRate on_circuits;
  overflows_.clear();
  for (const Pair& pair : steady.pairs) {
    const BitRate carried = std::min(pair.rate, link_ * pair.circuits);
    on_circuits += carried;
    if (is_apart(pair)) continue;
    EnumArray<Path, BitRate>& sent = overflows_.emplace_back(pair.dst).sent;
    if (pair.rate > carried) {
      for (const Path path : all_values<Path>()) sent[path] = BitRate(allotment->sent[path].value);
      direct += allotment->sent[Path::kRotorDirect];
      std::optional<Duration> relay_wait;
      waits.add(*allotment++, pair.dst, relay_wait);
    }
    sent[Path::kCircuit] = circuits_fit_ ? BitRate() : carried;
  }
  set_overflows(at, steady);
  if (circuits_fit_) change_on_circuits(at, steady, on_circuits - steady.on_circuits);
  waits.finish(paths_.uplinks(tor), kBitRateSpan, rates_->rotor_transit, false);
  for (std::size_t index = 0; Pair & pair : site_.pairs != nullptr ? steady.pairs : std::span<Pair>()) {
    if (pair.rate <= link_ * pair.circuits) {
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
