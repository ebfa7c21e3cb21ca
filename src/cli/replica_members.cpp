// `replica add` and `replica remove`.
#include "cli/operator_command.h"

namespace heliostat {
namespace {

// A failure stops nothing: the controllers may read other copies, and the leader refuses if theirs are
// behind.
void clear_spare(const Cluster& cluster, ReplicaId replica) {
  const Result<> saved = put_in_service(cluster.folder, replica);
  fmt::print(stderr, "note: controller {} is {} spare in {}{}\n", replica, saved ? "no longer" : "still",
             (cluster.folder / Cluster::kFileName).string(), saved ? "" : ": " + saved.error().message);
}

template <bool kAdd>
class ReplicaMembers final : public OperatorCommand {
 public:
  Usage usage() override {
    const std::string words = kAdd ? "replica add" : "replica remove";
    return changing({.words = words,
                     .summary = kAdd ? "Make a running controller a voting replica, once it has caught up"
                                     : "Take a controller out of the replicas",
                     .options = {{"ID", &id_, "The controller's number in the cluster file", true}},
                     .examples = {"heliostat " + words + " 5"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const ReplicaId replica = HELIO_TRY(replica_id(cluster, id_));
    if (kAdd && !cluster.in_service().has(replica)) clear_spare(cluster, replica);
    return change(
        cluster, ChangeMembers{replica, kAdd},
        fmt::format("Controller {} is {}.", id_, kAdd ? "a voting replica" : "no longer a replica"));
  }

 private:
  std::int64_t id_ = 0;
};

const RegisterCommand<ReplicaMembers<true>> kAddRegistered;
const RegisterCommand<ReplicaMembers<false>> kRemoveRegistered;

}  // namespace
}  // namespace heliostat
