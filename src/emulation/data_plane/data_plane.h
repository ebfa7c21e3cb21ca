#pragma once

#include <memory>

#include "agents/tor/tor_driver.h"
#include "emulation/data_plane/pair_flows.h"
#include "emulation/data_plane/uplink_ports.h"
#include "protocol/event_log.h"
#include "protocol/node.h"

namespace heliostat {

// The queues and forwarding of all ToRs on one host. Everything passed to the constructor outlives it.
class DataPlane {
 public:
  DataPlane(const Site& site, HostId host, const Boot& boot, UplinkPorts& ports,
            ArrivalListener& flow_arrivals, Ledger& ledger, EventLog& events);
  ~DataPlane();

  void serve(Time now, NodeId client, IngressRequest request, Outbox& out);
  void client_left(NodeId client);
  void arrive(Time now, SpineId spine, Traffic traffic, Outbox& out);

  void circuit_up(Time at, const Circuit& circuit, GrantId grant);
  // No frame of the circuit ends after `at`, though its last ones may leave later.
  void circuit_down(Time at, const Circuit& circuit);
  void outages_changed(Time now);

  // Does a short slice of the work that is due, and returns when to call it next. Circuits may yet change
  // from `horizon` on, and no step that it has been served ends later.
  Time advance(Time now, Time horizon);

  // The end of the oldest step that has been held back for a stalled spine, and is not settled yet; or
  // kNever.
  [[nodiscard]] Time held_from();

  // Beyond what only waits for its rotor slot.
  [[nodiscard]] bool backlogged(TorId tor) const;
  [[nodiscard]] Bytes free_buffer(TorId tor) const;
  [[nodiscard]] Bytes buffered() const;
  [[nodiscard]] TorTotals totals(TorId tor) const;
  // The most that any step has been settled late.
  [[nodiscard]] Duration longest_lag() const;
  // Those bytes, and all others that the ledger has yet to count: at servers, in steps and in frames.
  [[nodiscard]] Bytes held() const;
  void describe(const RecordRequest& request, HostRecord& record) const;
  void describe(bool details, HostRecord& record) const;
  [[nodiscard]] std::optional<FeedRecord> feed(std::uint64_t id) const;
  // When the bytes moved that the ledger has counted as accepted or delivered since the last call.
  std::vector<BytesMoved> take_bytes_moved();
  // A count of the steps that entering bytes in its books has taken. A late host cannot put those off.
  [[nodiscard]] std::int64_t booking_work() const;
  [[nodiscard]] std::vector<WaitingFlow> waiting_flows() const;

 private:
  struct Parts;

  [[nodiscard]] bool send_probe(Time now, SendProbe request);
  // Returns how much of `budget` is left.
  std::int64_t settle(Time now, std::int64_t budget);
  // Drains the ToRs that no feed is driving. Returns false if it ran out of `budget` first.
  bool sweep(Time now, Time horizon, std::int64_t budget);

  std::unique_ptr<Parts> parts_;
  Time sweep_at_ = kNever;
  bool coasting_ = false;  // The last sweep left queues, so the next follows the link model at once.
  std::size_t swept_ = 0;  // ToRs, in the sweep that is under way.
};

}  // namespace heliostat
