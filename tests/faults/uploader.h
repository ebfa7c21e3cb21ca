#pragma once

#include "base/random.h"
#include "faults/coverage.h"
#include "protocol/node.h"

namespace heliostat::faults {

// A second operator, in some seeds. It sends schedules a step to a part, and cancels them while they run.
class Uploader : public Node {
 public:
  static constexpr NodeId kNode{Role::kClient, 98};

  Uploader(const Fabric& fabric, std::size_t controllers, Coverage& coverage, const Boot& boot, Time stop_at);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

 private:
  void draw(Time now);
  [[nodiscard]] OperatorRequest next_message() const;

  const Fabric& fabric_;
  std::size_t controllers_;
  Coverage& coverage_;
  Random random_;
  Time stop_at_;
  RequestId id_{std::uint64_t{1} << 50};  // Clear of the other clients'.
  ApplySchedule whole_;
  std::uint64_t held_ = 0;
  bool committed_ = false;
  std::optional<ReplicaId> leader_;
  Time act_at_;
  Time give_up_at_;
};

}  // namespace heliostat::faults
