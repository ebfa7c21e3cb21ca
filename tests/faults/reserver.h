#pragma once

#include "base/random.h"
#include "protocol/node.h"

namespace heliostat::faults {

// Makes, changes and releases short reservations for a few jobs, at random.
class Reserver : public Node {
 public:
  static constexpr NodeId kNode{Role::kClient, 690};

  // Each lasts `longer` than its random time.
  Reserver(const Fabric& fabric, std::size_t controllers, const Boot& boot, Time stop_at, Duration longer)
      : fabric_(fabric),
        controllers_(controllers),
        random_(boot.incarnation.value),
        stop_at_(stop_at),
        longer_(longer) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  Time tick(Time now, Outbox& out) override;

 private:
  const Fabric& fabric_;
  std::size_t controllers_;
  Random random_;
  Time stop_at_;
  Duration longer_;
  OperatorRequest request_{RequestId(std::uint64_t{kNode.index} << 40U)};
  Time send_at_;
  Time give_up_at_;
};

}  // namespace heliostat::faults
