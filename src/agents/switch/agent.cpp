#include "agents/switch/agent.h"

#include <algorithm>

namespace heliostat {
namespace {

// News of lit circuits only returns staging capacity, so it can share a message with a few batches more.
constexpr int kBatchesPerStatus = 5;
// About 4 s of commands at the fastest pace. An observer asks within a few of its polls.
constexpr std::size_t kCommandsKept = 1 << 13;

}  // namespace

Agent::Agent(const Site& site, SpineId spine, const Boot& boot, SwitchDriver& driver, HostSessions& sessions)
    : control_(site.fabric.control),
      tors_(site.fabric.tors),
      spine_(spine),
      boot_(boot.incarnation),
      moves_from_(boot.now + control_.lease_at_switch()),
      mover_(site, spine, driver, sessions, moves_from_),
      gate_(boot.incarnation),
      events_(kCommandsKept) {
  sessions.lease_circuits(mover_);
}

void Agent::obey(Time now, NodeId from, SwitchCommand command, Outbox& out) {
  if (std::ranges::any_of(command.changes, [&](const Change& change) { return change.spine != spine_; }))
    return;
  if (command.token > gate_.token()) mover_.undo_prepares();
  const EpochGate::Verdict verdict = gate_.judge(command);
  if (verdict == EpochGate::Verdict::kFenced) {
    ++fenced_;
    out.send(from, status(now));
    return;
  }
  leader_ = from;
  if (verdict != EpochGate::Verdict::kApply || command.whole) owes_answer_ = true;
  if (verdict != EpochGate::Verdict::kApply) return;
  if (admitted_ == Epoch()) admitted_ = command.stamp.epoch;
  const Time began = mover_.retarget(now, command);
  remember(began, std::move(command));
}

void Agent::prepare(Time now, NodeId from, const SwitchPrepare& prepare) {
  const bool from_leader = from.role == Role::kController;
  const auto ours = [&](const Circuit& circuit) { return circuit.spine == spine_; };
  if (serving(now) && gate_.lets_through(prepare, from_leader) && std::ranges::all_of(prepare.circuits, ours))
    mover_.prepare(now, prepare.circuits, from_leader);
}

void Agent::remember(Time began, SwitchCommand command) {
  if (command.whole) {
    IdVector<TorId, bool> named(tors_, false);
    for (const Change& change : command.changes) named[change.src] = true;
    for (const TorId src : named.ids()) {
      if (!named[src]) command.changes.push_back({spine_, src, kNoTor});
    }
  }
  events_.add(
      StageApplied{command.stamp, began, command.whole, {std::move(command.changes), command.blackout}});
}

Time Agent::advance(Time now, Outbox& out) {
  Time next = gate_.admitted() ? mover_.advance(now, {admitted_, gate_.token()}) : kNever;
  if (now < moves_from_) next = std::min(next, moves_from_);
  for (std::string& note : mover_.take_notes()) out.notes.push_back(std::move(note));
  if (!leader_) return next;
  const Time news_due = mover_.has_news() ? reported_at_ + control_.batch * kBatchesPerStatus : kNever;
  if (now < news_due && !owes_answer_ && said_serving_ == serving(now)) return std::min(next, news_due);

  SwitchStatus report = status(now);
  report.sequence = ++reports_;
  mover_.take_news(report);
  out.send(*leader_, std::move(report));
  owes_answer_ = false;
  said_serving_ = serving(now);
  reported_at_ = now;
  return next;
}

SwitchStatus Agent::status(Time now) const {
  return {.boot = boot_,
          .token = gate_.token(),
          .applied = gate_.applied(),
          .wants_whole = gate_.wants_whole(),
          .serving = serving(now),
          .failed = mover_.failed_ports()};
}

void Agent::measure(Time now, std::vector<Metric>& metrics) const {
  metrics.push_back(Metric::gauge("switch_epoch", "The last epoch applied", applied().value));
  metrics.push_back(
      Metric::counter("switch_fenced_commands_total", "Commands refused for a stale token", fenced_));
  mover_.measure(now, metrics);
}

}  // namespace heliostat
