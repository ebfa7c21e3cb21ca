// What a ToR's rotor and static uplinks can take, and how long bytes wait for them although they have room.
#pragma once

#include <boost/container/small_vector.hpp>

#include "emulation/data_plane/paths.h"
#include "emulation/data_plane/queueing.h"

namespace heliostat {

// After the transit that `rates` tell of.
UplinkBudget uplink_budget(const Fabric& fabric, const Paths::Uplinks& uplinks, const TorRates& rates,
                           Duration span);

// The buffer that bytes hold while they wait for a rotor slot, if they keep coming at this rate.
Bytes held_for_slots(const Site& site, Rate direct_and_transit);

// Counts the waits of one ToR's queues during a span in which every rate is constant.
//
// Flows wait at their servers, which is no queueing. A stream takes a worse path only behind a queue, which
// then stays: a slot's worth for its circuits before it takes its own rotor slots, a cycle's worth for both
// before it takes relays, and a slot's worth for all rotors besides before it takes static spines.
class SlotWaits {
 public:
  // The references outlive this.
  SlotWaits(const Site& site, Paths& paths, TorId tor, Queueing& queueing);

  // `relay_wait` is the pair's own, which is worked out when it is first needed.
  void add(const Allotment& allotment, TorId dst, std::optional<Duration>& relay_wait);
  // Call it once, after all queues.
  void finish(const Paths::Uplinks& uplinks, Duration span, Rate rotor_transit, bool has_flows);
  // After that, and only if the site has a PairBook: the part of the queue that was added in this place.
  [[nodiscard]] double byte_nanos_of(std::size_t index) const;

 private:
  struct Part {
    double byte_nanos = 0;
    Bytes direct;
    Bytes on_rotors;
  };

  // Returns the byte-nanoseconds that it has added.
  double count(const Allotment& allotment, TorId dst, std::optional<Duration>& relay_wait);

  const Site& site_;
  Paths& paths_;
  TorId tor_;
  Queueing& queueing_;
  Duration hop_;
  Bytes direct_;
  bool rotors_behind_ = false;
  boost::container::small_vector<Part, 64> parts_;
  Bytes on_rotors_;
  Duration direct_wait_{};
  Duration wait_behind_{};
};

}  // namespace heliostat
