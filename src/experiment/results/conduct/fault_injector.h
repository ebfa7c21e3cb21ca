#pragma once

#include <map>
#include <optional>
#include <span>
#include <vector>

#include "experiment/results/experiment_runner.h"

namespace heliostat {

// Carries out a list of faults, and remembers the state that they left each node in.
class FaultInjector {
 public:
  // Both outlive the injector.
  FaultInjector(std::span<const Fault> faults, Backend& backend) : left_(faults), backend_(backend) {}

  // Injects what is due `elapsed` into the trace, and returns it with the targets that were hit. A fault
  // on the leader waits for there to be one, but is skipped rather than hold up the faults after it.
  // Drains are only returned, and faults of devices and ports are not.
  std::vector<Fault> inject_due(Duration elapsed, std::optional<NodeId> leader, Outbox& out);
  // Kills every node that is paused or isolated, and notes that in the history. Returns whether there was
  // one.
  bool kill_absent(Duration elapsed);

  // Null once all are done.
  [[nodiscard]] const Fault* next() const { return left_.empty() ? nullptr : &left_.front(); }
  [[nodiscard]] bool killed(NodeId node) const;
  // Killed, paused or isolated.
  [[nodiscard]] bool down(NodeId node) const;
  // What was done and when, for the summary.
  [[nodiscard]] const Json& history() const { return history_; }

 private:
  struct State {
    bool killed = false;
    bool paused = false;
    bool isolated = false;

    void take(FaultAction action);
    [[nodiscard]] bool down() const { return killed || paused || isolated; }
  };

  [[nodiscard]] std::optional<NodeId> resolve(const Fault& fault, std::optional<NodeId> leader) const;
  [[nodiscard]] bool may_wait(Duration elapsed) const;
  void inject(FaultAction action, NodeId target);
  void inject_at_device(const Fault& fault, Outbox& out);
  void note(Duration elapsed, FaultAction action, Json target, bool as_leader);

  std::span<const Fault> left_;
  Backend& backend_;
  std::map<NodeId, State> states_;
  std::map<DeviceId, State> device_states_;
  std::optional<NodeId> last_leader_hit_;
  Json history_ = Json::array();
};

}  // namespace heliostat
