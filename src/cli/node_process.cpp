#include "cli/node_process.h"

#include <unistd.h>

#include <csignal>
#include <thread>

#include "cli/allocator.h"
#include "cli/live_tor.h"
#include "cli/threaded_host.h"
#include "cli/threaded_link_solver.h"
#include "control/consensus/memo.h"
#include "control/controller/controller.h"
#include "deploy/core_plan.h"
#include "deploy/former_voter.h"
#include "deploy/new_mark.h"
#include "deploy/voter_record.h"
#include "drivers/gnmi/grpc_drivers.h"
#include "drivers/tors_file.h"
#include "emulation/roles/make_node.h"
#include "emulation/switch/bare_switch.h"
#include "emulation/switch/switch_node.h"
#include "runtime/cluster/credentials.h"
#include "runtime/net/link_rules.h"
#include "runtime/runtime.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"
#include "runtime/threaded_forecasts.h"
#include "runtime/threaded_planner.h"

namespace heliostat {
namespace {

// The transport does a gateway's work. This only tells observers whether it has reached every switch.
class GatewayNode : public Node {
 public:
  GatewayNode(const Cluster& cluster, NodeId id, Transport& transport, Incarnation incarnation)
      : switches_(standing_peers(cluster, id)), transport_(transport), incarnation_(incarnation) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    if (!std::holds_alternative<RecordRequest>(message)) return;
    Record record{.incarnation = incarnation_, .as_of = now};
    const std::vector<NodeId> connected = transport_.connected_peers();
    for (const NodeId id : switches_) {
      if (std::ranges::count(connected, id) == 0) record.unconnected.emplace_back(id.index);
    }
    record.ready = record.unconnected.empty();
    out.send(from, std::move(record));
  }
  Time tick(Time /*now*/, Outbox& /*out*/) override { return kNever; }

 private:
  std::vector<NodeId> switches_;
  Transport& transport_;
  Incarnation incarnation_;
};

Urgency urgency_of(const Fabric& fabric, NodeId id) {
  const bool bulk = id.role == Role::kSwitch && fabric.kind_of(SpineId(id.index)) != SpineKind::kDemandAware;
  return bulk ? Urgency::kBulk : Urgency::kControl;
}

// The authority names the cluster, wherever its folder is copied or restored to.
Result<MemoFile> open_memo_file(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder) {
  const std::string identity = HELIO_TRY(first_authority_text(cluster.credentials())) + id.name();
  return MemoFile::open(MemoFile::usual_folder(), identity, data_folder, cluster.find(id)->spare);
}

// They are kept in a memo, which no copy of a data folder brings back, and serve only one boot. Without a
// memo, every boot waits for the Sets of the last.
std::shared_ptr<CleanStops> take_clean_stops(const Cluster& cluster, NodeId id,
                                             const std::filesystem::path& data_folder, std::size_t ports) {
  const auto memo = std::make_shared<Result<MemoFile>>(open_memo_file(cluster, id, data_folder));
  const bool emptied = *memo && (*memo)->write("");
  // A predecessor that is only paused could still change the marks.
  const std::shared_ptr<std::uint8_t> marks =
      emptied && (*memo)->was_abandoned() ? (*memo)->map_extra(ports).value_or(nullptr) : nullptr;
  return std::make_shared<CleanStops>(
      emptied ? (*memo)->found() : "",
      [memo, marks](const std::string& stops) {
        if (*memo) std::ignore = (*memo)->write(stops);
      },
      std::span(marks.get(), marks ? ports : 0));
}

// A device that the devices file does not list has emulated optics.
Result<std::unique_ptr<Node>> make_live_switch(const Cluster& cluster, SpineId spine, const Boot& boot,
                                               const std::filesystem::path& data_folder, Runtime& runtime) {
  const Site& site = *cluster.site;
  const std::filesystem::path file = cluster.folder / kDevicesFileName;
  auto listed = HELIO_TRY(load_devices(file, site.fabric, site.cabling));
  std::size_t ports = 0;
  for (const DeviceId id : site.cabling.devices(spine))
    ports += listed.contains(id) ? listed.at(id).cabling.size() : 0;
  std::shared_ptr<CleanStops> stops;
  GrpcDrivers real(runtime, std::ssize(site.cabling.devices(spine)));
  std::vector<std::unique_ptr<SwitchDriver>> drivers;
  for (const DeviceId id : site.cabling.devices(spine)) {
    std::unique_ptr<SwitchDriver>& driver = drivers.emplace_back();
    const auto device = listed.find(id);
    if (device == listed.end() && !cluster.emulates_equipment())
      return std::unexpected(unlisted_device(file, site.cabling, id));
    if (device == listed.end()) continue;
    ConnectToDevice connect = HELIO_TRY(real.connect(device->second));
    if (!stops) stops = take_clean_stops(cluster, node_of(spine), data_folder, ports);
    driver = real.make(std::move(device->second), site.fabric, std::move(connect), stops);
  }
  if (cluster.control_only) return make_bare_switch(site, spine, boot, std::move(drivers));
  return make_driven_switch(site, spine, boot, std::move(drivers),
                            solve_links_on_own_thread(site, [&] { runtime.post([] {}); }));
}

Result<std::unique_ptr<Node>> make_live_node(const Cluster& cluster, NodeId id, const Boot& boot,
                                             const std::filesystem::path& data_folder,
                                             const CoreChoice& planner_cores, Runtime& runtime) {
  const Site& site = *cluster.site;
  if (id.role == Role::kSwitch && site.fabric.kind_of(SpineId(id.index)) == SpineKind::kDemandAware)
    return make_live_switch(cluster, SpineId(id.index), boot, data_folder, runtime);
  if (id.role == Role::kTor) return make_live_tor(cluster, HostId(id.index), boot);
  if (id.role == Role::kGateway)
    return std::make_unique<GatewayNode>(cluster, id, runtime.transport(), boot.incarnation);
  const auto wake = [&runtime] { runtime.post([] {}); };
  if (id.role == Role::kSwitch)
    return make_switch(site, SpineId(id.index), boot, solve_links_on_own_thread(site, wake));
  if (id.role != Role::kController) return make_node(site, id, boot);
  return make_controller(site, ReplicaId(id.index), boot,
                         planners_on_own_threads(site.fabric, wake, planner_cores),
                         forecast_on_own_thread(site.fabric, wake));
}

Result<std::string> open_memo(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder,
                              Runtime& runtime) {
  MemoFile file = HELIO_TRY(open_memo_file(cluster, id, data_folder));
  std::string found = file.found();
  runtime.keep_memo_in(std::move(file));
  return found;
}

Result<> open_log(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder,
                  Runtime& runtime, Boot& boot) {
  boot.disk = HELIO_TRY(runtime.open_disk(data_folder));
  const Result<std::string> memo = open_memo(cluster, id, data_folder, runtime);
  if (!memo)
    log_line(id.name(), "keeps no memo, so a restart counts as a power cut: " + memo.error().message);
  boot.memo = memo.value_or("");
  // The machine remembers a log that the disk has lost, so a mark of a new cluster is from a saved share.
  const bool is_empty = std::ranges::all_of(boot.disk, [](const auto& file) { return file.second.empty(); });
  if (is_empty && Memo::read(boot.memo).stored.value_or(DiskMark()).last.index > 0) unmark_new(cluster);
  return {};
}

Result<> check_driver_files(NodeId id, const Cluster& cluster) {
  const Site& site = *cluster.site;
  if (id.role == Role::kTor) HELIO_TRY(load_tors(cluster.folder / kTorsFileName, site));
  if (id.role != Role::kSwitch || site.fabric.kind_of(SpineId(id.index)) != SpineKind::kDemandAware)
    return {};
  const auto listed = HELIO_TRY(load_devices(cluster.folder / kDevicesFileName, site.fabric, site.cabling));
  for (const DeviceId device : site.cabling.devices(SpineId(id.index))) {
    if (listed.contains(device)) {
      HELIO_TRY(check_device_credentials(listed.at(device)));
    } else if (!cluster.emulates_equipment()) {
      return std::unexpected(unlisted_device(cluster.folder / kDevicesFileName, site.cabling, device));
    }
  }
  return {};
}

void obey_operators(NodeId id, Runtime& runtime, const std::function<void(bool)>& set_isolated) {
  runtime.check_next_start_by(std::bind_front(check_driver_files, id));
  runtime.on_signal(isolate_signal(), [set_isolated] { set_isolated(true); });
  runtime.on_signal(heal_signal(), [set_isolated] { set_isolated(false); });
  runtime.transport().handlers.restart = [id, &runtime] {
    log_line(id.name(), "restarting, as an operator asked");
    runtime.retire_for_restart();
  };
}

FormerVoterWatch::Calls follow_files(NodeId id, Runtime& runtime) {
  const auto restart = [id, &runtime] {
    log_line(id.name(), "restarting, as it is no member and the fabric file has changed");
    runtime.post([&runtime] { runtime.retire_for_restart(); });
  };
  const auto marked = [&runtime](bool spare) {
    runtime.post([&runtime, spare] { runtime.mark_memo(spare); });
  };
  return {restart, marked};
}

Result<> run_threaded_host(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder,
                           const CoreShare& cores, const std::vector<int>& all_cores,
                           const NodeDriver& drive) {
  const std::unique_ptr<Runtime> runtime =
      HELIO_TRY(Runtime::create(cluster, id, Connections::kWithoutControl));
  std::unique_ptr<ThreadedHost> node;
  obey_operators(id, *runtime, [&](bool isolated) {
    runtime->transport().set_isolated(isolated);
    node->set_isolated(isolated);
  });
  Boot boot{.incarnation = fresh_incarnation(), .cluster = HELIO_TRY(cluster_id(cluster.credentials()))};
  boot.kept = runtime->open_store(data_folder, boot.cluster);
  boot.now = clock_now();
  node = HELIO_TRY(
      make_threaded_host(cluster, HostId(id.index), boot, data_folder, *runtime, {cores.loop, all_cores}));
  set_urgency(Urgency::kBulk);
  runtime->post([&] { runtime->keep_to({cores.bulk, all_cores}); });
  runtime->moderate(bulk_wakeup_period(cluster));
  HELIO_TRY(drive(cluster, id, *runtime, *node));
  flush_log();
  return {};
}

}  // namespace

Result<> run_node(const Cluster& cluster, NodeId id, const std::filesystem::path& data_folder,
                  const NodeDriver& drive) {
  warm_heap(working_bytes(*cluster.site, id));
  const std::vector<int> all_cores = allowed_cores();
  const CoreShare cores = cores_for(cluster, id, all_cores);
  if (id.role == Role::kTor && wants_agent_thread(cluster, HostId(id.index), all_cores.size()))
    return run_threaded_host(cluster, id, data_folder, cores, all_cores, drive);
  const CoreChoice planner_cores{cores.planner, all_cores};
  keep_to_cores(cores.helpers);
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, id));
  set_urgency(urgency_of(cluster.site->fabric, id));
  obey_operators(id, *runtime, [&](bool isolated) { runtime->transport().set_isolated(isolated); });

  Boot boot{.incarnation = fresh_incarnation(), .controllers_started = cluster.started_controllers().size()};
  boot.date = date_now;
  bool terminated = false;
  std::jthread unmarking;
  std::optional<VoterRecord> voters;
  std::optional<FormerVoterWatch> former;
  boot.cluster = HELIO_TRY(cluster_id(cluster.credentials()));
  if (id.role == Role::kController) {
    HELIO_TRY(open_log(cluster, id, data_folder, *runtime, boot));
    boot.replica_machines = [&cluster] { return cluster.present_replica_machines(); };
    boot.founded = !is_marked_new(cluster);
    boot.needs_leave = needs_leave_to_found(cluster);
    boot.unmark_new = [&, marked = !boot.founded, own = boot.cluster] {
      unmarking = std::jthread([&cluster, marked, own](const std::stop_token& stop) {
        if (marked) unmark_new(cluster);
        keep_founding_recorded(cluster.folder, own, stop);
      });
    };
    boot.member_changes = voters.emplace(cluster, boot.cluster).read();
    former.emplace(cluster, ReplicaId(id.index), follow_files(id, *runtime));
    boot.settings_in_file = [&former] { return former->settings_in_file(); };
    boot.note_members = [&](ReplicaSet members) {
      voters->note(members);
      former->note(members);
    };
  }
  boot.kept = runtime->open_store(data_folder, boot.cluster);
  if (id.role == Role::kController || id.role == Role::kSwitch) {
    runtime->on_signal(SIGTERM, [&] {
      terminated = true;
      runtime->retire();
    });
  }
  keep_to_cores(cores.bulk);  // For the threads that start from here on.
  boot.now = clock_now();
  std::unique_ptr<Node> node =
      HELIO_TRY(make_live_node(cluster, id, boot, data_folder, planner_cores, *runtime));
  runtime->post([&] { runtime->keep_to({cores.loop, all_cores}); });  // Once the other threads have started.
  runtime->moderate(wakeup_period(cluster, id));
  HELIO_TRY(drive(cluster, id, *runtime, *node));
  flush_log();
  if (id.role == Role::kSwitch) node.reset();  // Its driver leaves the device in good order.
  // A supervisor takes a clean exit as a request to be started again.
  if (terminated && std::signal(SIGTERM, SIG_DFL) != SIG_ERR) kill(getpid(), SIGTERM);
  return {};
}

}  // namespace heliostat
