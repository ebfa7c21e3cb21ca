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

std::vector<Fault> FaultInjector::inject_due(Duration elapsed, std::optional<NodeId> leader, Outbox& out) {
  std::vector<Fault> injected;
  for (; !left_.empty() && left_.front().at <= elapsed; left_ = left_.subspan(1)) {
    const Fault& fault = left_.front();
    if (fault.is_request()) {
      injected.push_back(fault);
      continue;
    }
    if (const std::optional<TorId> tor = fault.port) {
      const NodeId spine = fault.target.value();
      note(elapsed, fault.action, fmt::format("port:{}:{}", spine.index, *tor), false);
      static_assert(PortFault::kAllLost == (kOnce * 100).value);
      out.send(spine, PortFault{*tor, fault.action == FaultAction::kKill, fault.percent.value});
      continue;
    }
    if (fault.device) {
      note(elapsed, fault.action, fmt::format("device:{}", *fault.device), false);
      inject_at_device(fault, out);
      continue;
    }
    const std::optional<NodeId> target = resolve(fault, leader);
    if (!target && may_wait(elapsed)) break;
    note(elapsed, fault.action, target ? Json(target->name()) : Json(), !fault.target);
    if (!target) continue;
    if (!fault.target) last_leader_hit_ = target;
    inject(fault.action, *target);
    injected.push_back({elapsed, fault.action, target});
  }
  return injected;
}

void FaultInjector::note(Duration elapsed, FaultAction action, Json target, bool as_leader) {
  history_.push_back({{"at_ms", rounded(in_ms(elapsed), 3)},
                      {"action", name_of(action)},
                      {"target", std::move(target)},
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
  states_[target].take(action);
}

// A device that is killed has no power until it is restarted. One that is only restarted keeps its circuits.
void FaultInjector::inject_at_device(const Fault& fault, Outbox& out) {
  using enum FaultAction;
  const DeviceId device = fault.device.value();
  State& state = device_states_[device];
  const bool was_down = state.down();
  state.take(fault.action);
  if (backend_.inject_at_device(fault.action, device)) return;
  if (!was_down && (fault.action == kResume || fault.action == kHeal)) return;
  out.send(fault.target.value(),
           DeviceFault{device, state.killed || fault.action == kRestartEmpty, !state.down()});
}

void FaultInjector::State::take(FaultAction action) {
  switch (action) {
    case FaultAction::kKill:
    case FaultAction::kStop:
      killed = true;
      break;
    case FaultAction::kPause:
    case FaultAction::kResume:
      paused = action == FaultAction::kPause;
      break;
    case FaultAction::kIsolate:
    case FaultAction::kHeal:
      isolated = action == FaultAction::kIsolate;
      break;
    case FaultAction::kRestart:
    case FaultAction::kRestartEmpty:
    case FaultAction::kRestartOld:
      killed = paused = false;
      break;
    case FaultAction::kDrain:
    case FaultAction::kUndrain:
    case FaultAction::kReserve:
    case FaultAction::kRelease:
    case FaultAction::kLosePackets:
      break;
  }
}

bool FaultInjector::kill_absent(Duration elapsed) {
  bool any = false;
  for (const auto& [node, state] : states_) {
    if (state.killed || !down(node)) continue;
    inject(FaultAction::kKill, node);
    note(elapsed, FaultAction::kKill, node.name(), false);
    any = true;
  }
  return any;
}

bool FaultInjector::killed(NodeId node) const { return states_.contains(node) && states_.at(node).killed; }

bool FaultInjector::down(NodeId node) const {
  const auto found = states_.find(node);
  return found != states_.end() && found->second.down();
}

}  // namespace heliostat
