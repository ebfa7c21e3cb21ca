#include "experiment/results/conduct/fault_injector.h"

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr Duration kLongestWaitForLeader = 5s;

bool brings_down(FaultAction action) {
  return action == FaultAction::kKill || action == FaultAction::kStop || action == FaultAction::kPause ||
         action == FaultAction::kIsolate;
}

}  // namespace

std::vector<Fault> FaultInjector::inject_due(Duration elapsed, std::optional<NodeId> leader) {
  std::vector<Fault> injected;
  for (; !left_.empty() && left_.front().at <= elapsed; left_ = left_.subspan(1)) {
    const Fault& fault = left_.front();
    if (fault.part) {
      injected.push_back(fault);
      continue;
    }
    const std::optional<NodeId> target = resolve(fault, leader);
    if (!target && may_wait(elapsed)) break;
    note(elapsed, fault.action, target, !fault.target);
    if (!target) continue;
    if (!fault.target) last_leader_hit_ = target;
    inject(fault.action, *target);
    injected.push_back({elapsed, fault.action, target});
  }
  return injected;
}

void FaultInjector::note(Duration elapsed, FaultAction action, std::optional<NodeId> target, bool as_leader) {
  history_.push_back({{"at_ms", rounded(in_ms(elapsed), 3)},
                      {"action", name_of(action)},
                      {"target", target ? Json(target->name()) : Json()},
                      {"as_leader", as_leader}});
}

std::optional<NodeId> FaultInjector::resolve(const Fault& fault, std::optional<NodeId> leader) const {
  if (fault.target) return fault.target;
  if (!brings_down(fault.action) && last_leader_hit_) return last_leader_hit_;
  return leader && !down(*leader) ? leader : std::nullopt;
}

bool FaultInjector::may_wait(Duration elapsed) const {
  const bool holds_up_another = left_.size() > 1 && left_[1].at <= elapsed && left_[1].at > left_[0].at;
  return !holds_up_another && elapsed < left_[0].at + kLongestWaitForLeader;
}

void FaultInjector::inject(FaultAction action, NodeId target) {
  backend_.inject(action, target);
  State& state = states_[target];
  switch (action) {
    case FaultAction::kKill:
    case FaultAction::kStop:
      state.killed = true;
      break;
    case FaultAction::kPause:
    case FaultAction::kResume:
      state.paused = action == FaultAction::kPause;
      break;
    case FaultAction::kIsolate:
    case FaultAction::kHeal:
      state.isolated = action == FaultAction::kIsolate;
      break;
    case FaultAction::kRestart:
    case FaultAction::kRestartEmpty:
    case FaultAction::kRestartOld:
      state.killed = state.paused = false;
      break;
    case FaultAction::kDrain:
    case FaultAction::kUndrain:
      break;
  }
}

bool FaultInjector::kill_absent(Duration elapsed) {
  bool any = false;
  for (const auto& [node, state] : states_) {
    if (state.killed || !down(node)) continue;
    inject(FaultAction::kKill, node);
    note(elapsed, FaultAction::kKill, node, false);
    any = true;
  }
  return any;
}

bool FaultInjector::killed(NodeId node) const { return states_.contains(node) && states_.at(node).killed; }

bool FaultInjector::down(NodeId node) const {
  const auto found = states_.find(node);
  return found != states_.end() && (found->second.killed || found->second.paused || found->second.isolated);
}

}  // namespace heliostat
