#include "deploy/spare_watch.h"

#include "deploy/spare_questions.h"
#include "runtime/clients/operator_client.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

// Once an operator has taken the mark away, it is for them to start it.
bool is_still_spare(const Cluster& cluster, NodeId spare) {
  const Result<Cluster> present = load_cluster(cluster.folder);
  const Member* member = present ? present->find(spare) : cluster.find(spare);
  return member != nullptr && member->spare;
}

}  // namespace

Result<std::unique_ptr<SpareWatch>> SpareWatch::start(const Cluster& cluster, NodeId spare, bool was_called,
                                                      std::function<void(bool needed)> on_verdict) {
  std::unique_ptr<SpareWatch> watch(new SpareWatch(cluster));
  const Cluster& own = watch->cluster_;
  watch->cluster_.serving = spare;
  watch->thread_.emplace(HELIO_TRY(Runtime::create(own)))
      .start([&own, spare, was_called, on_verdict = std::move(on_verdict)](Runtime& runtime) {
        const std::vector<NodeId> replicas = replicas_of(own);
        const auto is_revoked_at = [&](NodeId id) { return runtime.transport().trouble(id) == kRevoked; };
        SpareQuestions questions(own.site->fabric, replicas, spare, was_called);
        std::ignore = runtime.run(questions, [&] {
          const std::optional<bool> needed = questions.take_verdict();
          if (needed && is_still_spare(own, spare) && std::ranges::none_of(replicas, is_revoked_at))
            on_verdict(*needed);
          return false;
        });
      });
  return watch;
}

}  // namespace heliostat
