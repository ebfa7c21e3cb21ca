#pragma once

#include <array>
#include <vector>

#include "experiment/sim/conditions.h"

namespace heliostat {

// One node's disk. It outlasts the node's restarts. Each lane syncs one batch at a time, and everything
// that was queued meanwhile shares the next sync.
class VirtualDisk {
 public:
  VirtualDisk(NodeId owner, Conditions& conditions) : owner_(owner), conditions_(conditions) {}

  // Empties `ops`.
  void submit(Time now, std::vector<DiskOp>& ops);
  // When collect() next has something.
  [[nodiscard]] Time due() const { return std::min(lanes_[0].synced_at, lanes_[1].synced_at); }
  // Finishes the batches whose sync has ended.
  std::vector<DiskDone> collect(Time now);
  // The owner has stopped.
  void interrupt();

  // What has been made durable.
  [[nodiscard]] DiskImage& image() { return image_; }

 private:
  struct Lane {
    std::vector<DiskOp> syncing;
    std::vector<DiskOp> queued;
    Time synced_at = kNever;
  };

  void start_batch(Time now, Lane& lane);

  NodeId owner_;
  Conditions& conditions_;
  std::array<Lane, 2> lanes_;
  DiskImage image_;
};

}  // namespace heliostat
