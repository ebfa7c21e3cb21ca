#pragma once

#include <memory>

#include "faults/releases.h"
#include "faults/skewed_clock.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Wraps a real node. It gives the node a clock and a release of its own, passes its input through the wire
// format, and shows the witnesses all that goes in and out.
class WatchedNode : public Node {
 public:
  WatchedNode(const Site& site, Life life, std::unique_ptr<Node> inner, SkewedClock clock,
              const Witnesses& witnesses)
      : limits_(site.id_limits()),
        life_(life),
        inner_(std::move(inner)),
        clock_(clock),
        witnesses_(witnesses) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override { inner_->disconnected(clock_.own_time(now), peer); }
  void disk_done(Time now, const DiskDone& done) override { inner_->disk_done(clock_.own_time(now), done); }
  void kept(Time now, KeptPart part, std::string_view bytes) override {
    inner_->kept(clock_.own_time(now), part, bytes);
  }
  void keyring_changed(const HeldKeyring& held) override { inner_->keyring_changed(held); }
  void prepare_to_stop() override { inner_->prepare_to_stop(); }
  [[nodiscard]] bool ready_to_stop() const override { return inner_->ready_to_stop(); }
  Time tick(Time now, Outbox& out) override;
  [[nodiscard]] std::optional<Error> failure() const override { return inner_->failure(); }

  // As with a monotonic timer, the node wakes no earlier for it.
  void jump_clock(Time now, Duration forward);
  // Takes the node's accounts as it is about to be killed. What it says in doing so is lost.
  void take_last_words(Time now);

 private:
  IdLimits limits_;
  Life life_;
  std::unique_ptr<Node> inner_;
  SkewedClock clock_;
  Program release_ = installed_for(life_.node);
  const Witnesses& witnesses_;
  std::string wire_;
};

}  // namespace heliostat::faults
