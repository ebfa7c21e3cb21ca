#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <memory>
#include <vector>

#include "experiment/sim/conditions.h"
#include "experiment/sim/mailbox.h"
#include "protocol/report_stream.h"

namespace heliostat {

using Directory = boost::unordered_flat_map<NodeId, Mailbox*>;

// Result files give times in microseconds, so a run that keeps to them can be repeated from its results.
inline Time on_whole_microsecond(Time time) {
  return time > kNever - 1us ? kNever : std::chrono::ceil<std::chrono::microseconds>(time);
}

// One process's connections, through all its boots. Messages that wait for a connection's pace share its
// next write, as they do live.
//
// Connections that carry demand are served as if by a thread of their own, so they wait only for each other.
// A recorded schedule then meets the same delays as the run that wrote it, however that run's ToRs reported.
class VirtualLinks {
 public:
  // The arguments outlive this.
  VirtualLinks(NodeId owner, const Directory& directory, Conditions& conditions)
      : owner_(owner), directory_(directory), conditions_(conditions) {}

  // When the owner may see a parcel that has arrived. If that is after its arrival, it must take its turn
  // among the others again, even if that time has passed too. Afterwards `parcel.handling` is what its turn
  // must pay.
  Time receive(Parcel& parcel);
  void queue(NodeId to, Message message, Bytes size);
  // Writes what is due at `now`, one message after another from `free_at`. Returns when the last has left.
  Time flush(Time now, Time free_at);
  // When flush() next has something to write.
  [[nodiscard]] Time due() const { return due_; }
  // The owner has stopped. What was queued is lost, and each peer is told.
  void close(Time now);

 private:
  struct Queued {
    std::unique_ptr<Message> message;
    Bytes size;
  };
  struct Link {
    Pace pace;
    std::vector<Queued> queued;
    ReportPacker packer;
    bool carries_demand = false;
    bool urgent = false;
    bool open = false;  // This boot would have a connection to the peer.
    Time held_until;    // Nothing sets out before what went ahead of it.
  };

  Link& link_to(NodeId peer);
  Time write(Time free_at, NodeId to, Link& link);
  void post(Time sets_out, NodeId to, std::unique_ptr<Message> message, Duration handling, Duration transfer);

  NodeId owner_;
  const Directory& directory_;
  Conditions& conditions_;
  boost::unordered_flat_map<NodeId, Link> links_;
  std::vector<NodeId> waiting_;  // The peers with something queued.
  Time due_ = kNever;
  Time demand_free_at_;
  // Until when the network link is full, each way.
  Time sending_until_;
  Time receiving_until_;
  std::uint64_t parcels_sent_ = 0;
};

}  // namespace heliostat
