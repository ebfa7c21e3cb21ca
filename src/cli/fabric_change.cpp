#include "cli/fabric_change.h"

#include <fcntl.h>
#include <sys/file.h>

#include <cerrno>
#include <thread>

#include "cli/refuse_pipe.h"
#include "control/operator/views.h"
#include "deploy/equipment_checks.h"
#include "deploy/growth_places.h"
#include "deploy/machine_loss.h"
#include "deploy/readiness.h"
#include "deploy/shares.h"
#include "deploy/supervisor.h"
#include "runtime/clients/fabric_request.h"
#include "runtime/cluster/equipment_files.h"
#include "runtime/system/clock.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

constexpr double kSecondsToGrow = 120;

template <class T>
Result<T> with_nothing_applied(Result<T> result) {
  if (!result) result.error().message.insert(0, "nothing was applied: ");
  return result;
}

Result<> with_how_to_go_on(Result<> result) {
  if (result) return {};
  return failed(
      "{}. The file's planner settings are in force, and the log is ready for the growth. To go on, repeat "
      "the "
      "command",
      result.error().message);
}

std::optional<ControllerStatus> status_of_best_replica(const Cluster& cluster) {
  const std::vector<NodeId> replicas = replicas_of(cluster);
  Survey survey = status_survey(replicas);
  const ControllerStatus* best =
      conduct(cluster, survey) ? best_status(*cluster.site, replicas, survey) : nullptr;
  return best != nullptr ? std::optional(*best) : std::nullopt;
}

bool runs_with_its_files(const Cluster& cluster) {
  const std::optional<ControllerStatus> status = status_of_best_replica(cluster);
  return status && std::ranges::all_of(settings_unlike(list_settings(cluster.site->fabric), status->settings),
                                       changes_live, &Setting::name);
}

// The leader checks this too, but it may be of the earlier release, and it is not told of new fibres.
Result<> check_upgrade_is_over(const Cluster& cluster) {
  if (oldest_version() == newest_version()) return {};
  const std::optional<ControllerStatus> status = status_of_best_replica(cluster);
  if (!status || status->log_version >= newest_version()) return {};
  return bad_input("a cluster cannot grow during an upgrade. Run `heliostat cluster finalize` first");
}

bool has_shares(const Cluster& cluster) {
  std::error_code ignored;
  return !on_one_machine(cluster) || exists(shares_folder(cluster), ignored);
}

Result<> update_shares(const Cluster& cluster) {
  if (has_shares(cluster)) HELIO_TRY(write_shares(cluster));
  return {};
}

}  // namespace

// A supervisor starts the new processes once it has read the cluster file again.
Result<> FabricChange::restart_here(const Cluster& before, const Cluster& grown) const {
  const auto patience = std::chrono::ceil<std::chrono::seconds>(
      std::chrono::duration<double>(timeout_s_.value_or(kSecondsToGrow)));
  if (roster_text(before) != roster_text(grown))
    HELIO_TRY(with_how_to_go_on(reload_supervisor(grown.folder)));
  fmt::print(
      stderr,
      "Restarting all processes, and waiting up to {} s. `heliostat status` shows what is not ready.\n",
      patience.count());
  if (const Result<> ready = restart_into(before, grown, patience); !ready) {
    return failed(
        "the folder has grown, but the cluster is {}. `heliostat status` says why. Mend that, and repeat the "
        "command",
        ready.error().message);
  }
  unmark_growth(grown.folder);
  return {};
}

Usage FabricChange::changing_fabric(Usage usage) {
  return changing(
      std::move(usage), &timeout_s_,
      fmt::format("Seconds to wait at each step; without it, {} for the log and {} for a growth's restart",
                  call_.timeout_s, kSecondsToGrow));
}

std::vector<Option> FabricChange::file_options() {
  return {{"FILE", &path_, "A whole fabric file; without `tors`, their number stays", true},
          {"--devices-file", &devices_path_, "For a growth: the devices.toml of the larger fabric"},
          {"--tors-file", &tors_path_, "For a growth: the tors.toml of the larger fabric"}};
}

bool FabricChange::is_supervised_here(const Cluster& cluster) {
  return find_supervisor(cluster.folder).value_or(0) > 0 && on_one_machine(cluster);
}

Result<> FabricChange::refuse_new_equipment(const Cluster& cluster) const {
  for (const auto& [name, given] :
       {std::pair(kDevicesFileName, devices_path_), std::pair(kTorsFileName, tors_path_)}) {
    if (given.empty() ||
        HELIO_TRY(read_whole_file(given)) == read_whole_file(cluster.folder / name).value_or(""))
      continue;
    return bad_input(
        "nothing was applied: this command takes {} only with a growth that it carries out. To change {} "
        "alone, "
        "edit it and run `heliostat cluster restart`",
        given, name);
  }
  return {};
}

Result<std::vector<std::string>> FabricChange::listed_machines() const {
  return hosts_path_.empty() ? std::vector<std::string>() : load_machines(hosts_path_);
}

Result<> FabricChange::run() {
  call_.timeout_s = timeout_s_.value_or(call_.timeout_s);
  const std::filesystem::path folder = HELIO_TRY(find_cluster_folder(cluster_.path));
  const Descriptor turn = HELIO_TRY(wait_for_turn(folder));
  HELIO_TRY(finish_writing_growth(folder));
  const Cluster cluster = HELIO_TRY(cluster_.load());
  const NextFabric file = HELIO_TRY(load_next_fabric(path_, cluster.site->fabric));
  if (const std::optional<Cluster> before = before_growth(cluster)) {
    if (HELIO_TRY(resume_growth(*before, cluster, file))) return {};
  }
  unmark_growth(folder);
  return change_to(cluster, file);
}

// The commit, the saving of the files and the restart are one step for other commands in this folder. Where
// it cannot be locked, the log still accepts whichever size the file ends with.
Result<Descriptor> FabricChange::wait_for_turn(const std::filesystem::path& folder) const {
  Descriptor lock = open_file(folder, O_RDONLY | O_DIRECTORY).value_or(Descriptor());
  const auto give_up = clock_now() + std::chrono::duration<double>(call_.timeout_s);
  while (flock(lock.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    if (clock_now() >= give_up) {
      return failed("nothing was applied: another `fabric apply` or `cluster grow` is still running in {}",
                    folder.string());
    }
    std::this_thread::sleep_for(10ms);
  }
  return lock;
}

Result<bool> FabricChange::resume_growth(const Cluster& before, const Cluster& cluster,
                                         const NextFabric& file) {
  const bool here = is_supervised_here(cluster);
  const bool is_repeat = to_toml(file.fabric) == to_toml(cluster.site->fabric);
  if (!(here && is_repeat) && runs_with_its_files(cluster)) return false;
  if (!is_repeat || cancel_growth_) {
    return bad_input(
        "nothing was applied: {0} has grown, but the cluster has not been seen to run with its files. {1}. "
        "To "
        "call the growth off before any process has restarted, move each NAME.before in that folder back to "
        "NAME",
        cluster.folder.string(),
        here ? "First apply the fabric.toml that is there" : "First restart every machine with them");
  }
  const std::vector<std::string> machines = HELIO_TRY(listed_machines());
  for (const std::string& machine : machines) {
    if (!cluster.working_nodes(machine).empty()) continue;
    return bad_input(
        "nothing was applied: the last try has placed the new processes, and none on {}. To move one, edit "
        "cluster.toml and run `heliostat cluster split`",
        machine);
  }
  // A mistake in these may be why the last try failed.
  const FileTexts equipment = HELIO_TRY(with_nothing_applied(checked_equipment(before, cluster, cluster)));
  for (const auto& [name, text] : equipment)
    HELIO_TRY(with_how_to_go_on(save_whole_file(cluster.folder / name, text, kPublicFile)));
  HELIO_TRY(with_how_to_go_on(update_shares(cluster)));
  // A forced resume since the last try may have lost the growth.
  const OperatorReply reply =
      runs_with_its_files(before) ? HELIO_TRY(make_log_ready(before, file)) : OperatorReply();
  if (here && reply.outcome == Outcome::kDone) HELIO_TRY(restart_here(before, cluster));
  HELIO_TRY(present_growth(reply, cluster));
  return true;
}

Result<FileTexts> FabricChange::checked_equipment(const Cluster& before, const Cluster& in_folder,
                                                  const Cluster& grown) const {
  if (std::error_code ignored; !tors_path_.empty() && !exists(grown.folder / kTorsFileName, ignored))
    return bad_input("--tors-file: the cluster has no tors.toml, and a growth cannot make its ToRs real");
  FileTexts texts;
  std::map<std::string_view, std::filesystem::path> paths;
  for (const auto& [name, given] :
       {std::pair(kDevicesFileName, devices_path_), std::pair(kTorsFileName, tors_path_)}) {
    paths[name] = given.empty() ? grown.folder / name : std::filesystem::path(given);
    if (given.empty()) continue;
    HELIO_TRY(refuse_pipe(given));
    texts[name] = HELIO_TRY(read_whole_file(given));
  }
  const Result<> fit = check_equipment_files(grown, paths[kDevicesFileName], paths[kTorsFileName]);
  if (!fit) {
    return bad_input("{}. --devices-file and --tors-file name those files for the larger fabric",
                     fit.error().message);
  }
  HELIO_TRY(check_devices_kept(before.site->fabric, in_folder, grown, paths[kDevicesFileName]));
  HELIO_TRY(check_tors_kept(before.site->fabric, in_folder, grown, paths[kTorsFileName]));
  return texts;
}

Result<OperatorReply> FabricChange::make_log_ready(const Cluster& cluster, const NextFabric& file) const {
  const ApplyFabric request = HELIO_TRY(fabric_request(cluster, file, /*grows=*/true));
  return call_controller(cluster, request, call_);
}

Result<> FabricChange::grow(const Cluster& cluster, const NextFabric& file) {
  const std::vector<std::string> machines = HELIO_TRY(listed_machines());
  HELIO_TRY(with_nothing_applied(check_upgrade_is_over(cluster)));
  const LocalPlacement placed = HELIO_TRY(with_nothing_applied(place_growth(cluster, file.fabric, machines)));
  const Cluster grown = with_files(cluster, file.fabric, placed.roster);
  const FileTexts equipment = HELIO_TRY(with_nothing_applied(checked_equipment(cluster, cluster, grown)));
  if (has_shares(grown) || !is_supervised_here(grown))
    HELIO_TRY(with_nothing_applied(require_keys(cluster, all_nodes_of(cluster))));

  const OperatorReply reply = HELIO_TRY(make_log_ready(cluster, file));
  if (reply.outcome != Outcome::kDone) return present(reply, "");
  const bool here = is_supervised_here(grown);
  if (here) HELIO_TRY(with_how_to_go_on(check_all_answer(cluster)));
  HELIO_TRY(with_how_to_go_on(write_growth(cluster, grown, equipment)));
  HELIO_TRY(with_how_to_go_on(update_shares(grown)));
  if (here) HELIO_TRY(restart_here(cluster, grown));
  return present_growth(reply, grown);
}

Result<> FabricChange::present_growth(OperatorReply reply, const Cluster& grown) const {
  if (reply.outcome != Outcome::kDone) return present(reply, "");
  const Fabric& fabric = grown.site->fabric;
  const std::string size =
      fmt::format("{} ToRs and {} demand-aware spines", fabric.tors, fabric.demand_aware.spines);
  reply.text.clear();
  if (is_supervised_here(grown))
    return present(reply, fmt::format("The cluster has restarted with {}.", size));
  reply.text = has_shares(grown)
                   ? fmt::format(
                         "copy {}/NAME to the machine NAME, for every machine. Then stop the whole "
                         "cluster, and start it again",
                         shares_folder(grown).string())
                   : "stop the whole cluster, and start it again";
  return present(reply, fmt::format("The log and the cluster's folder are ready for {}.", size));
}

}  // namespace heliostat
