#include "experiment/runner/local_run.h"

#include <fcntl.h>
#include <sys/wait.h>

#include <csignal>

#include "deploy/local_devices.h"
#include "deploy/node_pool.h"
#include "deploy/placement.h"
#include "experiment/results/result_files.h"
#include "experiment/runner/live_backend.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// The folder of a cluster that lasts for one run. A marker tells it from a folder of the user's.
class ScratchFolder {
 public:
  static Result<std::unique_ptr<ScratchFolder>> create(const fs::path& results) {
    const fs::path path = results / "cluster";
    const fs::path marker = path / "made-by-run";
    if (fs::exists(path) && !fs::exists(marker))
      return bad_input("{}: is in the way of the run's own cluster; choose another --out", path.string());
    fs::remove_all(path);
    HELIO_TRY(make_private_folder(path));
    HELIO_TRY(open_file(marker, O_WRONLY | O_CREAT));
    return std::make_unique<ScratchFolder>(path);
  }

  explicit ScratchFolder(fs::path path) : path_(std::move(path)) {}
  ~ScratchFolder() {
    std::error_code ignored;
    fs::remove_all(path_, ignored);
  }
  [[nodiscard]] const fs::path& path() const { return path_; }

 private:
  fs::path path_;
};

// A running replica may rename or remove a file meanwhile, and then the copy starts over.
Result<> copy_folder(const fs::path& from, const fs::path& to) {
  constexpr int kTries = 5;
  std::error_code error;
  for (int i = 0; i < kTries; ++i) {
    fs::remove_all(to, error);
    fs::copy(from, to, fs::copy_options::recursive, error);
    if (!error) return {};
  }
  return failed("cannot copy {}: {}", from.string(), error.message());
}

bool crashed(int wait_status) {
  if (WIFEXITED(wait_status)) return WEXITSTATUS(wait_status) != 0;
  constexpr std::array kFromOutside{SIGKILL, SIGTERM, SIGINT, SIGHUP, SIGQUIT};
  return std::ranges::count(kFromOutside, WTERMSIG(wait_status)) == 0;
}

// A backend that owns its cluster's processes.
class LocalBackend : public LiveBackend {
 public:
  LocalBackend(const Cluster& cluster, const Experiment& experiment, bool gnmi)
      : LiveBackend(cluster, experiment, hosts_among(cluster.working_nodes())), gnmi_(gnmi) {}

  [[nodiscard]] const Result<>& crashes() const { return crashes_; }

 private:
  [[nodiscard]] fs::path log_path() const { return experiment().result(kLogFile); }
  [[nodiscard]] fs::path old_disk(NodeId id) const { return cluster().folder / ("old-" + file_stem(id)); }

  Result<> set_up(Runtime& runtime) override {
    if (experiment().folder) HELIO_TRY(experiment().folder->make_room_for_log());
    log_ = HELIO_TRY(open_file(log_path(), O_WRONLY | O_CREAT | O_TRUNC | O_APPEND, kPublicFile));
    if (gnmi_) devices_ = HELIO_TRY(LocalDevices::start(cluster(), log_.get()));
    pool_.emplace(cluster(), cluster().folder, log_.get());
    runtime.on_signal(SIGCHLD, [this] { report_exits(); });
    for (const NodeId id : cluster().working_nodes()) HELIO_TRY(pool_->start(id));
    return {};
  }

  void tear_down(Json& extras) override {
    if (pool_) report_exits();
    pool_.reset();
    devices_.reset();
    extras["unbidden_exits"] = exits_;
  }

  void report_exits() {
    for (const NodePool::Exit& exit : pool_->reap()) {
      const Result<> failure = failed("{}; see {}", exit.text(), log_path().string());
      if (!begun_) return require(failure);
      fmt::print(stderr, "heliostat: {}\n", exit.text());
      exits_.push_back(exit.text());
      if (crashes_ && crashed(exit.wait_status)) crashes_ = failure;
      if (exit.wait_status == 0) require(start(exit.node));  // An operator asked for a restart.
    }
  }

  void begin_trace(Time start) override {
    begun_ = true;
    LiveBackend::begin_trace(start);
    require(pool_->publish(experiment().out));
    for (const NodeId id : cluster().working_nodes()) {
      const auto may_need_it = [&](const Fault& fault) {
        return fault.action == FaultAction::kRestartOld &&
               (fault.target ? fault.target == id : id.role == Role::kController);
      };
      if (std::ranges::any_of(experiment().faults, may_need_it) && exists(pool_->data_folder(id)))
        require(copy_folder(pool_->data_folder(id), old_disk(id)));
    }
  }

  void inject(FaultAction action, NodeId target) override {
    using enum FaultAction;
    switch (action) {
      case kKill:
        return pool_->kill(target);
      case kStop:
        return pool_->kill(target, SIGTERM);
      case kPause:
      case kResume:
        return pool_->signal(target, action == kPause ? SIGSTOP : SIGCONT);
      case kIsolate:
      case kHeal:
        return pool_->set_isolated(target, action == kIsolate);
      case kRestart:
      case kRestartEmpty:
      case kRestartOld:
        return require(restart(target, action));
      case kDrain:
      case kUndrain:
      case kReserve:
      case kRelease:
      case kLosePackets:
        return;  // The runner asks the leader, or tells the switch.
    }
  }

  bool inject_at_device(FaultAction action, DeviceId device) override {
    using enum FaultAction;
    if (!devices_) return false;
    if (action == kKill || action == kStop || action == kRestartEmpty) devices_->power_off(device);
    if (action == kRestart || action == kRestartEmpty || action == kRestartOld)
      require(devices_->power_on(device));
    if (action == kPause || action == kIsolate) devices_->set_frozen(device, true);
    if (action == kResume || action == kHeal) devices_->set_frozen(device, false);
    return true;
  }

  Result<> restart(NodeId id, FaultAction action) {
    pool_->stop(id);
    if (action == FaultAction::kRestartEmpty) fs::remove_all(pool_->data_folder(id));
    if (action == FaultAction::kRestartOld && exists(old_disk(id)))
      HELIO_TRY(copy_folder(old_disk(id), pool_->data_folder(id)));
    return start(id);
  }

  Result<> start(NodeId id) {
    HELIO_TRY(pool_->start(id));
    return pool_->publish(experiment().out);
  }

  bool gnmi_;
  Descriptor log_;
  std::optional<LocalDevices> devices_;
  std::optional<NodePool> pool_;
  bool begun_ = false;
  std::vector<std::string> exits_;
  Result<> crashes_;
};

Result<> check_can_inject(const Fault& fault, const Experiment& experiment, const LocalRunOptions& options) {
  if (fault.port && options.gnmi)
    return bad_input("a fault of a port needs optics that the switch emulates, so it cannot go with --gnmi");
  if (!experiment.control_only) return {};
  if (fault.port) return bad_input("a fault of a port cannot go with --control-only");
  if (fault.device && !options.gnmi)
    return bad_input("with --control-only, a fault of a device needs --gnmi");
  if (fault.target && fault.target->role == Role::kSwitch &&
      experiment.fabric.kind_of(SpineId(fault.target->index)) != SpineKind::kDemandAware) {
    return bad_input("a fault names {}, but with --control-only just the demand-aware spines have processes",
                     fault.target->name());
  }
  return {};
}

}  // namespace

Result<LocalRun> run_locally(const Experiment& experiment, const LocalRunOptions& options,
                             const std::function<void(const Cluster&)>& on_created) {
  for (const Fault& fault : experiment.faults) HELIO_TRY(check_can_inject(fault, experiment, options));
  const auto folder = HELIO_TRY(ScratchFolder::create(experiment.out));
  LocalPlacement placed =
      HELIO_TRY(place_locally(experiment.fabric, experiment.layout, experiment.control_only));
  placed.roster.local_sockets = options.local_sockets;
  const Cluster cluster = HELIO_TRY(create_cluster(folder->path(), experiment.fabric, placed.roster));
  on_created(cluster);
  LocalBackend backend(cluster, experiment, options.gnmi);
  Json summary = HELIO_TRY(backend.perform());
  return LocalRun{std::move(summary), backend.crashes()};
}

}  // namespace heliostat
