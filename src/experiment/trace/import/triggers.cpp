#include "experiment/trace/import/triggers.h"

#include <boost/algorithm/string/case_conv.hpp>

namespace heliostat {

Result<> Triggers::declare(const WordFile& file) {
  const auto misshapen = [&] {
    return file.lines().error("expected: trigger id N, and then oneshot, multishot, or barrier count N");
  };
  std::optional<std::int64_t> id;
  std::optional<std::int64_t> count;
  std::string kind;
  for (auto words = file.words().subspan(1); !words.empty(); words = words.subspan(1)) {
    const std::string word = boost::to_lower_copy(std::string(words.front()));
    if ((word == "id" || word == "count") && words.size() > 1) {
      words = words.subspan(1);
      (word == "id" ? id : count) = HELIO_TRY(file.whole(words.front(), word, INT64_MAX));
    } else if (kind.empty() && (word == "oneshot" || word == "multishot" || word == "barrier")) {
      kind = word;
    } else {
      return misshapen();
    }
  }
  if (!id || kind.empty() || (kind == "barrier" && count.value_or(0) == 0)) return misshapen();
  Trigger& trigger = triggers_[*id];
  if (trigger.line != 0)
    return file.lines().error("trigger {} is also declared on line {}", *id, trigger.line);
  trigger.line = file.lines().line_number();
  trigger.multishot = kind == "multishot";
  trigger.count = kind == "barrier" ? count.value_or(0) : 1;
  return {};
}

Result<> Triggers::add(const TraceRow& row, const Uses& uses) {
  const StepIndex step = HELIO_TRY(graph_.add({row}));
  if (uses.started_by) triggers_[*uses.started_by].starts.push_back(step);
  for (const std::int64_t id : uses.fires) triggers_[id].fired_by.push_back(step);
  any_waits_ |= uses.started_by.has_value();
  return {};
}

Result<> Triggers::link(std::int64_t id, const Trigger& trigger, ImportIntake& intake) {
  const auto refuse = [&](const std::string& cause) {
    return intake.error_at(graph_.steps()[trigger.starts.front()].row,
                           bad_input("trigger {} {}", id, cause).error());
  };
  if (trigger.line == 0) return refuse("is not declared");
  const std::int64_t needed = trigger.multishot ? std::ssize(trigger.starts) : trigger.count;
  if (const auto ends = std::ssize(trigger.fired_by); ends < needed || (ends > needed && !trigger.multishot))
    return refuse(fmt::format("must be fired {} times, but the file's flows fire it {} times", needed, ends));
  if (trigger.multishot) {
    // Each end starts the next flow. Flows that the trigger itself starts cannot be the first to end.
    std::vector<StepIndex> ends = trigger.fired_by;
    const auto own = std::ranges::stable_partition(
        ends, [&](StepIndex step) { return !std::ranges::binary_search(trigger.starts, step); });
    order_assumed_ |= ends.size() - own.size() > 1;
    for (std::size_t index = 0; index < trigger.starts.size(); ++index)
      HELIO_TRY(graph_.wait(trigger.starts[index], ends[index]));
    return {};
  }
  StepIndex fired = trigger.fired_by.front();
  if (trigger.fired_by.size() > 1) {
    fired = HELIO_TRY(graph_.add({.row = {.line = trigger.line}}));
    for (const StepIndex step : trigger.fired_by) HELIO_TRY(graph_.wait(fired, step));
  }
  for (const StepIndex step : trigger.starts) HELIO_TRY(graph_.wait(step, fired));
  return {};
}

Result<> Triggers::finish(ImportIntake& intake) {
  if (!any_waits_) {
    for (const JobStep& step : graph_.steps()) {
      HELIO_TRY(intake.count(step.row));
      HELIO_TRY(intake.keep(step.row));
    }
    return {};
  }
  for (const auto& [id, trigger] : triggers_) {
    if (!trigger.starts.empty()) HELIO_TRY(link(id, trigger, intake));
  }
  if (order_assumed_)
    intake.report().warnings.emplace_back(
        "the flows that fire a multishot trigger are taken to end in the order of the file");
  auto graph = graph_.finish();
  if (graph) return intake.keep(*std::move(graph));
  return intake.error_at(graph_.steps()[graph.error().front()].row,
                         bad_input("the triggers form a cycle, so this flow waits for its own end").error());
}

}  // namespace heliostat
