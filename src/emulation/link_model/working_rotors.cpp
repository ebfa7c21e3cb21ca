#include "emulation/link_model/working_rotors.h"

#include <algorithm>

namespace heliostat {
namespace {

boost::dynamic_bitset<> rotated(const boost::dynamic_bitset<>& tors, std::size_t by) {
  return (tors << by) | (tors >> (tors.size() - by));
}

}  // namespace

WorkingRotors::WorkingRotors(const Topology& topology, const Outages& outages)
    : topology_(&topology), outages_(outages), relays_(topology.tors()), scratch_(topology.tors()) {
  for (const TorId tor : id_range<TorId>(0, topology.tors())) relays_[tor.value] = may_relay(outages, tor);
  relay_count_ = static_cast<float>(relays_.count());
  drained_count_ =
      static_cast<float>(std::ssize(relays_) - std::ranges::count(outages.tors, true)) - relay_count_;
  topology.rotors_generated() ? join_generated() : join_listed();
  find_shares();
}

// Each ToR has the peers of ToR 0, moved on by its own number.
void WorkingRotors::join_generated() {
  const std::size_t tors = topology_->tors();
  const auto slots = std::views::iota(std::size_t{0}, topology_->rotor_slots());
  TorSet from(tors);
  TorSet into(tors);
  TorSet wide(tors);
  std::vector<Drain> ports;
  for (const SpineId spine : topology_->rotor_spines()) {
    if (outages_.down(spine)) continue;
    std::ranges::copy_if(outages_.drains.parts, std::back_inserter(ports),
                         [&](const Drain& part) { return part.spine == spine && part.tor; });
    for (const std::size_t slot : slots) {
      const std::size_t shift = topology_->rotor_dst(spine, slot, TorId(0)).value;
      wide[shift] = from[shift];
      from[shift] = into[tors - shift] = true;
      ++mean_slots_;
    }
  }
  mean_peers_ = static_cast<float>(from.count());
  mean_width_ = std::max(mean_slots_, 1.0F) / std::max(mean_peers_, 1.0F);
  if (wide.any() && !relays_.all()) find_widths(from, wide);
  if (from.none() || (from.count() + 1 == tors && ports.empty())) return;
  for (std::size_t tor = 0; tor < tors; ++tor) {
    from_.push_back(rotated(from, tor));
    into_.push_back(rotated(into, tor));
  }
  for (const Drain& port : ports) {
    for (const std::size_t slot : slots) {
      const std::size_t shift = topology_->rotor_dst(*port.spine, slot, TorId(0)).value;
      part_if_barred(*port.tor, TorId((port.tor->value + shift) % tors));
      part_if_barred(TorId((port.tor->value + tors - shift) % tors), *port.tor);
    }
  }
  std::size_t links = 0;
  for (const TorSet& peers : from_) links += peers.count();
  const float left = static_cast<float>(links) / static_cast<float>(tors * from.count());
  mean_slots_ *= left;
  mean_peers_ *= left;
}

void WorkingRotors::find_widths(const TorSet& peers, const TorSet& wide) {
  const auto width = [](std::size_t links, std::size_t wide_links) {
    return 1 + (static_cast<float>(wide_links) / std::max(static_cast<float>(links), 1.0F));
  };
  for (std::size_t tor = 0; tor < peers.size(); ++tor) {
    widths_.push_back(width((rotated(peers, tor) & relays_).count(), (rotated(wide, tor) & relays_).count()) /
                      width(peers.count(), wide.count()));
  }
}

void WorkingRotors::part_if_barred(TorId src, TorId dst) {
  from_[src][dst.value] = into_[dst][src.value] =
      std::ranges::any_of(topology_->rotor_links(src, dst), [&](const Topology::RotorLink& link) {
        return !outages_.down(link.spine) && !outages_.bars(link.spine, src, dst);
      });
}

void WorkingRotors::join_listed() {
  const std::size_t tors = topology_->tors();
  from_.assign(tors, TorSet(tors));
  into_.assign(tors, TorSet(tors));
  std::size_t slots = 0;
  std::size_t links = 0;
  for (const TorId src : from_.ids()) {
    for (const SpineId spine : topology_->rotor_spines()) {
      for (std::size_t slot = 0; slot < topology_->rotor_slots() && !outages_.down(spine); ++slot) {
        const TorId dst = topology_->rotor_dst(spine, slot, src);
        if (dst == kNoTor || outages_.bars(spine, src, dst)) continue;
        from_[src][dst.value] = into_[dst][src.value] = true;
        ++slots;
      }
    }
    links += from_[src].count();
  }
  mean_slots_ = static_cast<float>(slots) / static_cast<float>(tors);
  mean_peers_ = static_cast<float>(links) / static_cast<float>(tors);
  if (links < tors * (tors - 1)) return;
  from_.clear();
  into_.clear();
}

void WorkingRotors::find_shares() {
  for (const TorId tor : from_.ids()) {
    const float others = std::max(relay_count_ - (relays(tor) ? 1.0F : 0), 1.0F);
    const Shares& shares = shares_.emplace_back(static_cast<float>((from_[tor] & relays_).count()) / others,
                                                static_cast<float>((into_[tor] & relays_).count()) / others);
    if (!down(tor)) least_ = {std::min(least_.from, shares.from), std::min(least_.into, shares.into)};
  }
}

float WorkingRotors::share_leading_on(TorId src, std::span<const PairRates> demands) {
  if (from_.empty()) return 1;
  scratch_.reset();
  for (const PairRates& demand : demands) {
    if (demand.dst != kAllTors) scratch_ |= into_[demand.dst];
  }
  scratch_ &= from_[src];
  scratch_ &= relays_;
  const float own = share_from(src) * (relay_count_ - (relays(src) ? 1.0F : 0));
  return std::min(static_cast<float>(scratch_.count()) / std::max(own, 1.0F), 1.0F);
}

float WorkingRotors::least_leading_on(TorId src) const {
  const float between = share_from(src) + least_.into - 1;
  return between > 0 ? between / share_from(src) / slots_for_link(src) : 0;
}

}  // namespace heliostat
