#include "deploy/former_voter.h"

#include <algorithm>
#include <condition_variable>
#include <mutex>

#include "runtime/system/files.h"

namespace heliostat {

FormerVoterWatch::FormerVoterWatch(const Cluster& cluster, ReplicaId id, Calls calls)
    : cluster_(cluster),
      id_(id),
      calls_(std::move(calls)),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void FormerVoterWatch::watch(const std::stop_token& stop) const {
  constexpr Duration kLookEvery = 250ms;
  const std::vector<Setting> own = list_settings(cluster_.site->fabric);
  bool spare = cluster_.find(node_of(id_))->spare;
  std::string judged;
  std::mutex unshared;
  std::unique_lock lock(unshared);
  while (!std::condition_variable_any().wait_for(lock, stop, kLookEvery,
                                                 [&] { return stop.stop_requested(); })) {
    if (!removed_) continue;
    // Loading a large fabric takes long, and reading its files does not.
    const std::string text = read_whole_file(cluster_.folder / Cluster::kFabricFileName).value_or("") +
                             read_whole_file(cluster_.folder / Cluster::kFileName).value_or("");
    if (std::exchange(judged, text) == text) continue;
    const Result<Cluster> present = load_cluster(cluster_.folder);
    const Member* member = present ? present->find(node_of(id_)) : nullptr;
    if (member == nullptr) continue;
    if (std::exchange(spare, member->spare) != member->spare) calls_.marked(spare);
    if (!std::ranges::all_of(settings_unlike(list_settings(present->site->fabric), own), changes_live,
                             &Setting::name))
      return calls_.restart();
  }
}

}  // namespace heliostat
