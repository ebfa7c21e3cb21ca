#pragma once

#include <set>

#include "protocol/node.h"

namespace heliostat {

// A client that repeats a SpareSwitch until it is done. It asks every replica, as only one that leads has
// anything to say.
class SparingProbe final : public Node {
 public:
  SparingProbe(std::vector<NodeId> replicas, SpineId spine, RequestId id)
      : replicas_(std::move(replicas)), request_{id, SpareSwitch{spine}} {}

  void receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) override {
    const auto* reply = std::get_if<OperatorReply>(&message);
    if (reply == nullptr || reply->id != request_.id) return;
    unanswered_.erase(from);
    if (reply->outcome == Outcome::kNotLeader) return;
    spare_ = spare_ || reply->outcome == Outcome::kDone;
    why_not_ = reply->text;
  }
  void disconnected(Time /*now*/, NodeId peer) override { unanswered_.erase(peer); }

  Time tick(Time now, Outbox& out) override {
    if (spare_) return kNever;
    if (now < ask_at_) return ask_at_;
    const bool repeats = now >= repeat_at_;
    if (repeats) repeat_at_ = now + kRepeatEvery;
    for (const NodeId replica : replicas_) {
      if (unanswered_.insert(replica).second || repeats) out.send(replica, request_);
    }
    return ask_at_ = now + kAskEvery;
  }

  [[nodiscard]] bool is_spare() const { return spare_; }
  [[nodiscard]] const std::string& why_not() const { return why_not_; }

 private:
  static constexpr Duration kAskEvery = 20ms;
  static constexpr Duration kRepeatEvery = 500ms;  // With no answer.

  std::vector<NodeId> replicas_;
  OperatorRequest request_;
  std::set<NodeId> unanswered_;
  Time ask_at_ = kLongAgo;
  Time repeat_at_ = kLongAgo;
  bool spare_ = false;
  std::string why_not_ = "no leader answers";
};

}  // namespace heliostat
