#include "experiment/results/record/guess_tally.h"

namespace heliostat {

void GuessTally::take(NodeId replica, const Record& record, bool in_run) {
  const auto [entry, first] = last_.try_emplace(replica);
  Totals& last = entry->second;
  if (last.boot != record.incarnation) last = {record.incarnation};
  const bool counts = in_run && record.leading && !first;
  const auto follow = [&](std::uint64_t& sum, std::uint64_t& before, std::uint64_t now) {
    // A job's counts begin again if it was forgotten meanwhile.
    if (counts) sum += now >= before ? now - before : now;
    before = now;
  };
  for (const GuessScore& score : record.guesses.sources) {
    const std::pair key(score.job, score.source);
    GuessScore& sum = run_.sources[key];
    GuessScore& before = last.sources[key];
    for (const auto count : {&GuessScore::right, &GuessScore::wrong, &GuessScore::acted_right,
                             &GuessScore::acted_wrong, &GuessScore::late})
      follow(sum.*count, before.*count, score.*count);
  }
}

Json GuessTally::to_json() const {
  Json sources = Json::array();
  for (const auto& [key, score] : run_.sources) {
    if (score.right + score.wrong + score.late == 0) continue;
    sources.push_back({{"kind", key.first ? "job" : "learner"},
                       {"name", key.second},
                       {"right", score.right},
                       {"wrong", score.wrong},
                       {"late", score.late},
                       {"acted_right", score.acted_right},
                       {"acted_wrong", score.acted_wrong}});
  }
  return sources;
}

void GuessedCircuits::add(const StageCommitted& event) {
  newest_stage_ = std::max(newest_stage_, event.epoch);
  for (const std::uint32_t index : event.guesses) {
    if (index >= event.stage.changes.size()) continue;
    guessed_.emplace(event.epoch, event.stage.changes[index].spine, event.stage.changes[index].src);
  }
}

void GuessedCircuits::add(const CircuitUp& event) {
  constexpr Duration kLongestWaitForStage = 1s;
  unmatched_.emplace_back(event.at, Key(event.epoch, event.circuit.spine, event.circuit.src));
  match(event.at - kLongestWaitForStage);
}

std::int64_t GuessedCircuits::lit() {
  match(kNever);
  return lit_;
}

void GuessedCircuits::match(Time give_up_before) {
  for (; !unmatched_.empty(); unmatched_.pop_front()) {
    const auto& [at, key] = unmatched_.front();
    if (std::get<Epoch>(key) > newest_stage_ && at >= give_up_before) return;
    lit_ += static_cast<std::int64_t>(guessed_.erase(key));
  }
}

}  // namespace heliostat
