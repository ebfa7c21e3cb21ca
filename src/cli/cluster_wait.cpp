#include "cli/cluster_option.h"
#include "deploy/new_mark.h"
#include "deploy/readiness.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

// A replica with an old disk refuses a newer token until a peer has told it. So the wait ends only once every
// replica that the cluster file starts has gone on refusing for a while.
class RefusalWatch {
 public:
  RefusalWatch(const Cluster& cluster, Runtime& runtime) : cluster_(cluster), runtime_(runtime) {}

  Result<> check() {
    constexpr Duration kTimeToLearn = 3s;
    const Duration now = runtime_.time_listened();
    for (const ReplicaId id : started_.ids()) {
      if (runtime_.transport().trouble(node_of(id)) != kRevoked) hopeful_at_ = now;
    }
    if (started_.empty() || now < hopeful_at_ + kTimeToLearn) return {};
    return failed("{}", why_turned_away(cluster_));
  }

 private:
  const Cluster& cluster_;
  Runtime& runtime_;
  ReplicaSet started_ = cluster_.started_controllers();
  Duration hopeful_at_ = runtime_.time_listened();
};

class ClusterWait : public Command {
 public:
  Usage usage() override {
    return {
        "cluster wait",
        "Wait until every process of a cluster is ready",
        {cluster_.option(),
         cluster_.token_option(),
         {"--timeout-s", &timeout_s_, "When to give up", false, {}, {{1, 86400}}},
         {"--new", &is_new_,
          "The cluster has never run, so let it start its log. Give this once, and not in a script, where "
          "it would hide the loss of every disk"}},
        {"heliostat cluster wait --new", "heliostat cluster wait --timeout-s 120"}};
  }

  Result<> run() override {
    const Time began = clock_now();
    const Cluster cluster = HELIO_TRY(cluster_.load());
    const std::unique_ptr<Runtime> runtime = HELIO_TRY(Runtime::create(cluster, Permission::kView));
    // The cluster may start during the wait, and only then can a replica say what the token is.
    RefusalWatch refusals(cluster, *runtime);
    const std::function<Result<>()> found =
        is_new_ ? HELIO_TRY(attend_founding_by_order(cluster)) : attend_founding(cluster);
    const auto attend = [&]() -> Result<> {
      HELIO_TRY(refusals.check());
      HELIO_TRY(check_token_allows(cluster, runtime->transport(), Permission::kView));
      return found ? found() : Result<>();
    };
    const Boots ready =
        HELIO_TRY(await_ready(cluster, *runtime, any_boot(cluster.working_nodes()), timeout_s_ * 1s, attend));
    unmark_new(cluster);
    fmt::print("All {} processes were ready after {:.1f} s\n", ready.size(),
               in_ms(clock_now() - began) / 1000);
    return {};
  }

 private:
  ClusterOption cluster_;
  std::int64_t timeout_s_ = 60;
  bool is_new_ = false;
};

const RegisterCommand<ClusterWait> kRegisteredClusterWait;

}  // namespace
}  // namespace heliostat
