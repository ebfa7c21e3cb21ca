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
  follow(run_.lit_on_guess, last.lit_on_guess, record.guesses.lit_on_guess);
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
  return {{"circuits_lit", run_.lit_on_guess}, {"sources", sources}};
}

}  // namespace heliostat
