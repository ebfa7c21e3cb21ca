#include "cli/cluster_option.h"
#include "control/consensus/clone.h"
#include "control/consensus/recovery.h"
#include "control/controller/cluster/keyring_keeper.h"
#include "deploy/node_pool.h"
#include "runtime/cluster/credentials.h"
#include "runtime/data_folder.h"
#include "runtime/kept_store.h"

namespace heliostat {
namespace {

Result<> leave_credentials_behind(const std::filesystem::path& data) {
  HELIO_TRY(set_keyring_aside(data));
  HELIO_TRY(replace_whole_file(data / kInheritedLogFile, "", kPrivateFile));
  return sync_path(data);
}

class ReplicaAdopt final : public Command {
 public:
  Usage usage() override {
    return {"replica adopt",
            "Declare that a stopped replica's data folder, which it refuses to open, is this cluster's",
            {{"ID", &id_, "The controller's number in the cluster file", true, {}, {{0, kMaxReplicas - 1}}},
             cluster_.option(),
             {"--data", &data_, "The machine's `cluster serve --data`, if it has one"}},
            {"heliostat replica adopt 0"}};
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::filesystem::path path = data_folder_of(
        data_.empty() ? cluster.folder : std::filesystem::path(data_), node_of(ReplicaId(id_)));
    if (std::error_code ignored; !exists(path, ignored) || is_empty(path, ignored))
      return bad_input("{}: holds no data. Run this on the replica's machine, with its --data",
                       path.string());
    const auto folder = DataFolder::open(path, nullptr);
    if (!folder) return failed("{}. Stop the replica first", folder.error().message);
    const DiskImage disk = HELIO_TRY((*folder)->read_image());
    const ClusterId id = HELIO_TRY(cluster_id(cluster.credentials()));
    const DiskImage files = HELIO_TRY(adopt_log(disk, cluster.site->fabric.consensus.replicas, id));
    const std::set<ClusterId> earlier = HELIO_TRY(recover(disk, {})).clusters;
    if (earlier.size() > earlier.count(id)) HELIO_TRY(leave_credentials_behind(path));
    for (const auto& [name, bytes] : files) HELIO_TRY(replace_whole_file(path / name, bytes, kPrivateFile));
    HELIO_TRY(sync_path(path));
    fmt::print("{} now belongs to this cluster. Start the replica.\n", path.string());
    return {};
  }

 private:
  std::int64_t id_ = 0;
  ClusterOption cluster_;
  std::string data_;
};

const RegisterCommand<ReplicaAdopt> kRegisteredReplicaAdopt;

}  // namespace
}  // namespace heliostat
