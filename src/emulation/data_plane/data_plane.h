#pragma once

#include <memory>

#include "agents/tor/tor_driver.h"
#include "emulation/data_plane/uplink_ports.h"
#include "protocol/event_log.h"
#include "protocol/node.h"

namespace heliostat {

// The queues and forwarding of all ToRs on one host. Everything passed to the constructor outlives it.
class DataPlane final : public TorDriver {
 public:
  DataPlane(const Site& site, HostId host, const Boot& boot, UplinkPorts& ports, ArrivalListener& arrivals,
            Ledger& ledger, EventLog& events);
  ~DataPlane() override;

  void serve(Time now, NodeId client, IngressRequest request, Outbox& out);
  void client_left(NodeId client);
  void arrive(Time now, SpineId spine, Traffic traffic, Outbox& out);

  // Nothing is sent while the agent does not run, so the agent's own watch on its leases is enough.
  void extend_lease(SpineId /*spine*/, Time /*end*/, Duration /*length*/) override {}
  Time circuit_up(Time at, const Circuit& circuit, GrantId grant) override;
  // No frame of the circuit ends after `at`, though its last ones may leave later.
  void circuit_down(Time at, const Circuit& circuit) override;
  [[nodiscard]] bool draining(SpineId /*spine*/, TorId /*src*/) const override { return false; }
  void outages_changed(Time now);

  // Does a short slice of the work that is due, so that the handshake never waits long behind it.
  Time advance(Time now, Outbox& out) override;

  // Beyond what only waits for its rotor slot.
  [[nodiscard]] Bytes backlog(TorId src, TorId dst) const override;
  [[nodiscard]] Bytes free_buffer(TorId tor) const override;
  [[nodiscard]] Bytes buffered() const;
  // Those bytes, and all others that the ledger has yet to count: at servers, in steps and in frames.
  [[nodiscard]] Bytes held() const;
  void describe(const RecordRequest& request, HostRecord& record) const;
  void describe(bool details, HostRecord& record) const;
  [[nodiscard]] std::optional<FeedRecord> feed(std::uint64_t id) const;

 private:
  struct Parts;

  [[nodiscard]] bool send_probe(Time now, SendProbe request);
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
