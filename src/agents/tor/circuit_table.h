#pragma once

#include "agents/tor/demand_meter.h"
#include "agents/tor/tor_driver.h"
#include "protocol/event_log.h"
#include "protocol/span_histogram.h"

namespace heliostat {

// The demand-aware circuits that a host's ToRs have installed. Only this class gives the driver a
// circuit or takes one away, and only on a switch's word or at the end of its lease: promise 1.
class CircuitTable {
 public:
  // The arguments outlive this.
  CircuitTable(const Site& site, HostId host, TorDriver& driver, DemandMeter& meter, EventLog& events);

  // These three only tell the driver, since a sender or a switch waits for them.
  void install(Time now, SpineId spine, const Confirmation& confirmation);
  // A release may follow once the driver has drained the port.
  void remove(Time at, SpineId spine, TorId src);
  void remove_all(Time at, SpineId spine);
  // A resting circuit stays installed, but the driver is without it.
  void set_resting(Time now, SpineId spine, PortRest rest);
  // kNoTor if the port has no circuit.
  [[nodiscard]] TorId dst_of(SpineId spine, TorId src) const;
  // Tells the meter and the event log of those changes. Comes before the meter's next reading, and before the
  // calls below.
  void keep_books();

  [[nodiscard]] std::vector<CircuitUp> lit() const;
  [[nodiscard]] RetargetHistogram retargets() const;
  [[nodiscard]] RetargetStepTotals step_totals() const;
  void measure(std::vector<Metric>& metrics) const;

 private:
  struct PortChange {
    std::uint32_t port = 0;
    bool up = false;
    CircuitUp event;  // If it is not `up`, only the circuit and the time count.
    Duration install{};
  };

  // What it takes to give the driver a circuit again.
  struct Granted {
    GrantId grant;
    Intake intake;
    bool rests = false;
  };

  // Empty if the port is not a demand-aware one of this host.
  [[nodiscard]] std::optional<std::uint32_t> port_of(SpineId spine, TorId src) const;
  void book_up(const PortChange& change);
  void book_down(const PortChange& change);

  const Site& site_;
  TorId first_;
  std::size_t tors_;
  TorDriver& driver_;
  DemandMeter& meter_;
  EventLog& events_;
  std::vector<TorId> dsts_;      // As installed. By spine, then ToR.
  std::vector<Granted> grants_;  // Likewise.
  std::vector<PortChange> unbooked_;
  std::vector<std::optional<CircuitUp>> ports_;   // As booked, in the same order.
  RetargetHistogram waits_;                       // Of the needs that a new circuit met.
  EnumArray<RetargetStep, SpanHistogram> steps_;  // Likewise.
  Duration retarget_time_{};
};

}  // namespace heliostat
