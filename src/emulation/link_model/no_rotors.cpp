#include "emulation/link_model/no_rotors.h"

#include <algorithm>
#include <limits>

namespace heliostat {
namespace {

constexpr std::size_t kWorkForSum = 2;
constexpr std::size_t kWorkForSearch = 8;  // Through one source's pairs.
constexpr double kResidue = 0.01;          // What rounding may leave of a sum.

}  // namespace

NoRotors::NoRotors(const Fabric& fabric)
    : RotorSolver(fabric, 0), fabric_(fabric), streams_from_(fabric.tors) {}

void NoRotors::set_outages(const Outages& outages) {
  installed_ = InstalledTors(fabric_, outages.drains);
  any_down_ = std::ranges::count(outages.tors, true) > 0 ||
              std::ranges::all_of(fabric_.spines(SpineKind::kPacket),
                                  [&](SpineId spine) { return outages.down(spine); });
}

void NoRotors::note_offer(TorId src, TorId dst, bool elastic, float from, float to) {
  flows_changed_ |= elastic;
  if (elastic) return;
  const double change = static_cast<double>(to) - from;
  all_streams_ += change;
  most_from_ = std::max(most_from_, static_cast<float>(streams_from_[src] += change));
  if (dst != kAllTors) most_to_ = std::max(most_to_, streams_to(dst));
}

bool NoRotors::core_has_room() const {
  const double core = in_mbps(fabric_.core_share()) * static_cast<double>(fabric_.tors);
  return all_streams_ + in_mbps(fabric_.packet.speed) <= core;
}

float NoRotors::sure_rate() const {
  if (any_down_) return kResidue;
  return in_mbps(left_out_.may_fill_links ? fabric_.packet.speed : fabric_.core_share());
}

float NoRotors::room_at_receivers() const {
  if (!fabric_.relays_over_circuits()) return std::numeric_limits<float>::max();
  return std::max(in_mbps(fabric_.packet.speed) - spread_to_each(), 0.0F);
}

bool NoRotors::far_from_full() const {
  return !flows_changed_ && most_from_ <= sure_rate() && most_to_ <= room_at_receivers() &&
         (!left_out_.may_fill_links || core_has_room());
}

std::size_t NoRotors::solve(Demands& demands, Duration /*span*/, Detailed& detailed, Excesses& /*left*/) {
  flows_changed_ = false;
  most_from_ = most_to_ = 0;
  for (const TorId tor : streams_from_.ids()) {
    most_from_ = std::max(most_from_, static_cast<float>(streams_from_[tor]));
    most_to_ = std::max(most_to_, streams_to(tor));
  }
  // Flows take whatever is left of the core, which the sums do not show. Every ToR must be told when the core
  // is lent or taken back, so it is lent only once some ToR needs it.
  const bool any_flows = std::ranges::any_of(
      detailed.ids(), [&](TorId src) { return std::ranges::any_of(demands[src], &PairRates::elastic); });
  left_out_.may_fill_links =
      !any_flows && !any_down_ && core_has_room() && (left_out_.may_fill_links || most_from_ > sure_rate());
  std::size_t work = fabric_.tors * kWorkForSum;
  if (const float sure = sure_rate(); most_from_ > sure) {
    for (const TorId src : streams_from_.ids()) {
      if (streams_from_[src] > sure) detailed.add(src);
    }
  }
  if (const float room = room_at_receivers(); most_to_ > room) {
    IdVector<TorId, bool> full(fabric_.tors);
    for (const TorId dst : full.ids()) full[dst] = streams_to(dst) > room;
    detailed.add_senders_to(full);
    work += fabric_.tors * kWorkForSearch;
  }
  double streams = all_streams_;
  double spread = static_cast<double>(spread_to_each()) * static_cast<double>(installed_.ids().size());
  for (const TorId src : detailed.ids()) {
    for (PairRates& demand : demands[src]) {
      demand.has_path = false;
      if (demand.elastic) continue;
      streams -= demand.wanted;
      if (demand.dst == kAllTors) spread -= demand.wanted;
    }
  }
  left_out_.streams = static_cast<float>(std::max(streams, 0.0));
  left_out_.spread = static_cast<float>(std::max(spread, 0.0));
  return work;
}

}  // namespace heliostat
