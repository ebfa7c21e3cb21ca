// Drives one Node with real sockets, a real disk and the real time.
//
// A client that runs until it has its answer:
//
//   const Cluster cluster = HELIO_TRY(load_cluster(path));
//   MyClient client(*cluster.site);
//   const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
//   HELIO_TRY(runtime->run(client, [&] { return client.finished(); }));
#pragma once

#include <atomic>
#include <functional>
#include <future>
#include <memory>
#include <set>

#include "runtime/cluster/cluster.h"
#include "runtime/data_folder.h"
#include "runtime/kept_store.h"
#include "runtime/keyring_exchange.h"
#include "runtime/log_finder.h"
#include "runtime/memo_file.h"
#include "runtime/net/transport.h"
#include "runtime/system/clock.h"
#include "runtime/system/event_loop.h"
#include "runtime/system/home_cores.h"
#include "runtime/system/longest_turn.h"
#include "runtime/token_file_watch.h"

namespace heliostat {

// Each turn hands the node the control messages that are ready, or else some bulk, ticks it once, and writes:
// control first. Belongs to
// one thread at a time, except for post() and stop().
class Runtime {
 public:
  // The cluster outlives the runtime.
  static Result<std::unique_ptr<Runtime>> create(const Cluster& cluster, NodeId self,
                                                 Connections connections = Connections::kAll);
  // A client, with the weakest credential in the cluster's folder that has the permission.
  static Result<std::unique_ptr<Runtime>> create(const Cluster& cluster,
                                                 Permission needed = Permission::kOperate);

  // Gives the node a disk, and returns what it holds.
  Result<DiskImage> open_disk(const std::filesystem::path& folder);

  // Gives the node a place for Outbox::keep, and returns what it holds.
  KeptRecords open_store(const std::filesystem::path& folder, ClusterId cluster);

  // For a process's second runtime: the first also takes the keyrings and versions that this one hears, and
  // alone keeps them.
  void pass_keyrings_to(Runtime& first) { keyring_keeper_ = &first; }

  // Keeps the node's memo there.
  void keep_memo_in(MemoFile file) { memo_ = std::move(file); }
  // See MemoFile::mark().
  void mark_memo(bool spare);

  // Returns once `done` holds after a tick, stop() is called, or the node fails. May be called again, with
  // the same node or another; the connections stay.
  Result<> run(Node& node, const std::function<bool()>& done = nullptr);

  // For the calling thread, which must be the one that runs the node.
  void keep_to(CoreChoice cores) { cores_ = HomeCores(std::move(cores)); }
  // The same. See EventLoop::moderate().
  void moderate(Duration period) { loop_.moderate(period); }

  // For a driver that has sockets of its own. Their callbacks may ask for a tick in the same turn.
  EventLoop& loop() { return loop_; }
  void tick_soon() { tick_at_ = Time(); }

  // From any thread. The work runs inside run(), where it may use the node, and a tick follows.
  void post(std::function<void()> work);
  // From any thread, and for good.
  void stop();
  // Stops once the node is ready to, or has had a quarter of a second. Only inside run().
  void retire();
  // The same for a restart, before which a node that carries traffic has up to two seconds to shed it.
  void retire_for_restart();
  [[nodiscard]] bool stopped() const { return stopped_; }
  // The handler runs as posted work does.
  void on_signal(int signal, std::function<void()> handler);
  // Makes SIGINT and SIGTERM call stop().
  void stop_on_interrupt();

  // For a client's deadlines: its time inside run(), without most of each hold-up. See Node::held_up().
  [[nodiscard]] Duration time_listened() const { return listened_; }

  // Whether the files that only this node's role reads would let it start again. Called on another thread.
  using FileCheck = std::function<Result<>(const Cluster&)>;
  void check_next_start_by(FileCheck check) { check_files_ = std::move(check); }

  // The node's metrics and the runtime's own. Only inside run().
  std::vector<Metric> measure();
  [[nodiscard]] const KeptKeyring& keyring() const { return keyrings_->keyring(); }
  Transport& transport() { return *transport_; }

 private:
  explicit Runtime(NodeId self) : self_(self) {}
  static Result<std::unique_ptr<Runtime>> create(const Cluster& cluster, NodeId self, Permission needed,
                                                 Connections connections);
  [[nodiscard]] BulkShare bulk_share(Time now) const;
  void deliver(NodeId from, Message message);
  void stay_awake_for(const Message& message);
  Time catch_up();
  void note_hold_up(Time now);
  Result<> tick(Time now);
  void send_control();
  void open_version(const KeptRecord& record);
  void raise_version(ClusterVersion version);
  void spread_keyring();
  void review_token_files();
  void tell_of_next_start(NodeId client);
  void send(Envelope& envelope);

  NodeId self_;
  HomeCores cores_;
  EventLoop loop_;
  std::unique_ptr<Transport> transport_;
  bool may_have_run_0_5_ = true;  // As in Site.
  std::unique_ptr<DataFolder> disk_;
  std::optional<KeptStore> store_;
  std::optional<LogFinder> logs_;
  JointSettings joint_;
  std::vector<std::size_t> sizes_;
  std::filesystem::path folder_;
  FileCheck check_files_;
  std::set<NodeId> asking_of_next_start_;
  std::future<void> reading_fabric_;
  std::filesystem::path credentials_;
  ReplicaSet controllers_here_;
  std::optional<TokenFileWatch> token_files_;
  std::optional<KeyringExchange> keyrings_;
  Runtime* keyring_keeper_ = this;
  std::optional<MemoFile> memo_;
  std::optional<Error> memo_error_;
  std::optional<Error> version_error_;  // This program is too old for its data folder.
  LongestTurn turns_;
  Node* node_ = nullptr;
  Outbox outbox_;
  Time tick_at_;
  Time asked_for_ = kNever;       // By the last tick.
  Time looked_at_ = clock_now();  // For a hold-up.
  bool has_pulse_ = false;        // In the last wait.
  Duration listened_{};
  Time stop_by_ = kNever;
  std::atomic<bool> stopped_ = false;
};

// A nonce from the system's source of randomness.
Incarnation fresh_incarnation();

}  // namespace heliostat
