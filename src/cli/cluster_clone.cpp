#include "cli/cluster_option.h"
#include "control/consensus/clone.h"
#include "control/consensus/recovery.h"
#include "control/controller/cluster/keyring_keeper.h"
#include "control/controller/state/last_request.h"
#include "deploy/clone_places.h"
#include "deploy/new_mark.h"
#include "deploy/node_pool.h"
#include "deploy/placement.h"
#include "deploy/seen_log.h"
#include "deploy/shares.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/tors_file.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/presence.h"
#include "runtime/cluster/credentials.h"
#include "runtime/data_folder.h"
#include "runtime/runtime.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// A lock on the data shows only the replicas that run on this very copy.
Result<> check_stopped(const Cluster& old) {
  const auto found = HELIO_TRY(look_for(old, replicas_of(old)));
  for (const auto& [id, presence] : found) {
    if (presence == Presence::kRunning) {
      return failed("{} is running on {}. Stop the cluster before cloning it", id.name(),
                    old.find(id)->address.host);
    }
  }
  return {};
}

// Old copies of all voters agree with each other, so only the operator may know that later data exists.
void print_last_request(const std::optional<StoredRequest>& last) {
  fmt::print(
      "{}. If the old cluster took a later one, gather its data again.\n",
      last ? fmt::format("Its last request is number {}, `{}` by {}", last->number, last->what, last->by)
           : "Its history has no request");
}

class ClusterClone : public Command {
 public:
  Usage usage() override {
    return {"cluster clone",
            "Make a new cluster, with another number of replicas, from the state of a stopped one",
            {{"FOLDER", &folder_, "The new cluster's folder", true},
             {"--replicas", &replicas_, "How many replicas it has", true, {}, {{1, kMaxReplicas}}},
             cluster_.option(),
             cluster_.token_option(),
             {"--data", &data_,
              "The folder that has each voter's data/controller-N; by default the old cluster's"}},
            {"heliostat cluster clone larger --replicas 3"}};
  }

  Result<> run() override {
    const Cluster old = HELIO_TRY(cluster_.load());
    const auto replicas = static_cast<std::size_t>(replicas_);
    HELIO_TRY(check_stopped(old));
    const ClusterId old_id = HELIO_TRY(cluster_id(old.credentials()));
    auto found = HELIO_TRY(read_disks(old));
    const auto disks = HELIO_TRY(disks_in_use(std::move(found), old_id));
    const Membership members = HELIO_TRY(members_to_clone(disks, old.site->fabric.consensus.replicas));
    DiskImage disk = HELIO_TRY(
        clone_log(disks, old.site->fabric.consensus.replicas, replicas, LogId(fresh_incarnation().value)));
    const Recovered cloned = HELIO_TRY(recover(disk, {}));
    HELIO_TRY(check_has_all_seen(old.folder, {members.log, cloned.log.last()}));
    const Result<std::optional<StoredRequest>> last = last_request_in(*old.site, cloned);
    if (!last) {
      return bad_input("{}: {}. Put the file with which the replicas last ran there",
                       (old.folder / Cluster::kFabricFileName).string(), last.error().message);
    }
    disk[kInheritedLogFile] = "";
    std::error_code ignored;
    if (fs::exists(folder_, ignored) && !fs::is_empty(folder_, ignored))
      return bad_input("{}: is not empty. Name a new folder", folder_);

    Fabric fabric = old.site->fabric;
    fabric.consensus.replicas = replicas;
    const Roster roster = HELIO_TRY(with_replicas(with_voters_first(old, members), replicas));
    // The cluster file comes last, so that a clone which was cut short cannot start without its state.
    HELIO_TRY(make_private_folder(folder_));
    for (const ReplicaId id : ReplicaSet::first(replicas).ids()) HELIO_TRY(write_disk(id, disk));
    for (const std::string_view name : {kDevicesFileName, kTorsFileName}) {
      if (fs::exists(old.folder / name)) fs::copy_file(old.folder / name, fs::path(folder_) / name);
    }
    const Cluster clone = HELIO_TRY(create_cluster(folder_, fabric, roster));
    unmark_new(clone);
    if (fs::exists(shares_folder(old), ignored)) HELIO_TRY(write_shares(clone));
    fmt::print(
        "{} is a new cluster of {} replica{}, with the old one's state and new credentials.\n"
        "Start it as you did the old one, and use it from now on.\n",
        clone.folder.string(), replicas, replicas == 1 ? "" : "s");
    print_last_request(*last);
    for (const NodeId id : first_replicas(std::min(replicas, old.count(Role::kController)))) {
      if (const std::string& host = clone.find(id)->address.host; host != old.find(id)->address.host)
        fmt::print("Note: {} is now on {}.\n", id.name(), host);
    }
    return {};
  }

 private:
  [[nodiscard]] Result<std::map<ReplicaId, DiskImage>> read_disks(const Cluster& old) const {
    std::map<ReplicaId, DiskImage> disks;
    for (const ReplicaId id : id_range<ReplicaId>(0, old.count(Role::kController))) {
      const fs::path path = data_folder_of(data_.empty() ? old.folder : fs::path(data_), node_of(id));
      if (std::error_code ignored; !fs::exists(path, ignored)) continue;
      const auto data = DataFolder::open(path, nullptr);
      if (!data) return failed("{}. Stop the cluster before cloning it", data.error().message);
      disks[id] = HELIO_TRY((*data)->read_image());
    }
    return disks;
  }

  [[nodiscard]] Result<> write_disk(ReplicaId id, const DiskImage& disk) const {
    const fs::path path = data_folder_of(folder_, node_of(id));
    HELIO_TRY(make_private_folder(path));
    for (const auto& [name, bytes] : disk) HELIO_TRY(replace_whole_file(path / name, bytes, kPrivateFile));
    return sync_path(path);
  }

  std::string folder_;
  std::int64_t replicas_ = 0;
  ClusterOption cluster_;
  std::string data_;
};

const RegisterCommand<ClusterClone> kRegisteredClusterClone;

}  // namespace
}  // namespace heliostat
