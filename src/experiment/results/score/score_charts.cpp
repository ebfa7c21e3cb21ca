#include "experiment/results/score/score_charts.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kMostCellsAcross = 64;
constexpr std::int64_t kTimeBins = 200;
constexpr std::size_t kWorstKept = 10;

std::int64_t in_bytes(Microbits bits) { return static_cast<std::int64_t>(bits / 8'000'000); }
double us_in_ms(std::int64_t us) { return in_ms(std::chrono::microseconds(us)); }

}  // namespace

ScoreCharts::ScoreCharts(std::size_t tors, Duration length)
    : tors_(tors),
      tors_per_cell_((tors + kMostCellsAcross - 1) / kMostCellsAcross),
      side_((tors + tors_per_cell_ - 1) / tors_per_cell_),
      cells_(side_ * side_),
      bin_us_(whole_us(length) / kTimeBins + 1),
      waits_(kTimeBins) {}

void ScoreCharts::add_traffic(TorId src, TorId dst, const PairTimeline& pair) {
  if (pair.offered == 0) return;  // So the trace names this pair, and its ToRs exist.
  Cell& cell = cells_[src.value / tors_per_cell_ * side_ + dst.value / tors_per_cell_];
  cell.offered += pair.offered;
  cell.direct += pair.direct;
}

void ScoreCharts::add_need(TorId src, TorId dst, const ScoredNeed& need) {
  if (need.cold) {
    Waits& bin = waits_[static_cast<std::size_t>(need.onset_us / bin_us_)];
    if (need.met_us == Distribution::kInfinite) {
      bin.never_met += need.levels;
    } else {
      ++bin.met;
      bin.total_us += need.met_us - need.onset_us;
      bin.longest_us = std::max(bin.longest_us, need.met_us - need.onset_us);
    }
  }
  rank({src, dst, need});
}

void ScoreCharts::add(const ScoreCharts& other) {
  for (std::size_t i = 0; i < cells_.size(); ++i) {
    cells_[i].offered += other.cells_[i].offered;
    cells_[i].direct += other.cells_[i].direct;
  }
  for (std::size_t i = 0; i < waits_.size(); ++i) {
    waits_[i].met += other.waits_[i].met;
    waits_[i].never_met += other.waits_[i].never_met;
    waits_[i].total_us += other.waits_[i].total_us;
    waits_[i].longest_us = std::max(waits_[i].longest_us, other.waits_[i].longest_us);
  }
  for (const Miss& miss : other.worst_) rank(miss);
}

void ScoreCharts::rank(const Miss& miss) {
  const auto missed = [](const Miss& entry) { return entry.need.missed; };
  if (missed(miss) <= (worst_.size() < kWorstKept ? 0 : missed(worst_.back()))) return;
  worst_.insert(std::ranges::upper_bound(worst_, missed(miss), std::greater{}, missed), miss);
  if (worst_.size() > kWorstKept) worst_.pop_back();
}

Json ScoreCharts::to_json() const {
  return {{"heat", heat()}, {"waits", waits()}, {"worst_pairs", worst_pairs()}};
}

Json ScoreCharts::heat() const {
  std::vector<std::int64_t> offered;
  std::vector<std::int64_t> direct;
  for (const Cell& cell : cells_) {
    offered.push_back(in_bytes(cell.offered));
    direct.push_back(in_bytes(cell.direct));
  }
  return {{"tors", tors_},
          {"tors_per_cell", tors_per_cell_},
          {"side", side_},
          {"offered_bytes", offered},
          {"direct_bytes", direct}};
}

Json ScoreCharts::waits() const {
  Json bins = Json::array();
  for (std::int64_t from_us = 0; const Waits& bin : waits_) {
    if (bin.met + bin.never_met > 0) {
      bins.push_back({{"onset_ms", us_in_ms(from_us)},
                      {"mean_ms", bin.met > 0 ? Json(us_in_ms(bin.total_us / bin.met)) : Json()},
                      {"max_ms", bin.met > 0 ? Json(us_in_ms(bin.longest_us)) : Json()},
                      {"never_met", bin.never_met}});
    }
    from_us += bin_us_;
  }
  return bins;
}

Json ScoreCharts::worst_pairs() const {
  Json rows = Json::array();
  for (const auto& [src, dst, need] : worst_) {
    const bool met = need.met_us != Distribution::kInfinite;
    rows.push_back({{"src", src.value},
                    {"dst", dst.value},
                    {"circuit", need.k},
                    {"onset_ms", us_in_ms(need.onset_us)},
                    {"wait_ms", met ? Json(us_in_ms(need.met_us - need.onset_us)) : Json()},
                    {"breaks", need.breaks},
                    {"missed_bytes", in_bytes(need.missed)}});
  }
  return rows;
}

}  // namespace heliostat
