#pragma once

#include <vector>

#include "base/random.h"
#include "base/thread_pool.h"
#include "experiment/sim/process.h"

namespace heliostat {

// Runs nodes in virtual time, in which only what the conditions charge for takes any.
//
// Nothing that a node does can reach another within a hop, so all nodes run through a window of that length
// at once, each on its own. What happens depends on the seed, and not on the threads or the windows.
//
// Call it from one thread, or from the conductor. Every change takes effect at now().
class Simulator {
 public:
  // 2026-01-01T00:00:00Z.
  static constexpr Time kStart{1'767'225'600s};

  // `conditions` outlives the simulator.
  Simulator(Conditions& conditions, std::uint64_t seed, std::size_t threads = 1);

  // Boots a node with an empty disk. The threads are best used if the busiest nodes are added first.
  void add(NodeId id, NodeFactory factory);
  // Adds the one node that runs alone, with all others halted at its instant, so that it may inspect them
  // and call the simulator. Before the time that `alone_from` gives between steps, it runs like any other.
  void add_conductor(
      NodeId id, NodeFactory factory, std::function<Time()> alone_from = [] { return kLongAgo; });

  // Peers learn of it a hop later.
  void kill(NodeId id) { process(id).stop(now_); }
  // The same, and its machine's memory is lost.
  void cut_power(NodeId id) {
    kill(id);
    process(id).erase_memo();
  }
  // Stops it as an operator would: a leader hands over first.
  void retire(NodeId id) { process(id).retire(now_); }
  // Boots it again from its disk, killing it first if it runs.
  void restart(NodeId id);
  // Kills it first if it runs.
  void replace_disk(NodeId id, DiskImage disk);
  void pause(NodeId id);
  void resume(NodeId id) { process(id).resume(now_); }

  // Runs the next window that has work in it, but nothing at or after `limit`.
  void step(Time limit = kNever);
  void run_until(Time limit);

  // Everything before this has happened. kNever once nothing more can.
  [[nodiscard]] Time now() const { return now_; }
  // Null while it is down.
  [[nodiscard]] Node* node(NodeId id) const { return process(id).node(); }
  // What is durable now.
  [[nodiscard]] const DiskImage& disk(NodeId id) const { return process(id).disk(); }
  // A hash of every message and disk operation so far, with its time.
  [[nodiscard]] std::uint64_t digest() const;
  // What the nodes have logged, in time order.
  [[nodiscard]] std::vector<Note> notes() const;

 private:
  [[nodiscard]] VirtualProcess& process(NodeId id) const { return *by_id_.at(id); }
  void run_jobs();

  Conditions& conditions_;
  Random incarnations_;
  Time now_ = kStart;
  Directory directory_;
  boost::unordered_flat_map<NodeId, VirtualProcess*> by_id_;
  std::vector<std::unique_ptr<VirtualProcess>> processes_;
  VirtualProcess* conductor_ = nullptr;
  std::function<Time()> alone_from_;
  Time window_end_;
  std::vector<Time> due_;
  std::vector<std::size_t> jobs_;
  Duration usual_work_{};  // Of a window, in real time.
  std::uint64_t windows_ = 0;
  std::size_t threads_;
  ThreadPool pool_;
};

}  // namespace heliostat
