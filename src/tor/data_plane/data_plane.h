#pragma once

#include <memory>

#include "protocol/event_log.h"
#include "protocol/node.h"
#include "tor/uplink_ports.h"

namespace heliostat {

// The queues and forwarding of all ToRs on one host. Everything passed to the constructor outlives it.
class DataPlane {
 public:
  DataPlane(const Site& site, HostId host, const Boot& boot, UplinkPorts& ports, ArrivalListener& arrivals,
            Ledger& ledger, EventLog& events);
  ~DataPlane();

  void serve(Time now, NodeId client, IngressRequest request, Outbox& out);
  void client_left(NodeId client);
  void arrive(Time now, SpineId spine, Traffic traffic, Outbox& out);

  // The circuit may carry bytes from `at` on.
  void circuit_up(Time at, const Circuit& circuit, Epoch epoch);
  // It may carry none after `at`. Its last frame is in the spine's traffic when this returns.
  void circuit_down(Time at, const Circuit& circuit);
  void outages_changed(Time now);

  // Does a short slice of the work that is due, so that the handshake never waits long behind it.
  Time advance(Time now, Outbox& out);

  [[nodiscard]] Bytes backlog(TorId src, TorId dst) const;  // Beyond what only waits for its rotor slot.
  [[nodiscard]] Bytes free_buffer(TorId tor) const;
  [[nodiscard]] Bytes held() const;
  // Sets everything but the unusable spines.
  void describe(bool details, HostRecord& record) const;
  [[nodiscard]] std::optional<FeedRecord> feed(std::uint64_t id) const;

 private:
  struct Parts;

  [[nodiscard]] bool send_probe(SendProbe request);
  // Tells the listener of whole batches of new arrivals, until they add up to `enough` runs. Returns whether
  // it found news in them.
  bool announce(std::size_t enough);
  // Returns how much of `budget` is left.
  std::int64_t settle(Time now, std::int64_t budget);
  // Drains the ToRs that no feed is driving. Returns false if it ran out of `budget` first.
  bool sweep(Time now, std::int64_t budget);

  std::unique_ptr<Parts> parts_;
  bool answer_waits_ = false;  // A report or a release is about to leave.
  bool gave_way_ = false;      // The last advance() left the queues alone, so that it could.
  Time sweep_at_ = kNever;
  std::size_t swept_ = 0;  // ToRs, in the sweep that is under way.
};

}  // namespace heliostat
