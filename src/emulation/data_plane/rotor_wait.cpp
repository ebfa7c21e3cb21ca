#include "emulation/data_plane/rotor_wait.h"

#include <algorithm>

namespace heliostat {
namespace {

// The relays of one slot mostly have their onward slots together, so a few stand for all.
constexpr std::int64_t kSampledSlots = 8;
constexpr std::size_t kMostLinksFollowed = 160;

// When a rotor link that is given `work` at time `from` has sent it. That is at most a slot's worth.
Time sent_at(const Site& site, Topology::RotorLink link, Time from, Duration work) {
  const Duration slot = site.fabric.rotors.slot;
  const Duration cycle = rotor_cycle(site);
  const Time slot_end = next_multiple(from, cycle, slot * (link.slot + 1));
  const Time done = std::max(from, slot_end - slot) + work;
  return done <= slot_end ? done : done + cycle - slot;
}

// For what `src` sent to a relay between two times in one slot.
Time relayed_at(const Site& site, SpineId spine, TorId src, TorId dst, Time start, Time end) {
  const auto slot = static_cast<std::size_t>(start.time_since_epoch() / site.fabric.rotors.slot);
  const TorId relay = site.topology.rotor_dst(spine, slot % site.topology.rotor_slots(), src);
  if (relay == kNoTor) return end;
  Time first = kNever;
  for (const Topology::RotorLink link : site.topology.rotor_links(relay, dst))
    first = std::min(first, sent_at(site, link, start, end - start));
  return first == kNever ? end : first;
}

Duration between_slots(const Site& site, std::int64_t slots) {
  return std::max(rotor_cycle(site) / std::max<std::int64_t>(slots, 1), site.fabric.rotors.slot);
}

}  // namespace

Bytes while_rotors_are_dark(const Fabric& fabric, Bytes bytes) {
  const Duration slot = fabric.rotors.slot;
  const Duration dark = std::min(fabric.rotors.dark + (fabric.data_plane.packet / fabric.link), slot);
  return Bytes(mul_div(bytes.value, dark.count(), slot.count()));
}

// A queue grows while the link is dark, and the fuller the link, the longer it takes to clear.
Duration wait_at_source(const Site& site, std::int64_t slots, std::int64_t load) {
  const Duration period = between_slots(site, slots);
  const Duration lit = site.fabric.rotors.slot - site.fabric.rotors.dark;
  const Duration unused = period - (lit * std::min<std::int64_t>(load, 1000) / 1000);
  return Duration(mul_div((period - lit).count(), (period - lit).count(), std::max(2 * unused, 1ns).count()));
}

bool relay_waits_differ(const Site& site) {
  return site.topology.rotor_slots() * site.topology.rotor_spines().size() <= kMostLinksFollowed;
}

Duration wait_at_relay(const Site& site, TorId src, TorId dst) {
  const auto spines = site.topology.rotor_spines();
  const auto slots = static_cast<std::int64_t>(site.topology.rotor_slots());
  const Duration slot = site.fabric.rotors.slot;
  const auto others = static_cast<std::int64_t>(site.fabric.tors) - 1;
  const std::int64_t links = slots * std::ssize(spines);
  if (dst == kAllTors || !relay_waits_differ(site)) return (between_slots(site, links / others) - slot) / 2;
  std::int64_t relays = 0;
  std::int64_t waits = 0;
  for (std::int64_t link = 0; slots > 1 && link < links; ++link) {
    const std::int64_t turn = link % slots;
    const TorId relay = site.topology.rotor_dst(spines[link / slots], static_cast<std::size_t>(turn), src);
    if (relay == kNoTor || relay == dst) continue;
    std::int64_t wait = slots;
    for (const Topology::RotorLink onward : site.topology.rotor_links(relay, dst))
      wait = std::min(wait, (onward.slot + slots - turn) % slots);
    if (wait == slots) continue;
    ++relays;
    waits += wait;
  }
  return slot * waits / std::max<std::int64_t>(relays, 1);
}

Duration rotor_wait(const Site& site, TorId src, TorId dst, Bytes size, Time end) {
  if (dst == kAllTors) return rotor_cycle(site);
  const Fabric& fabric = site.fabric;
  const Duration slot = fabric.rotors.slot;
  Time last = end;

  // The last bytes, as many as the pair's own slots hold, wait for those.
  const Topology::RotorLinks links = site.topology.rotor_links(src, dst);
  const Bytes direct = std::min(size, fabric.rotor_link() * slot * std::ssize(links));
  for (const Topology::RotorLink link : links)
    last = std::max(last, sent_at(site, link, end, direct / std::ssize(links) / fabric.rotor_link()));

  const auto spines = site.topology.rotor_spines();
  const Rate rotors = fabric.rotor_link() * std::ssize(spines);
  const Time began = end - std::min(size - direct, rotors * rotor_cycle(site)) / rotors;
  const Duration stride = slot * ((end - began) / (slot * kSampledSlots) + 1);
  for (Time until = end; until > began;) {
    const Time slot_start = next_multiple(until - 1ns, slot) - slot;
    for (const SpineId spine : {spines.front(), spines.back()})
      last = std::max(last, relayed_at(site, spine, src, dst, std::max(slot_start, began), until));
    until = slot_start + slot - stride;
  }
  return last - end;
}

}  // namespace heliostat
