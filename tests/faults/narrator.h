#pragma once

#include "experiment/sim/process.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Writes down the messages that make up rollouts and elections, for whoever replays a seed.
class Narrator : public Witness {
 public:
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

  [[nodiscard]] const std::vector<Note>& notes() const { return notes_; }

 private:
  std::vector<Note> notes_;
};

}  // namespace heliostat::faults
