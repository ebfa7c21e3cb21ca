// The shape of every role and client: a state machine with no I/O, clock or randomness of its own. The
// live runtime and the simulator drive the same ones.
#pragma once

#include <functional>
#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "base/disk.h"
#include "fabric/cabling.h"
#include "fabric/fabric.h"
#include "fabric/layout.h"
#include "fabric/topology.h"
#include "protocol/held_keyring.h"
#include "protocol/kept.h"
#include "protocol/message.h"

namespace heliostat {

struct Envelope {
  NodeId peer;
  Message message;
};

// What a node wants done. The runtime empties it after each tick.
struct Outbox {
  std::vector<Envelope> messages;
  std::vector<DiskOp> disk;
  std::vector<std::string> notes;        // Rare events that an operator would want in the log.
  std::optional<std::string> memo;       // Replaces Boot::memo, before any of the messages leaves.
  std::optional<LoggedKeyring> keyring;  // From a replica, for its process to accept and spread.
  ClusterVersion cluster_version = 0;    // Likewise: the version that its log has reached.
  // Each replaces its part of Boot::kept. The messages do not wait for that: see Node::kept().
  KeptChanges keep;

  void send(NodeId to, Message message);
  // Call before work that nobody waits for. A live process then starts the disk operations, replaces the
  // memo, and writes the control messages in their order. It calls nothing of the node's.
  void flush() const {
    if (on_flush) on_flush();
  }

  std::function<void()> on_flush;
};

struct Metric {
  enum class Kind { kCounter, kGauge, kHistogram };
  Kind kind = Kind::kCounter;
  std::string_view name;  // Without the "heliostat_" prefix. All the views are of static text.
  std::string_view help;
  double value = 0;
  std::string_view label;  // May be empty.
  std::string label_value;
  // A histogram's upper bounds, each with the count since the one before. Its `value` is the sum.
  std::vector<std::pair<double, std::uint64_t>> buckets;

  static Metric counter(std::string_view name, std::string_view help, std::integral auto count) {
    return {Kind::kCounter, name, help, static_cast<double>(count)};
  }
  static Metric gauge(std::string_view name, std::string_view help, auto level) {
    return {Kind::kGauge, name, help, static_cast<double>(level)};
  }
  [[nodiscard]] Metric with(std::string_view key, std::string_view text) const {
    return {kind, name, help, value, key, std::string(text)};
  }
};

// The runtime hands over the input that is waiting, then calls tick() once; it also calls tick() at the
// start, and when the time that tick() last returned has come. `now` never goes back. One thread at a time.
//
// Messages of one class (see is_bulk()) between two nodes normally arrive once and in order, but a node stays
// safe if they are lost, repeated, reordered or late. Each has passed decode_message() and may_send(), or
// could have.
class Node {
 public:
  virtual ~Node() = default;

  virtual void receive(Time now, NodeId from, Message message, Outbox& out) = 0;
  // A hint that the connection to a peer broke, as when its process dies. A silent failure gives none.
  virtual void disconnected(Time /*now*/, NodeId /*peer*/) {}
  // For clients, before a tick: the process has just been kept from listening for so long, as by a pause or a
  // busy machine.
  virtual void held_up(Time /*now*/, Duration /*span*/) {}
  // A new connection to a peer carries so many bytes in a packet. The simulator has no packets, and never
  // says.
  virtual void sized_packets(NodeId /*peer*/, std::size_t /*bytes*/) {}
  virtual void disk_done(Time /*now*/, const DiskDone& /*done*/) {}
  // These bytes of Outbox::keep are durable. A write that fails is tried again, and may never succeed. Bytes
  // that later ones have replaced may be skipped.
  virtual void kept(Time /*now*/, KeptPart /*part*/, std::string_view /*bytes*/) {}
  // What the process holds of the keyring, whenever that is news.
  virtual void keyring_changed(const HeldKeyring& /*held*/) {}
  // The process is about to be stopped on purpose. It runs on until ready_to_stop(), or for a short while.
  virtual void prepare_to_stop() {}
  // The same for a restart, which can wait longer: traffic through the process first takes other ways.
  virtual void prepare_to_restart() { prepare_to_stop(); }
  [[nodiscard]] virtual bool ready_to_stop() const { return true; }
  // Returns when to tick next. A time not after `now` means as soon as waiting input has been handed over.
  virtual Time tick(Time now, Outbox& out) = 0;

  virtual void measure(Time /*now*/, std::vector<Metric>& /*metrics*/) const {}
  // Set once the node cannot go on, as after a failed disk write. The runtime then stops it.
  [[nodiscard]] virtual std::optional<Error> failure() const { return std::nullopt; }
};

// What all nodes of a cluster agree on. Outlives them.
struct Site {
  Site(Fabric fabric_settings, Layout cluster_layout)
      : fabric(std::move(fabric_settings)), layout(cluster_layout), topology(fabric), cabling(fabric) {}
  Site(const Site&) = delete;
  Site& operator=(const Site&) = delete;

  [[nodiscard]] IdLimits id_limits() const { return {fabric.tors, fabric.switch_count(), layout.hosts}; }
  // The spines that have a process, and the switches of an emulated packet network.
  [[nodiscard]] auto switches() const {
    return id_range<SpineId>(layout.first_switch,
                             layout.emulated() ? fabric.switch_count() : fabric.spine_count());
  }
  // What all the links of a host or a switch carry, each way.
  [[nodiscard]] Rate speed_of(NodeId node) const;
  // How many pairs of the other ToRs have no always-on path while these nodes are down. With real
  // ToRs none: those paths are the operator's, and need none of our processes.
  [[nodiscard]] std::uint64_t unreachable_pairs(std::span<const NodeId> down,
                                                const BrokenLinks& broken = {}) const;
  // Whether some pair of installed ToRs has none then. Absent ones relay nothing.
  [[nodiscard]] bool needs_for_paths(std::span<const NodeId> nodes) const;
  // How many have none with these parts drained too. A drained ToR must still reach the others.
  [[nodiscard]] std::uint64_t pairs_cut_off_by(const DrainSet& drains, const Outages& failures) const;

  const Fabric fabric;
  const Layout layout;
  const Topology topology;
  const Cabling cabling;
  class PairBook* pairs = nullptr;  // Null in a rehearsal that writes no results. It outlives the nodes.
  // Packets a second, each way, that no process should pass. 0 means any. Live, the cluster file sets it.
  std::int64_t packet_budget = fabric.rehearsal.packet_budget;
  // In a rehearsal from a recording. Sorted. While one is drained, it sends and receives nothing.
  std::vector<TorId> dead_tors;
  bool real_tors = !layout.emulated();  // Also beside emulated spines, if the cluster has a ToRs file.
  bool may_have_run_0_5 = true;         // False if a later release made the cluster's credentials.
  bool virtual_time = false;            // For observers. No role may behave differently because of it.
};

// What differs each time a node starts.
struct Boot {
  Time now;
  Incarnation incarnation;              // Also seeds the node's randomness.
  DiskImage disk;                       // Controllers only.
  std::size_t controllers_started = 0;  // By the cluster file, if there is one.
  // Where that file places each controller by now. Without them, there is no spare.
  std::function<std::vector<std::string>()> replica_machines = [] { return std::vector<std::string>(); };
  bool founded = false;  // The cluster's folder is no longer marked as new.
  ClusterId cluster;
  // Controllers only: what the last boot left in its machine's memory. Empty if the machine has restarted.
  std::string memo;
  KeptRecords kept;
  // Reads the machine's present date, which may step. Without it, the node's own clock is the date.
  std::function<Time()> date;
  // Controllers only: called once it knows of a log, to spend the mark of a new cluster.
  std::function<void()> unmark_new;
  bool needs_leave = false;  // The mark alone founds no log, as it is old or cannot be spent.
  // Controllers only: what its share remembers, and a call that tells the share of its log's members.
  MemberChanges member_changes = MemberChanges::kUnknown;
  std::function<void(ReplicaSet)> note_members;
  // Controllers only: checksum_of_fixed() of the fabric file as it is by now. It may lag, and never waits.
  std::function<std::uint32_t()> settings_in_file;
};

}  // namespace heliostat
