#include "experiment/sim/virtual_disk.h"

namespace heliostat {

void VirtualDisk::submit(Time now, std::vector<DiskOp>& ops) {
  for (DiskOp& op : ops) lanes_.at(static_cast<std::size_t>(op.lane)).queued.push_back(std::move(op));
  ops.clear();
  for (Lane& lane : lanes_) start_batch(now, lane);
}

void VirtualDisk::start_batch(Time now, Lane& lane) {
  if (!lane.syncing.empty() || lane.queued.empty()) return;
  lane.syncing.swap(lane.queued);
  lane.synced_at = now + conditions_.sync_time(now, owner_);
}

std::vector<DiskDone> VirtualDisk::collect(Time now) {
  std::vector<DiskDone> done;
  for (Lane& lane : lanes_) {
    if (lane.synced_at > now) continue;
    for (const DiskOp& op : lane.syncing) done.push_back({op.id, conditions_.finish(owner_, op, image_)});
    lane.syncing.clear();
    lane.synced_at = kNever;
    start_batch(now, lane);
  }
  return done;
}

void VirtualDisk::interrupt() {
  for (Lane& lane : lanes_) {
    for (const DiskOp& op : lane.syncing) conditions_.interrupt(owner_, op, image_);
    lane = {};
  }
}

}  // namespace heliostat
