// What a need costs the planner, on hot pairs that come and go as in `trace generate`.
//
// ns_a_need counts all of the planner's time. burst_ms runs from a burst's rows, which come in slices as they
// do live and find the caches cold, until 97% of its needs have been staged. ns_a_unit is what a unit of work
// really took.
#include <benchmark/benchmark.h>

#include <boost/range/algorithm_ext/erase.hpp>
#include <deque>
#include <functional>
#include <numeric>
#include <set>

#include "base/random.h"
#include "control/planner/planner.h"

namespace heliostat {
namespace {

using Clock = std::chrono::steady_clock;

struct Shape {
  int mean_ports = 0;
  int most_ports = 0;
  double together = 0;  // The share of pairs that move in bursts.
  int background_gbps = 1000;
  Policy policy = Policy::kAdaptive;
  std::size_t ports = 0;     // If not 0, spines are of two stages.
  bool duplex = ports != 0;  // Each hot pair then sends as much back.
  bool foreseen = false;     // Each hot pair is guessed before it starts, as when traffic repeats.
};

using PairKey = std::pair<TorId, TorId>;

constexpr Duration kTick = 500us;
constexpr int kTicksOfLife = 600;
constexpr std::size_t kTicksOfLead = 100;    // Of a guess.
constexpr std::size_t kRowsPerStage = 1024;  // As the planner's thread takes them.

// What changes in one tick.
struct News {
  DemandRows rows;
  std::vector<Expectation> started;
  std::int64_t needs = 0;
  std::set<PairKey> burst;
};

class Traffic {
 public:
  Traffic(std::size_t tors, Shape shape) : shape_(shape), used_(2 * tors), changed_(tors, true) {
    for (const TorId src : id_range<TorId>(0, tors)) {
      rows_.push_back({src, Rate(), mib(128)});
      for (int light = 0; light < 2; ++light) add(src, any_tor(), Rate(random_.between(1'600, 6'000)));
    }
    for (std::size_t ports = 0; ports < tors * static_cast<std::size_t>(shape.mean_ports);) {
      const int width = random_.chance(0.7) ? 1 : random_.chance(0.6) ? 2 : 3;
      (random_.chance(shape.together) ? together_ : apart_).push_back(start(width));
      ports += static_cast<std::size_t>(needs_of(width));
    }
  }

  // As in `trace generate`, this comes once the first circuits are lit.
  void start_background() {
    for (DemandRow& row : rows_) row.remainder = gbps(shape_.background_gbps);
    changed_.assign(changed_.size(), true);
  }

  News drift() {
    std::int64_t needs = 0;
    for (std::size_t ends = 0; ends < apart_.size() / kTicksOfLife; ++ends) {
      Pair& pair = apart_[random_.below(apart_.size())];
      end(pair);
      needs += needs_of((pair = start(pair.width)).width);
    }
    return take_news(needs);
  }
  News shift() {
    std::int64_t needs = 0;
    for (const Pair& pair : together_) end(pair);
    for (Pair& pair : together_) needs += needs_of((pair = start(pair.width)).width);
    News news = take_news(needs);
    for (const Pair& pair : together_) {
      news.burst.emplace(pair.src, pair.dst);
      if (two_way()) news.burst.emplace(pair.dst, pair.src);
    }
    return news;
  }

 private:
  struct Pair {
    TorId src;
    TorId dst;
    int width = 0;
  };

  News take_news(std::int64_t needs) {
    News news{.started = std::exchange(started_, {}), .needs = needs};
    for (const DemandRow& row : rows_) {
      if (changed_[row.src.value]) news.rows.add(row.view());
    }
    changed_.assign(changed_.size(), false);
    return news;
  }

  // Low numbers are more popular, and are scattered by an odd multiplier.
  TorId any_tor() {
    return TorId(random_.below(1 + random_.below(rows_.size())) * 2'654'435'761 % rows_.size());
  }
  [[nodiscard]] bool two_way() const { return shape_.duplex; }
  [[nodiscard]] int needs_of(int width) const { return two_way() ? 2 * width : width; }
  int& used(TorId tor, bool receives) {
    return used_[(2 * std::size_t{tor.value}) + (receives && !two_way() ? 1 : 0)];
  }
  TorId with_room(bool receives, int width) {
    while (true) {
      if (const TorId tor = any_tor(); used(tor, receives) + width <= shape_.most_ports) return tor;
    }
  }

  bool add(TorId src, TorId dst, Rate rate) {
    auto& pairs = rows_[src.value].pairs;
    const auto place = std::ranges::lower_bound(pairs, dst, {}, &PairDemand::dst);
    if (src == dst || (place != pairs.end() && place->dst == dst)) return false;
    pairs.insert(place, {dst, rate});
    changed_[src.value] = true;
    return true;
  }
  Pair start(int width) {
    while (true) {
      const Pair pair{with_room(false, width), with_room(true, width), width};
      const Rate rate = gbps(100) * width - Rate(random_.between(2'000, 35'000));
      if (!add(pair.src, pair.dst, rate)) continue;
      if (two_way()) add(pair.dst, pair.src, rate);
      started_.push_back({pair.src, pair.dst, static_cast<std::uint8_t>(width), 100});
      used(pair.src, false) += width;
      used(pair.dst, true) += width;
      return pair;
    }
  }
  void remove(TorId src, TorId dst) {
    boost::remove_erase_if(rows_[src.value].pairs, [&](PairDemand each) { return each.dst == dst; });
    changed_[src.value] = true;
  }
  void end(Pair pair) {
    remove(pair.src, pair.dst);
    if (two_way()) remove(pair.dst, pair.src);
    used(pair.src, false) -= pair.width;
    used(pair.dst, true) -= pair.width;
  }

  Shape shape_;
  Random random_{1};
  std::vector<DemandRow> rows_;
  std::vector<int> used_;
  std::vector<bool> changed_;
  std::vector<Expectation> started_;
  std::vector<Pair> apart_;
  std::vector<Pair> together_;
};

// tests/e2e/test_planner_cost.py counts the instructions within this.
[[gnu::noinline]] void counted_by_callgrind(const std::function<void()>& action) {
  action();
  benchmark::ClobberMemory();
}

// And apart from those, the ones that a burst's needs wait for.
[[gnu::noinline]] void awaited_in_a_burst(const std::function<void()>& action) {
  benchmark::ClobberMemory();  // Or the compiler would merge the two.
  action();
  benchmark::ClobberMemory();
}

// Eight hosts meter side by side, and each sends a burst in pieces of 64 rows.
std::vector<RowView> in_order_of_arrival(const DemandRows& rows) {
  std::vector<std::size_t> order(rows.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {},
                           [&](std::size_t index) { return index % ((rows.size() + 7) / 8) / 64; });
  std::vector<RowView> views;
  std::ranges::transform(order, std::back_inserter(views), [&](std::size_t index) { return rows[index]; });
  return views;
}

// A planner whose switches light every circuit a dark time after its stage.
class TimedPlanner {
 public:
  TimedPlanner(const Fabric& fabric, bool foresees)
      : planner_(make_planner(fabric, Wiring(fabric), now_)), foresees_(foresees) {}

  void take(News news) {
    if (!foresees_) return tick(news);
    timed([&] { planner_->observe(seen::Expected{news.started}); });
    ahead_.push_back(std::move(news));
    tick(ahead_.front());
    for (Expectation& guess : ahead_.front().started) guess.circuits = 0;
    timed([&] { planner_->observe(seen::Expected{ahead_.front().started}); });
    ahead_.pop_front();
  }

  bool counting = false;
  Duration busy{};
  std::uint64_t work = 0;
  std::int64_t needs = 0;
  std::int64_t moves = 0;
  std::vector<Duration> bursts;

 private:
  void tick(const News& news) {
    now_ += kTick;
    needs += news.needs;
    std::int64_t awaited = news.burst.empty() ? 0 : news.needs * 97 / 100;
    const std::vector<RowView> views = in_order_of_arrival(news.rows);
    const Duration before = busy;
    Duration until_staged{};
    timed([&] {
      for (; !lighting_.empty() && lighting_.front().first <= now_; lighting_.pop_front())
        planner_->observe(seen::Lit{lighting_.front().second});
    });
    std::span left(views);
    for (Time next = now_; next <= now_ || !left.empty();) {
      const std::span slice = left.first(std::min(left.size(), kRowsPerStage));
      left = left.subspan(slice.size());
      Plan plan;
      const auto step = [&] {
        planner_->set_demand(now_, slice);
        plan = planner_->plan(now_);
      };
      timed([&] { awaited > 0 ? awaited_in_a_burst(step) : step(); });
      next = plan.next;
      work += plan.work;
      std::vector<Circuit>& circuits = lighting_.emplace_back(now_ + 10ms, std::vector<Circuit>()).second;
      if (awaited > 0) until_staged = busy - before;
      for (const auto [spine, src, dst] : plan.stage.changes) {
        if (dst != kNoTor) circuits.push_back({spine, src, dst});
        awaited -= news.burst.contains({src, dst}) ? 1 : 0;
      }
      moves += std::ssize(circuits);
    }
    if (!news.burst.empty()) bursts.push_back(until_staged);
  }

  void timed(const std::function<void()>& action) {
    const Clock::time_point start = Clock::now();
    counting ? counted_by_callgrind(action) : action();
    busy += Clock::now() - start;
  }

  Time now_{1000s};
  std::unique_ptr<Planner> planner_;
  bool foresees_;
  std::deque<News> ahead_{kTicksOfLead};
  std::deque<std::pair<Time, std::vector<Circuit>>> lighting_;
};

void needs(benchmark::State& state, Shape shape) {
  Fabric fabric;
  fabric.tors = static_cast<std::size_t>(state.range());
  fabric.planner.policy = shape.policy;
  fabric.demand_aware.ports = shape.ports;
  fabric.demand_aware.duplex = shape.duplex;
  Traffic traffic(fabric.tors, shape);
  TimedPlanner planner(fabric, shape.foreseen);
  for (int tick = 0; tick < kTicksOfLife; ++tick) {
    if (tick == kTicksOfLife / 6) traffic.start_background();
    planner.take(traffic.drift());
  }
  planner.counting = true;
  planner.busy = {};
  planner.work = 0;
  planner.needs = planner.moves = 0;
  std::vector<char> other_data(4 << 20);
  while (state.KeepRunning()) {
    News burst = traffic.shift();
    std::ranges::fill(other_data, static_cast<char>(burst.needs));
    benchmark::DoNotOptimize(other_data);
    planner.take(std::move(burst));
    for (int tick = 0; tick < kTicksOfLife; ++tick) planner.take(traffic.drift());
  }
  const std::int64_t needs = planner.needs;
  std::vector<Duration>& bursts = planner.bursts;
  std::ranges::sort(bursts);
  const auto per = [](auto total, auto count) {
    return static_cast<double>(total) / static_cast<double>(count);
  };
  state.counters["needs"] = static_cast<double>(needs);
  state.counters["units"] = static_cast<double>(planner.work);
  state.counters["ns_a_need"] = per(planner.busy.count(), needs);
  state.counters["ns_a_unit"] = per(planner.busy.count(), planner.work);
  state.counters["burst_ms"] = bursts.empty() ? 0 : in_ms(bursts[bursts.size() / 2]);
  state.counters["moves_a_need"] = per(planner.moves, needs);
}

constexpr Shape kForeseen{
    .mean_ports = 11, .most_ports = 14, .together = 0.2, .background_gbps = 2100, .foreseen = true};

BENCHMARK_CAPTURE(needs, foreseen, kForeseen)->Arg(4096)->Iterations(7);
BENCHMARK_CAPTURE(needs, counted_foreseen, kForeseen)->Arg(1024)->Iterations(2);
BENCHMARK_CAPTURE(needs, drift, Shape{6, 12, 0})->Arg(4096)->Arg(16384)->Iterations(7);
BENCHMARK_CAPTURE(needs, squeeze, Shape{11, 14, 0.2, 2100})->Arg(4096)->Arg(16384)->Iterations(7);
BENCHMARK_CAPTURE(needs, shift, Shape{6, 12, 1})->Arg(4096)->Arg(16384)->Iterations(7);
BENCHMARK_CAPTURE(needs, duplex_squeeze, Shape{11, 14, 0.2, 2100, Policy::kAdaptive, 576})
    ->Arg(4096)
    ->Iterations(7);
BENCHMARK_CAPTURE(needs, duplex_shift, Shape{6, 12, 1, 1000, Policy::kAdaptive, 576})
    ->Arg(4096)
    ->Iterations(7);
BENCHMARK_CAPTURE(needs, cabled_shift, Shape{6, 12, 1, 1000, Policy::kAdaptive, 300, false})
    ->Arg(4096)
    ->Iterations(7);
BENCHMARK_CAPTURE(needs, counted_cabled, Shape{6, 12, 1, 1000, Policy::kAdaptive, 160, false})
    ->Arg(1024)
    ->Iterations(2);
BENCHMARK_CAPTURE(needs, counted_drift, Shape{6, 12, 0})->Arg(1024)->Iterations(2);
BENCHMARK_CAPTURE(needs, counted_squeeze, Shape{11, 14, 0.2, 2100})->Arg(1024)->Iterations(2);
BENCHMARK_CAPTURE(needs, counted_fillers, Shape{6, 12, 0, 3400})->Arg(1024)->Iterations(2);
BENCHMARK_CAPTURE(needs, counted_shift, Shape{6, 12, 1})->Arg(1024)->Iterations(2);
BENCHMARK_CAPTURE(needs, counted_duplex, Shape{11, 14, 0.2, 2100, Policy::kAdaptive, 160})
    ->Arg(1024)
    ->Iterations(2);
BENCHMARK_CAPTURE(needs, helios_drift, Shape{6, 12, 0, 1000, Policy::kHelios})
    ->Arg(256)
    ->Arg(4096)
    ->Iterations(7);
BENCHMARK_CAPTURE(needs, helios_squeeze, Shape{11, 14, 0.2, 2100, Policy::kHelios})
    ->Arg(256)
    ->Arg(4096)
    ->Iterations(7);

}  // namespace
}  // namespace heliostat

BENCHMARK_MAIN();
