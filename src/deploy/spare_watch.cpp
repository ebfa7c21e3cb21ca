#include "deploy/spare_watch.h"

#include "runtime/clients/operator_client.h"
#include "runtime/net/tls.h"

namespace heliostat {
namespace {

constexpr Duration kAskAboutSpareEvery = 500ms;
constexpr Duration kTimeForReplicasToAnswer = 300ms;

// Asks the replicas in rounds, and goes by the best log that answers.
class SpareQuestions final : public Node {
 public:
  SpareQuestions(std::vector<NodeId> replicas, NodeId spare, bool was_called)
      : replicas_(std::move(replicas)), spare_(spare), was_called_(was_called) {}

  void receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) override {
    auto* reply = std::get_if<OperatorReply>(&message);
    if (reply == nullptr || !reply->status) return;
    runs_ = runs_ || from == spare_;
    const auto rank = [](const ControllerStatus& status) {
      return std::pair(status.leading, status.last_entry);
    };
    if (!reply->fenced && (!best_ || rank(*reply->status) > rank(*best_))) best_ = *std::move(reply->status);
  }

  Time tick(Time now, Outbox& out) override {
    if (now >= judge_at_) {
      needed_ = !runs_ && best_ && names_spare(*best_);
      judge_at_ = kNever;
    }
    if (now < ask_at_) return std::min(ask_at_, judge_at_);
    best_.reset();
    runs_ = false;
    for (const NodeId replica : replicas_) out.send(replica, OperatorRequest{.body = ShowStatus{}});
    ask_at_ = now + kAskAboutSpareEvery;
    return judge_at_ = now + kTimeForReplicasToAnswer;
  }

  bool take_need() { return std::exchange(needed_, false); }

 private:
  [[nodiscard]] bool names_spare(const ControllerStatus& status) const {
    const ReplicaId id(spare_.index);
    return status.spare_called == id || ((status.leading || was_called_) && status.origin.voters.has(id));
  }

  std::vector<NodeId> replicas_;
  NodeId spare_;
  bool was_called_;
  std::optional<ControllerStatus> best_;
  bool runs_ = false;  // Someone has started it by hand.
  bool needed_ = false;
  Time ask_at_ = kLongAgo;
  Time judge_at_ = kNever;
};

// Once an operator has taken the mark away, it is for them to start it.
bool is_still_spare(const Cluster& cluster, NodeId spare) {
  const Result<Cluster> present = load_cluster(cluster.folder);
  const Member* member = present ? present->find(spare) : cluster.find(spare);
  return member != nullptr && member->spare;
}

}  // namespace

Result<std::unique_ptr<SpareWatch>> SpareWatch::start(const Cluster& cluster, NodeId spare, bool was_called,
                                                      std::function<void()> on_needed) {
  std::unique_ptr<SpareWatch> watch(new SpareWatch(cluster));
  const Cluster& own = watch->cluster_;
  watch->cluster_.serving = spare;
  watch->thread_.emplace(HELIO_TRY(Runtime::create(own)))
      .start([&own, spare, was_called, on_needed = std::move(on_needed)](Runtime& runtime) {
        const std::vector<NodeId> replicas = replicas_of(own);
        const auto is_revoked_at = [&](NodeId id) { return runtime.transport().trouble(id) == kRevoked; };
        SpareQuestions questions(replicas, spare, was_called);
        bool needed = false;
        const Result<> ran = runtime.run(questions, [&] {
          needed = questions.take_need() && is_still_spare(own, spare) &&
                   std::ranges::none_of(replicas, is_revoked_at);
          return needed;
        });
        if (ran && needed) on_needed();
      });
  return watch;
}

}  // namespace heliostat
