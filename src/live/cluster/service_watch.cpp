#include "live/cluster/service_watch.h"

#include <condition_variable>
#include <mutex>

#include "consensus/ballot.h"
#include "live/system/files.h"
#include "live/system/log.h"

namespace heliostat {
namespace {

constexpr Duration kReadEvery = 100ms;

// Returns false, at once, if the thread is to stop.
bool rest(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop, kReadEvery, [] { return false; });
  return !stop.stop_requested();
}

}  // namespace

std::jthread watch_in_service(const Cluster& cluster, NodeId self, std::function<void(ReplicaSet)> changed) {
  return std::jthread([path = cluster.folder / Cluster::kFileName, known = cluster.in_service(), self,
                       changed = std::move(changed)](const std::stop_token& stop) mutable {
    for (std::optional<std::string> seen; rest(stop);) {
      const Result<std::string> text = read_whole_file(path);
      if (std::exchange(seen, text.value_or("")) == text.value_or("")) continue;
      const Result<Roster> roster = text ? parse_roster(*text, path.string()) : std::unexpected(text.error());
      if (!roster) {
        log_line(self.name(), "keeping the cluster file as last read: " + roster.error().message);
      } else if (roster->in_service() != known) {
        known = roster->in_service();
        log_line(self.name(), fmt::format("the cluster file now has {} in service", name_replicas(known)));
        changed(known);
      }
    }
  });
}

}  // namespace heliostat
