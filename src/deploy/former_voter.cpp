#include "deploy/former_voter.h"

#include <condition_variable>
#include <mutex>

#include "runtime/system/files.h"

namespace heliostat {

FormerVoterWatch::FormerVoterWatch(const Cluster& cluster, ReplicaId id, Calls calls)
    : cluster_(cluster),
      id_(id),
      calls_(std::move(calls)),
      in_file_(checksum_of_fixed(cluster.site->fabric)),
      thread_([this](const std::stop_token& stop) { watch(stop); }) {}

void FormerVoterWatch::watch(const std::stop_token& stop) {
  constexpr Duration kLookEvery = 250ms;
  const std::uint32_t own = in_file_;
  bool spare = cluster_.find(node_of(id_))->spare;
  std::pair<bool, std::string> judged;
  std::mutex unshared;
  std::unique_lock lock(unshared);
  while (!std::condition_variable_any().wait_for(lock, stop, kLookEvery,
                                                 [&] { return stop.stop_requested(); })) {
    const bool removed = removed_;
    if (!removed && !asked_) continue;
    // Loading a large fabric takes long, and reading its files does not.
    const std::string text = read_whole_file(cluster_.folder / Cluster::kFabricFileName).value_or("") +
                             read_whole_file(cluster_.folder / Cluster::kFileName).value_or("");
    if (const std::pair seen(removed, text); std::exchange(judged, seen) == seen) continue;
    const Result<Cluster> present = load_cluster(cluster_.folder);
    const Member* member = present ? present->find(node_of(id_)) : nullptr;
    if (member == nullptr) continue;
    in_file_ = checksum_of_fixed(present->site->fabric);
    if (!removed) continue;
    if (std::exchange(spare, member->spare) != member->spare) calls_.marked(spare);
    if (in_file_ != own) return calls_.restart();
  }
}

}  // namespace heliostat
