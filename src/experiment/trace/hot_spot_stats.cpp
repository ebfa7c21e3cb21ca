// Sweeps a trace through time, following the rate of every pair that is sending.
#include <boost/unordered/unordered_flat_map.hpp>
#include <map>
#include <queue>

#include "experiment/trace/fine_rate.h"
#include "experiment/trace/stats.h"
#include "fabric/need.h"

namespace heliostat {
namespace {

// Keeps sums over any number of rows in range. No fabric comes near it.
constexpr Rate kHighestRowRate = gbps(1'000'000);

Duration to_three_digits(Duration span) {
  Duration unit = 1ns;
  while (span >= unit * 1000) unit *= 10;
  return span - span % unit;
}

class HotSpotSweep {
 public:
  HotSpotSweep(std::size_t tors, Rate link) : link_(fine_rate(link)), sending_(tors), receiving_(tors) {}

  // Rows come in time order.
  void add(const TraceRow& row) {
    end_rows_until(row.start);
    const FineRate rate = std::min<FineRate>(fine_rate(row), fine_rate(kHighestRowRate));
    change(row.start, {row.src, row.dst}, rate);
    endings_.push({row.start + row.duration, {row.src, row.dst}, rate});
  }

  HotSpotStats finish() {
    end_rows_until(Duration::max());
    settle();
    stats_.life_p10 = life_at(10);
    stats_.life_p50 = life_at(50);
    stats_.life_p90 = life_at(90);
    return stats_;
  }

 private:
  using Pair = std::pair<TorId, TorId>;
  struct PairState {
    FineRate rate = 0;
    FineRate settled_rate = 0;  // Which has held since `settled_at`.
    Duration settled_at{};
    Duration hot_since{};
  };
  struct Ending {
    Duration at;
    Pair pair;
    FineRate rate = 0;

    friend bool operator>(const Ending& a, const Ending& b) { return a.at > b.at; }
  };

  void end_rows_until(Duration time) {
    for (; !endings_.empty() && endings_.top().at <= time; endings_.pop()) {
      change(endings_.top().at, endings_.top().pair, -endings_.top().rate);
    }
  }

  void change(Duration time, Pair pair, FineRate step) {
    if (time != now_) settle();
    now_ = time;
    pairs_[pair].rate += step;
    changed_.push_back(pair);
  }

  // Judges an instant only when all its changes are in, so that one row can take over from another.
  void settle() {
    for (const Pair& pair : changed_) {
      const auto found = pairs_.find(pair);
      if (found == pairs_.end()) continue;
      settle_pair(pair, found->second);
      if (found->second.rate == 0) pairs_.erase(found);
    }
    for (const auto& [src, dst] : changed_) {
      stats_.most_circuits_at_a_tor =
          std::max({stats_.most_circuits_at_a_tor, sending_[src], receiving_[dst]});
    }
    changed_.clear();
  }

  void settle_pair(Pair pair, PairState& state) {
    const std::int64_t was_due = circuits_due(state.settled_rate, link_);
    const std::int64_t due = circuits_due(state.rate, link_);
    if (was_due > 0) {
      stats_.bytes += static_cast<double>(state.settled_rate) * in_ms(now_ - state.settled_at) / 8000;
      stats_.circuit_seconds += static_cast<double>(was_due) * in_ms(now_ - state.settled_at) / 1000;
    } else {
      state.hot_since = now_;
    }
    if (was_due > 0 && due == 0) {
      ++stats_.count;
      stats_.lasting += now_ - state.hot_since >= HotSpotStats::kLasting ? 1 : 0;
      ++lives_[to_three_digits(now_ - state.hot_since)];
    }
    stats_.circuits_falling_due += std::max<std::int64_t>(0, due - was_due);
    sending_[pair.first] += due - was_due;
    receiving_[pair.second] += due - was_due;
    state.settled_rate = state.rate;
    state.settled_at = now_;
  }

  [[nodiscard]] Duration life_at(std::uint64_t percent) const {
    std::uint64_t seen = 0;
    for (const auto& [life, count] : lives_) {
      seen += count;
      if (seen * 100 >= stats_.count * percent) return life;
    }
    return 0s;
  }

  std::int64_t link_;  // In bits a second.
  HotSpotStats stats_;
  Duration now_{};
  boost::unordered_flat_map<Pair, PairState> pairs_;
  std::vector<Pair> changed_;  // At `now_`.
  std::priority_queue<Ending, std::vector<Ending>, std::greater<>> endings_;
  IdVector<TorId, std::int64_t> sending_;  // Circuits due.
  IdVector<TorId, std::int64_t> receiving_;
  std::map<Duration, std::uint64_t> lives_;
};

}  // namespace

HotSpotStats measure_hot_spots(const Trace& trace, std::size_t tors, Rate link) {
  HotSpotSweep sweep(tors, link);
  const auto cursor = trace.rows(TorId(0), TorId(tors));
  while (const std::optional<TraceRow> row = cursor->next()) {
    if (row->dst != kAllTors && row->duration > 0s) sweep.add(*row);
  }
  return sweep.finish();
}

}  // namespace heliostat
