#pragma once

#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/prefetch.h"
#include "emulation/data_plane/dispatcher.h"
#include "emulation/data_plane/rounds.h"
#include "fabric/circuit.h"
#include "fabric/port_set.h"

namespace heliostat {

// One ToR's transmit ports on the demand-aware spines, as they were at its sender's clock, and the changes
// since. The sender counts the bytes that a pair's circuits carry together, and comes here only when circuits
// change or frames are due.
class CircuitPorts {
 public:
  struct Change {
    Time at;
    GrantId grant;
    TorId from;  // Either may be kNoTor.
    TorId to;
    std::uint8_t port = 0;
  };

  // The part of some bytes that is of flows, and is left to be put into frames.
  struct FlowBytes {
    Bytes bytes;
    std::uint32_t batch = 0;
  };

  CircuitPorts(const Fabric& fabric, TorId tor, FrameOutlet& dispatcher);

  // The port leads to `dst`, or nowhere, once the sender's clock has come to `at`.
  void add_change(Time at, SpineId spine, TorId dst, GrantId grant);
  [[nodiscard]] std::span<const Change> changes() const { return changes_; }
  [[nodiscard]] Time next_change() const { return next_change_; }
  void make_next_change();
  // Circuits on a spine that has gone quiet, or has lost their receiver, stay installed but carry nothing.
  void avoid(const Outages& outages);

  [[nodiscard]] PortSet usable_to(TorId dst) const;
  // What all lit ports carry.
  [[nodiscard]] Rate lit_rate() const;
  // Once all changes are made.
  [[nodiscard]] std::optional<GrantedPort> newest_to(TorId dst) const;

  // Puts as many of `bytes` into frames as these usable ports can have carried between two times, and returns
  // the rest. No port is lent to a time before it was up, or lent twice.
  Bytes send_frames(PortSet ports, Time start, Time end, Bytes bytes, FlowBytes& of_flows);
  void prefetch() const { heliostat::prefetch(std::span(ports_)); }

 private:
  struct Port {
    GrantId grant;
    Time free_from;
  };

  // How a port will be once all changes are made.
  [[nodiscard]] std::pair<TorId, GrantId> newest(std::size_t port) const;
  [[nodiscard]] bool works(std::size_t port, TorId dst) const;

  Time next_change_ = kNever;
  PortSet avoided_;
  BrokenLinks broken_;
  boost::container::small_vector<TorId, 16> dsts_;
  std::vector<Port> ports_;
  std::vector<Change> changes_;
  const Fabric& fabric_;
  std::size_t first_spine_;
  TorId tor_;
  Rounds rounds_;
  FrameOutlet& dispatcher_;
};

}  // namespace heliostat
