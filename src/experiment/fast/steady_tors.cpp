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
  const BitRate link = in_bits(fabric.link);
  allotments_.clear();
  for (const Pair& pair : state(tor).pairs) {
    const Bytes offered(pair.rate.value);
    const Bytes on_circuits(link.value * pair.circuits);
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
  const BitRate link = in_bits(site_.fabric.link);
  Queueing queueing;
  SlotWaits waits(site_, paths_, tor, queueing);
  Bytes direct;
  auto allotment = allotments_.begin();
  for (Pair& pair : steady.pairs) {
    EnumArray<Path, BitRate> sent{{pair.rate}};
    if (pair.rate > link * pair.circuits) {
      for (const Path path : all_values<Path>()) sent[path] = BitRate(allotment->sent[path].value);
      direct += allotment->sent[Path::kRotorDirect];
      waits.add(*allotment++, pair.dst, pair.relay_wait);
    }
    set_paths(at, pair, sent);
  }
  std::erase_if(steady.pairs, [](const Pair& pair) { return pair.rate == BitRate(); });
  waits.finish(paths_.uplinks(tor), kBitRateSpan, rates_->rotor_transit, false);
  set_steady_sums(at, steady, steady.offered, queueing.byte_nanos() / kBitRateSpan.count());
  Bytes& buffered = steady_buffered_[index_of(tor)];
  buffered =
      steady.pairs.empty() ? Bytes() : held_for_slots(site_, direct / kBitRateSpan + rates_->rotor_transit);
  steady.peak_buffer = std::max(steady.peak_buffer, buffered);
}

void SendingTors::leave_steady(Time at, TorId tor) {
  for (Pair& pair : state(tor).pairs) set_paths(at, pair, {});
  set_steady_sums(at, state(tor), BitRate(), 0);
  steady_buffered_[index_of(tor)] = Bytes();
}

void SendingTors::set_paths(Time at, Pair& pair, const EnumArray<Path, BitRate>& sent) {
  if (sent.items == pair.sent.items) return;
  InflowChange change{at, pair.dst};
  for (const Path path : all_values<Path>()) change.by[path] = sent[path] - pair.sent[path];
  pair.sent = sent;
  outlet_.send(change);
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
