#include "faults/request_model.h"

#include <algorithm>
#include <utility>

namespace heliostat::faults {

bool RequestModel::is_in_way_of(const Change& change, const Circuit& circuit) const {
  const auto clashes = [&](TorId src, TorId dst) { return (src == change.src) != (dst == change.dst); };
  return circuit.spine == change.spine &&
         (clashes(circuit.src, circuit.dst) || (duplex_ && clashes(circuit.dst, circuit.src)));
}

void RequestModel::carry_out(const Change& change, Circuits& wiring) const {
  std::erase_if(wiring, [&](const Circuit& circuit) { return is_in_way_of(change, circuit); });
  if (change.dst == kNoTor) return;
  wiring.insert({change.spine, change.src, change.dst});
  if (duplex_) wiring.insert({change.spine, change.dst, change.src});
}

bool RequestModel::allows(const Change& change) const {
  if (change.dst != kNoTor && drains_.covering(cabling_, {change.spine, change.src, change.dst}))
    return false;
  return std::ranges::none_of(locked(), [&](const Circuit& pin) { return is_in_way_of(change, pin); });
}

bool RequestModel::allows(const Schedule& schedule) const {
  return std::ranges::all_of(schedule.steps, [&](const ScheduleStep& step) {
    return std::ranges::all_of(step.stage.changes, [&](const Change& change) { return allows(change); });
  });
}

void RequestModel::begin_schedule() {
  before_[++requests_] = wiring_;
  waiting_ = running_ = false;
}

void RequestModel::begin_to_wire(const std::string& name) {
  begin_schedule();
  if (std::exchange(repeatable_, name) != name) undo_ = wiring_;
  rolled_back_ = false;
}

void RequestModel::move_to(Circuits wiring) {
  if (wiring != wiring_) repeatable_.clear();
  wiring_ = std::move(wiring);
}

bool RequestModel::apply(const std::string& name, const Schedule& schedule) {
  if (!allows(schedule)) return false;
  begin_to_wire(name);
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes) carry_out(change, wiring_);
  }
  return true;
}

bool RequestModel::apply_for_later(const Schedule& schedule) {
  if (!allows(schedule)) return false;
  begin_schedule();
  waiting_ = running_ = true;
  return true;
}

bool RequestModel::apply_all_but_last(const std::string& name, const Schedule& schedule) {
  if (!allows(schedule)) return false;
  apply(name, {.steps = {schedule.steps.begin(), schedule.steps.end() - 1}});
  running_ = true;
  return true;
}

bool RequestModel::cancel() {
  begin_schedule();
  return true;
}

bool RequestModel::roll_back() {
  if (waiting_) return go_back_to(Circuits(wiring_));
  if (!rolled_back_) return undo_ && go_back_to(*undo_);
  ++requests_;
  return true;
}

bool RequestModel::roll_back_before(std::uint64_t number) { return go_back_to(before_.at(number)); }

bool RequestModel::go_back_to(const Circuits& earlier) {
  const auto drained = [&](const Circuit& circuit) {
    return drains_.covering(cabling_, circuit).has_value();
  };
  // Jobs stay where they are. Only one that was moved off an earlier circuit may cost another its ports.
  Circuits after = earlier;
  for (const Circuit& held : locked()) {
    if (earlier.contains(held)) continue;
    const auto job =
        std::ranges::find_if(jobs_, [&](const auto& each) { return each.second.circuits.contains(held); });
    if (job == jobs_.end()) return false;
    const auto is_former = [&](const Circuit& old) {
      return old.src == held.src && old.dst == held.dst && job->second.moved_from.contains(old);
    };
    const auto is_in_way = [&](const Circuit& old) {
      return is_in_way_of({held.spine, held.src, held.dst}, old);
    };
    if (std::ranges::any_of(earlier, is_in_way) && std::ranges::none_of(earlier, is_former)) return false;
    std::erase_if(after,
                  [&](const Circuit& old) { return is_in_way(old) || (is_former(old) && drained(old)); });
    after.insert(held);
  }
  if (std::ranges::any_of(after, drained)) return false;
  begin_schedule();
  move_to(after);
  rolled_back_ = true;
  return true;
}

bool RequestModel::restore(const std::string& name, const Saved& backup) {
  const auto drained = [&](const Circuit& circuit) {
    return drains_.covering(cabling_, circuit).has_value();
  };
  if (std::ranges::any_of(backup.pins, drained)) return false;
  begin_to_wire(name);
  pins_ = backup.pins;
  jobs_ = backup.jobs;
  std::erase_if(jobs_, [&](const auto& job) { return std::ranges::any_of(job.second.circuits, drained); });
  wiring_ = backup.wiring;
  std::erase_if(wiring_, drained);
  return true;
}

bool RequestModel::pin(const Circuit& circuit) {
  const Change change{circuit.spine, circuit.src, circuit.dst};
  if (running_ || !allows(change)) return false;
  ++requests_;
  carry_out(change, pins_);
  Circuits wiring = wiring_;
  carry_out(change, wiring);
  move_to(wiring);
  return true;
}

bool RequestModel::unpin(const Circuit& circuit) {
  const Change change{circuit.spine, circuit.src, circuit.dst};
  if (std::ranges::any_of(pins_, [&](const Circuit& pin) { return is_in_way_of(change, pin); })) return false;
  ++requests_;
  carry_out({circuit.spine, circuit.src, kNoTor}, pins_);
  return true;
}

bool RequestModel::set_drained(const Drain& part, bool drained) {
  const auto covers = [&](const Circuit& circuit) { return part.covers(cabling_, circuit); };
  if (drained && !drains_.has(part) && (running_ || std::ranges::any_of(pins_, covers))) return false;
  std::map<std::string, Circuits> choices;
  for (const auto& [name, job] : jobs_) {
    if (!drained || std::ranges::none_of(job.circuits, covers)) continue;
    std::erase_if(choices[name] = open_to(job, {}), covers);
    if (choices[name].empty()) return false;
  }
  choices_ = choices;
  for (const auto& [name, open] : choices) {
    Job& job = jobs_[name];
    std::ranges::copy_if(job.circuits, std::inserter(job.moved_from, job.moved_from.end()), covers);
    std::erase_if(job.circuits, covers);
  }
  ++requests_;
  drains_.set(part, drained);
  Circuits wiring = wiring_;
  if (drained) std::erase_if(wiring, covers);
  move_to(wiring);
  return true;
}

RequestModel::Circuits RequestModel::locked() const {
  Circuits all = pins_;
  for (const auto& [name, job] : jobs_) all.insert(job.circuits.begin(), job.circuits.end());
  return all;
}

RequestModel::Circuits RequestModel::open_to(const Job& job, const Circuits& yielding) const {
  const Circuits held = locked();
  Circuits open;
  for (const SpineId spine : fabric_.spines(SpineKind::kDemandAware)) {
    const Circuit wanted{spine, job.src, job.dst};
    const auto bars = [&](const Circuit& other) {
      if (yielding.contains(other) && !pins_.contains(other)) return false;
      return other == wanted ? held.contains(other) : is_in_way_of({spine, job.src, job.dst}, other);
    };
    if (!drains_.covering(cabling_, wanted) && std::ranges::none_of(wiring_, bars))
      carry_out({spine, job.src, job.dst}, open);
  }
  return open;
}

bool RequestModel::reserve(const std::string& name, const Job& asked) {
  const Job own = jobs_.contains(name) ? jobs_[name] : Job();
  if (asked.count == 0) {
    jobs_.erase(name);
  } else if (std::tie(own.src, own.dst, own.count) == std::tie(asked.src, asked.dst, asked.count)) {
    if (std::exchange(jobs_[name].priority, asked.priority) == asked.priority) return true;
  } else {
    const std::size_t needed = asked.count * (duplex_ ? 2 : 1);
    Circuits yielding = own.circuits;
    const bool fits = open_to(asked, yielding).size() >= needed;
    for (const auto& [other, job] : jobs_) {
      if (!fits && job.priority < asked.priority) yielding.insert(job.circuits.begin(), job.circuits.end());
    }
    if (running_ || open_to(asked, yielding).size() < needed) return false;
    choices_[name] = open_to(asked, yielding);
    jobs_[name] = asked;
  }
  ++requests_;
  return true;
}

bool RequestModel::take_choice(const std::map<std::string, Circuits>& chosen) {
  Circuits wiring = wiring_;
  for (const auto& [name, open] : std::exchange(choices_, {})) {
    for (const Circuit& circuit : open) {
      if (!chosen.contains(name) || !chosen.at(name).contains(circuit)) continue;
      const Change change{circuit.spine, circuit.src, circuit.dst};
      const auto loses = [&](const Circuit& other) {
        return other == circuit || is_in_way_of(change, other);
      };
      std::erase_if(jobs_, [&](const auto& job) {
        return job.first != name && std::ranges::any_of(job.second.circuits, loses);
      });
      carry_out(change, jobs_[name].circuits);
      carry_out(change, wiring);
    }
  }
  move_to(wiring);
  return std::ranges::equal(jobs_, chosen, [&](const auto& job, const auto& seen) {
    return job.first == seen.first && job.second.circuits == seen.second &&
           seen.second.size() == job.second.count * (duplex_ ? 2 : 1);
  });
}

std::vector<std::uint64_t> RequestModel::numbers() const {
  std::vector<std::uint64_t> all;
  all.reserve(before_.size());
  for (const auto& [number, wiring] : before_) all.push_back(number);
  return all;
}

}  // namespace heliostat::faults
