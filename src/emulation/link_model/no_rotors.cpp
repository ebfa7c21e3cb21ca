#include "emulation/link_model/no_rotors.h"

#include <algorithm>
#include <limits>

#include "fabric/rack_classes.h"

namespace heliostat {
namespace {

constexpr std::size_t kWorkForSum = 2;
constexpr std::size_t kWorkForSearch = 8;  // Through one source's pairs.
constexpr double kResidue = 0.01;          // What rounding may leave of a sum.

}  // namespace

NoRotors::NoRotors(const Fabric& fabric)
    : RotorSolver(fabric, 0),
      fabric_(fabric),
      core_(in_mbps(fabric.core_share()) * static_cast<double>(fabric.tors)),
      sure_share_(in_mbps(sure_core_share(fabric))),
      fastest_link_(in_mbps(fabric.fastest_packet_speed())),
      streams_from_(fabric.tors) {
  for (const TorId tor : streams_from_.ids()) {
    const float link = in_mbps(fabric.packet_speed(tor));
    const auto number = std::ranges::find(groups_, link, &Group::link) - groups_.begin();
    if (number == std::ssize(groups_)) groups_.push_back({link});
    group_numbers_.push_back(static_cast<std::uint8_t>(number));
  }
}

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
  float& most_from = group_of(src).most_from;
  most_from = std::max(most_from, static_cast<float>(streams_from_[src] += change));
  if (dst != kAllTors) group_of(dst).most_to = std::max(group_of(dst).most_to, streams_to(dst));
}

bool NoRotors::core_has_room() const { return all_streams_ + fastest_link_ <= core_; }

float NoRotors::sure_rate(const Group& group) const {
  if (any_down_) return kResidue;
  return left_out_.may_fill_links ? group.link : std::min(group.link, sure_share_);
}

bool NoRotors::any_source_unsure() const {
  return std::ranges::any_of(groups_, [&](const Group& group) { return group.most_from > sure_rate(group); });
}

float NoRotors::room_at_receiver(const Group& group) const {
  if (!fabric_.relays_over_circuits()) return std::numeric_limits<float>::max();
  return std::max(group.link - spread_to_each(), 0.0F);
}

bool NoRotors::any_receiver_full() const {
  return std::ranges::any_of(groups_,
                             [&](const Group& group) { return group.most_to > room_at_receiver(group); });
}

bool NoRotors::far_from_full() const {
  return !flows_changed_ && !any_source_unsure() && !any_receiver_full() &&
         (!left_out_.may_fill_links || core_has_room());
}

std::size_t NoRotors::solve(Demands& demands, Duration /*span*/, Detailed& detailed, Excesses& /*left*/) {
  flows_changed_ = false;
  for (Group& group : groups_) group = {group.link};
  for (const TorId tor : streams_from_.ids()) {
    Group& group = group_of(tor);
    group.most_from = std::max(group.most_from, static_cast<float>(streams_from_[tor]));
    group.most_to = std::max(group.most_to, streams_to(tor));
  }
  // Flows take whatever is left of the core, which the sums do not show. Every ToR must be told when the core
  // is lent or taken back, so it is lent only once some ToR needs it.
  const bool any_flows = std::ranges::any_of(
      detailed.ids(), [&](TorId src) { return std::ranges::any_of(demands[src], &PairRates::elastic); });
  left_out_.may_fill_links =
      !any_flows && !any_down_ && core_has_room() && (left_out_.may_fill_links || any_source_unsure());
  std::size_t work = fabric_.tors * kWorkForSum;
  if (any_source_unsure()) {
    for (const TorId src : streams_from_.ids()) {
      if (streams_from_[src] > sure_rate(group_of(src))) detailed.add(src);
    }
  }
  if (any_receiver_full()) {
    IdVector<TorId, bool> full(fabric_.tors);
    for (const TorId dst : full.ids()) full[dst] = streams_to(dst) > room_at_receiver(group_of(dst));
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
