// `replica add` and `replica remove`.
#include "cli/operator_command.h"
#include "deploy/spare_marks.h"

namespace heliostat {
namespace {

template <bool kAdd>
class ReplicaMembers final : public OperatorCommand {
 public:
  Usage usage() override {
    const std::string words = kAdd ? "replica add" : "replica remove";
    std::vector<Option> options{{"ID", &id_, "The controller's number in the cluster file", true}};
    if (!kAdd)
      options.push_back({"--destroyed", &destroyed_,
                         "For one that was removed and revoked: its data folder is destroyed, so growth need "
                         "not wait for it"});
    return changing({.words = words,
                     .summary = kAdd ? "Make a running controller a voting replica, once it has caught up"
                                     : "Take a controller out of the replicas",
                     .options = options,
                     .examples = {"heliostat " + words + " 5"}});
  }

  Result<> run() override {
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const ReplicaId replica = HELIO_TRY(replica_id(cluster, id_));
    const OperatorReply reply =
        HELIO_TRY(call_controller(cluster, ChangeMembers{replica, kAdd, destroyed_}, call_));
    if (!reply.text.empty()) return present(reply, "This request was carried out earlier.");
    HELIO_TRY(
        present(reply, fmt::format("Controller {} is {} replica.", id_, kAdd ? "a voting" : "no longer a")));
    note_spare(cluster, replica, !kAdd);
    return {};
  }

 private:
  std::int64_t id_ = 0;
  bool destroyed_ = false;
};

const RegisterCommand<ReplicaMembers<true>> kAddRegistered;
const RegisterCommand<ReplicaMembers<false>> kRemoveRegistered;

}  // namespace
}  // namespace heliostat
