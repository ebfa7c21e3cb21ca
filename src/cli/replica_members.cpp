// `replica add` and `replica remove`.
#include "cli/operator_command.h"
#include "cli/spare_upkeep.h"

namespace heliostat {
namespace {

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
    return kAdd ? add(cluster, replica) : remove(cluster, replica);
  }

 private:
  Result<> add(const Cluster& cluster, ReplicaId replica) const {
    const std::optional<bool> was_spare = clear_spare(cluster, replica);
    const OperatorReply reply = HELIO_TRY(call_controller(cluster, ChangeMembers{replica, true}, call_));
    const bool refused = reply.outcome == Outcome::kRefused || reply.outcome == Outcome::kInvalid;
    if (refused && was_spare.value_or(false)) restore_spare(cluster, replica);
    // Another command may have marked it meanwhile.
    if (reply.outcome == Outcome::kDone && was_spare.has_value()) clear_spare(cluster, replica);
    return present(reply, fmt::format("Controller {} is a voting replica.", id_));
  }

  Result<> remove(const Cluster& cluster, ReplicaId replica) const {
    HELIO_TRY(change(cluster, ChangeMembers{replica, false},
                     fmt::format("Controller {} is no longer a replica.", id_)));
    mark_gone_spare(cluster, ReplicaSet::of(replica));
    return {};
  }

  std::int64_t id_ = 0;
};

const RegisterCommand<ReplicaMembers<true>> kAddRegistered;
const RegisterCommand<ReplicaMembers<false>> kRemoveRegistered;

}  // namespace
}  // namespace heliostat
