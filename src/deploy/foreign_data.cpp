#include "deploy/foreign_data.h"

#include "control/consensus/recovery.h"
#include "deploy/spare_questions.h"
#include "runtime/clients/operator_client.h"
#include "runtime/cluster/credentials.h"
#include "runtime/data_folder.h"
#include "runtime/runtime.h"
#include "runtime/system/log.h"

namespace heliostat {

Result<> set_foreign_data_aside(const Cluster& cluster, const std::filesystem::path& data_folder) {
  if (std::error_code ignored; !exists(data_folder, ignored)) return {};
  const ClusterId own = HELIO_TRY(cluster_id(cluster.credentials()));
  const std::unique_ptr<DataFolder> locked = HELIO_TRY(DataFolder::open(data_folder, nullptr));
  const DiskImage disk = HELIO_TRY(locked->read_image());
  std::set<ClusterId> others = HELIO_TRY(recover(disk, {})).clusters;
  others.erase(own);
  if (others.empty()) return {};
  const std::filesystem::path aside =
      data_folder.parent_path() /
      fmt::format("other-cluster-{:016x}-{}", others.begin()->value, data_folder.filename().string());
  if (std::rename(data_folder.c_str(), aside.c_str()) != 0)
    return system_failure("rename", data_folder.string());
  log_line("supervisor", fmt::format("{} held another cluster's data, which is now in {}",
                                     data_folder.string(), aside.string()));
  return sync_path(data_folder.parent_path());
}

Result<> set_foreign_data_aside_unless_voter(const std::filesystem::path& folder, NodeId controller,
                                             const std::filesystem::path& data_folder,
                                             const std::stop_token& stop) {
  constexpr Duration kPatience = 4 * SpareQuestions::kRound;
  Cluster cluster = HELIO_TRY(load_cluster(folder));
  const Member* member = cluster.find(controller);
  if (member == nullptr) return {};
  cluster.serving = controller;
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster));
  const std::stop_callback on_stop(stop, [&] { runtime->stop(); });
  SpareQuestions questions(cluster.site->fabric, replicas_of(cluster), controller, member->address.host,
                           false);
  const Duration deadline = runtime->time_listened() + kPatience;
  HELIO_TRY(runtime->run(questions,
                         [&] { return questions.is_no_voter() || runtime->time_listened() >= deadline; }));
  return questions.is_no_voter() ? set_foreign_data_aside(cluster, data_folder) : Result<>();
}

}  // namespace heliostat
