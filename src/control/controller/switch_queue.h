#pragma once

#include <deque>
#include <functional>

#include "control/controller/committed_state.h"
#include "protocol/node.h"

namespace heliostat {

// Decides when one leader's messages leave for the switches. A stage is prepared as it is proposed. If every
// mirror that it moves on a spine is then turning, its command has most of the dark time to spare, and waits
// to share a packet with the next prepare. Each switch gets its messages in order.
class SwitchQueue {
 public:
  // The arguments outlive this.
  SwitchQueue(const Site& site, Token token, const CommittedState& state);

  // Call for every stage of this term. `follows` says whether a switch has been sent all that has committed.
  void proposed(Time now, const Stage& stage, const std::function<bool(SpineId)>& follows, Outbox& out);
  // Call when the oldest of them has committed, and then pass on its commands.
  void committed();
  void send_or_hold(SpineId spine, SwitchCommand command, Outbox& out);

  void send(SpineId spine, Message message, Outbox& out);
  // Sends the commands that can wait no longer.
  Time advance(Time now, Outbox& out);

 private:
  struct Queue {
    std::vector<SwitchCommand> held;
    Time due = kNever;
    std::uint64_t urgent_through = 0;  // A mirror waits for the commit of this stage, or of one before it.
    std::vector<Circuit> circuits;     // Scratch, for splitting a stage by spine.
  };

  void flush(SpineId spine, Outbox& out);

  const Fabric& fabric_;
  Token token_;
  const CommittedState& state_;
  IdVector<SpineId, Queue> queues_;
  std::uint64_t stages_committed_ = 0;
  std::deque<Time> uncommitted_;  // When each was proposed.
  Time hold_until_ = kLongAgo;    // For the commands of the stage that committed last.
};

}  // namespace heliostat
