#include "formats/jobs/job_rows.h"

namespace heliostat {

Result<std::uint32_t> JobRows::group_named(std::string_view text) {
  constexpr std::size_t kMostMembers = 1 << 24;
  if (const auto known = groups_.find(std::string(text)); known != groups_.end()) return known->second;
  const auto listed = TorGroup::parse(text, tors_);
  if (!listed) return bad_input("tors: {}", listed.error().message);
  group_members_ += listed->size();  // Repeats count, as they take as long to read.
  if (group_members_ > kMostMembers)
    return bad_input("tors: a trace's different groups may have at most {} ToRs in all", kMostMembers);
  return groups_[std::string(text)] = graph_.number_of(TorGroup(*listed));
}

Result<> JobRows::add(const TraceRow& row, const JobCells& cells) {
  const std::uint32_t group = cells.collective ? HELIO_TRY(group_named(cells.tors)) : 0;
  const StepIndex step = HELIO_TRY(graph_.add({row, cells.delay, group, cells.collective, cells.announced}));
  needs_graph_ |= !cells.after.empty() || cells.collective || cells.announced;
  if (!cells.id.empty()) {
    if (std::ranges::any_of(cells.id, is_blank) || cells.id.size() > kMaxNameBytes)
      return bad_input("id: {} must be one word of up to {} bytes", in_quotes(cells.id), kMaxNameBytes);
    const auto [known, is_new] = ids_.try_emplace(std::string(cells.id), step);
    if (!is_new)
      return bad_input("id: {} is also the id of line {}", in_quotes(cells.id),
                       graph_.steps()[known->second].row.line);
    if (const auto waiters = waiters_of_unknown_.find(known->first); waiters != waiters_of_unknown_.end()) {
      for (const StepIndex waiter : waiters->second) HELIO_TRY(graph_.wait(waiter, step));
      waiters_of_unknown_.erase(waiters);
    }
  }
  split_words(cells.after, words_);
  waits_ += words_.size();
  if (waits_ > kMaxJobWaits || waiters_of_unknown_.size() > kMaxJobSteps)
    return bad_input("after: a trace's rows may wait for at most {} ids in all, and {} different ones",
                     kMaxJobWaits, kMaxJobSteps);
  for (const std::string_view word : words_) {
    const std::string id(word);
    if (const auto known = ids_.find(id); known != ids_.end()) {
      HELIO_TRY(graph_.wait(step, known->second));
    } else {
      waiters_of_unknown_[id].push_back(step);
    }
  }
  return {};
}

Result<JobGraph> JobRows::finish() {
  constexpr std::size_t kMostLinesNamed = 8;
  const auto line_of = [&](StepIndex step) { return graph_.steps()[step].row.line; };
  if (!waiters_of_unknown_.empty()) {
    const auto& [id, waiters] = *std::ranges::min_element(waiters_of_unknown_, {}, [](const auto& entry) {
      return std::tie(entry.second.front(), entry.first);
    });
    return bad_input("{}:{}: after: no row has the id {}{}", path_, line_of(waiters.front()), in_quotes(id),
                     id.find_first_of(",;|") == std::string::npos ? "" : "; part ids with spaces");
  }
  auto graph = graph_.finish();
  if (graph) return *std::move(graph);
  const std::vector<StepIndex>& cycle = graph.error();
  std::string way;
  for (const StepIndex step : cycle | std::views::drop(1) | std::views::take(kMostLinesNamed))
    way += fmt::format("{} line {}", way.empty() ? ", by way of" : ",", line_of(step));
  if (cycle.size() > kMostLinesNamed + 1)
    way += fmt::format(" and {} more", cycle.size() - kMostLinesNamed - 1);
  return bad_input("{}:{}: after: the row is in a cycle: it waits for itself{}", path_,
                   line_of(cycle.front()), way);
}

}  // namespace heliostat
