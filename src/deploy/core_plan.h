// Which cores the processes of a large cluster on one machine keep to. Left to itself, the scheduler moves a
// hundred busy processes about, and each wakes with cold caches or behind another's bulk work.
#pragma once

#include <span>
#include <vector>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// For a live cluster on one machine. Each further host costs every switch a message for each stage.
Layout live_layout(std::size_t tors);

// An empty list changes nothing.
struct CoreShare {
  std::vector<int> loop;  // For the thread that runs the node.
  // A replica's disk threads. On the replicas' own cores, a write would wait for a loop's turn to end.
  std::vector<int> helpers;
  std::vector<int> planner;
  std::vector<int> bulk;     // For threads that no retarget waits for, and a switch driver's.
  std::vector<int> devices;  // For the process that emulates a spine's gNMI devices.
};

// The node's share of `cores`. Empty unless this machine has all the nodes and they need most of it: a small
// cluster gains nothing, and would crowd others that made the same choice. Nor is there a plan for hundreds
// of hosts.
CoreShare cores_for(const Cluster& cluster, NodeId node, std::span<const int> cores);

// For EventLoop::moderate(). Zero except in a large cluster on one machine, where each
// stage makes every switch and every host write to each other.
Duration wakeup_period(const Cluster& cluster, NodeId node);
// The same for a loop that no retarget waits for.
Duration bulk_wakeup_period(const Cluster& cluster);
// For EventLoop::doze(), in a host that has no traffic. Zero unless hundreds share this machine: waking them
// for each heartbeat would then take half of its cores.
Duration doze_period(const Cluster& cluster);
// How far the heap of a node's loop grows in its first bursts. Zero if no retarget waits for the node.
std::size_t working_bytes(const Site& site, NodeId node);

}  // namespace heliostat
