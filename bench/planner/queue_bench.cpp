// How long needs wait for the planner's thread. One planner bears the whole load of a trace in real time,
// with no other part of a cluster, so a fabric of any size takes two cores.
//
//   queue_bench TRACE TORS [STALLING_SWITCHES] [PERCENT]
//
// So many switches stop and wake in turn, for 5 to 60 ms each time. The trace plays at PERCENT of its speed,
// which stands in for a slower or faster core.
#include <fmt/format.h>

#include <boost/range/algorithm_ext/erase.hpp>
#include <ctime>
#include <deque>
#include <map>
#include <thread>
#include <unordered_map>

#include "base/random.h"
#include "base/work_list.h"
#include "formats/trace.h"
#include "runtime/system/clock.h"
#include "runtime/threaded_planner.h"

namespace heliostat {
namespace {

constexpr Duration kBatch = 1ms;
constexpr Duration kWarmUp = 500ms;
constexpr Duration kShortestNeed = 50ms;
constexpr Duration kStallShowsAfter = 7ms;  // As StallWatch finds it at a switch that is slow.

std::uint64_t key_of(TorId src, TorId dst) { return (std::uint64_t{src.value} << 32) | dst.value; }

// What the leader hears at one time.
struct Batch {
  DemandRows rows;
  std::vector<std::uint64_t> needs;  // Pairs that have begun to want circuits.
};

std::vector<Batch> make_batches(const Trace& trace, const Fabric& fabric, std::int64_t percent) {
  struct Edge {
    TraceRow row;
    bool begins = false;
  };
  const auto batch_of = [&](Duration at) { return static_cast<std::size_t>(at * 100 / percent / kBatch); };
  std::vector<std::vector<Edge>> edges(batch_of(trace.length()) + 1);
  const auto cursor = trace.rows(TorId(0), TorId(fabric.tors));
  while (const std::optional<TraceRow> row = cursor->next()) {
    if (row->duration == 0s) continue;
    edges[batch_of(row->start)].push_back({*row, true});
    edges[batch_of(row->start + row->duration)].push_back({*row, false});
  }
  edges.pop_back();  // All rows end there.

  std::vector<DemandRow> rows;
  for (const TorId src : id_range<TorId>(0, fabric.tors)) rows.push_back({src, Rate(), fabric.buffer});
  WorkList<TorId> changed(fabric.tors);
  std::vector<Batch> batches(edges.size());
  for (std::size_t at = 0; at < edges.size(); ++at) {
    for (const auto& [flow, begins] : edges[at]) {
      DemandRow& row = rows[flow.src.value];
      const Rate rate(mul_div(flow.bytes.value, 8, std::max<std::int64_t>(flow.duration / 1us, 1)));
      const bool heavy = rate >= fabric.planner.threshold(fabric.link);
      if (heavy) changed.add(flow.src);  // Hosts send a light pair's news with the next row.
      if (flow.dst == kAllTors) {
        row.remainder = begins ? rate : Rate();
        continue;
      }
      boost::remove_erase_if(row.pairs, [&](PairDemand pair) { return pair.dst == flow.dst; });
      if (!begins || row.pairs.size() == kUsualRowEntries) continue;
      row.pairs.insert(std::ranges::lower_bound(row.pairs, flow.dst, {}, &PairDemand::dst), {flow.dst, rate});
      if (rate > fabric.link / 2 && flow.duration >= kShortestNeed)
        batches[at].needs.push_back(key_of(flow.src, flow.dst));
    }
    changed.drain([&](TorId src) { batches[at].rows.add(rows[src.value].view()); });
  }
  return batches;
}

// Lights each circuit a dark time after it has heard of it.
struct Switch {
  Time turns_at = kNever;  // When it next stops or wakes.
  Time stopped_at = kNever;
  bool seems_stalled = false;
  std::vector<Circuit> unheard;
  std::deque<std::pair<Time, std::vector<Circuit>>> turning;
};

// From the start of each need until something has happened to it.
class Waits {
 public:
  void begin(Time now, std::uint64_t pair) { since_[pair] = now; }
  void end(Time now, TorId src, TorId dst) {
    if (const auto need = since_.extract(key_of(src, dst))) waits_.push_back(now - need.mapped());
  }
  void print(std::string_view label) {
    std::ranges::sort(waits_);
    if (waits_.empty()) return;
    const auto at = [&](std::size_t percent) { return in_ms(waits_[(waits_.size() - 1) * percent / 100]); };
    fmt::print("{:8} {} needs, p50 {:.1f} ms, p90 {:.1f}, p99 {:.1f}\n", label, waits_.size(), at(50), at(90),
               at(99));
  }

 private:
  std::unordered_map<std::uint64_t, Time> since_;
  std::vector<Duration> waits_;
};

Duration processor_time(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return time.tv_sec * 1s + time.tv_nsec * 1ns;
}
Duration time_of_other_threads() {
  return processor_time(CLOCK_PROCESS_CPUTIME_ID) - processor_time(CLOCK_THREAD_CPUTIME_ID);
}

class Bench {
 public:
  Bench(const Fabric& fabric, std::size_t stalling)
      : fabric_(fabric), planner_(maker_(fabric, Wiring(fabric), clock_now())) {
    std::ranges::for_each(Wiring(fabric).spines(), [&](SpineId spine) { switches_[spine] = {}; });
    while (stalling > 0) {
      auto& [spine, each] = *std::next(switches_.begin(), random_.between(0, std::ssize(switches_) - 1));
      if (std::exchange(each.turns_at, kLongAgo) != kNever) continue;
      planner_->observe(seen::Slow{spine, true});
      --stalling;
    }
  }

  void play(const std::vector<Batch>& batches) {
    std::this_thread::sleep_for(1s);  // For this planner and the next to be built.
    const Time start = clock_now();
    const Duration used = time_of_other_threads();
    std::vector<RowView> views;
    for (std::size_t next = 0; next < batches.size(); std::this_thread::sleep_for(50us)) {
      const Time now = clock_now();
      for (; next < batches.size() && start + kBatch * static_cast<std::int64_t>(next) <= now; ++next) {
        views.clear();
        std::ranges::copy(batches[next].rows.views(), std::back_inserter(views));
        planner_->set_demand(now, views);
        if (now >= start + kWarmUp) {
          for (const std::uint64_t pair : batches[next].needs) events_.push_back({now, pair});
        }
      }
      take_stages(now);
      for (auto& [spine, each] : switches_) advance(now, spine, each);
    }
    fmt::print("The planner's thread computed for {}% of the time, and made {} stages.\n",
               (time_of_other_threads() - used) * 100 / (clock_now() - start), stages_);
  }

  void print() const {
    Waits planned;
    Waits lit;
    for (const auto& [at, pair, circuit, is_lit] : events_) {
      if (circuit) {
        (is_lit ? lit : planned).end(at, circuit->src, circuit->dst);
      } else {
        planned.begin(at, pair);
        lit.begin(at, pair);
      }
    }
    planned.print("Planned");
    lit.print("Lit");
  }

 private:
  // They are judged afterwards, so that the loop stays quick.
  struct Event {
    Time at;
    std::uint64_t need = 0;
    std::optional<Circuit> circuit;
    bool is_lit = false;
  };

  void take_stages(Time now) {
    for (bool more = true; more;) {
      const Plan plan = planner_->plan(now);
      more = plan.more_ready;
      stages_ += plan.stage.changes.empty() ? 0 : 1;
      for (const auto [spine, src, dst] : plan.stage.changes) {
        if (dst == kNoTor) continue;
        switches_[spine].unheard.push_back({spine, src, dst});
        events_.push_back({.at = now, .circuit = Circuit{spine, src, dst}});
      }
    }
  }

  void advance(Time now, SpineId spine, Switch& each) {
    if (now >= each.turns_at) {
      each.turns_at = now + 1us * random_.between(5'000, 60'000);
      each.stopped_at = each.stopped_at == kNever ? now : kNever;
    }
    const bool seems_stalled = each.stopped_at <= now - kStallShowsAfter;
    if (std::exchange(each.seems_stalled, seems_stalled) != seems_stalled)
      planner_->observe(seen::Stalled{spine, seems_stalled});
    if (each.stopped_at != kNever) return;
    if (!each.unheard.empty())
      each.turning.emplace_back(now + fabric_.demand_aware.reconfiguration, std::exchange(each.unheard, {}));
    for (; !each.turning.empty() && each.turning.front().first <= now; each.turning.pop_front()) {
      for (const Circuit& circuit : each.turning.front().second)
        events_.push_back({.at = now, .circuit = circuit, .is_lit = true});
      planner_->observe(seen::Lit{std::move(each.turning.front().second)});
    }
  }

  const Fabric& fabric_;
  PlannerMaker maker_ = planners_on_own_threads(fabric_, [] {});
  std::unique_ptr<Planner> planner_;
  Random random_{1};
  std::map<SpineId, Switch> switches_;
  std::deque<Event> events_;
  int stages_ = 0;
};

int run(const std::vector<std::string>& words) {
  const auto number = [&](std::size_t at, std::size_t usual) {
    return at < words.size() ? std::strtoul(words[at].c_str(), nullptr, 10) : usual;
  };
  Fabric fabric;
  fabric.tors = number(1, 0);
  fabric.buffer = mib(512);
  const std::size_t stalling = number(2, 0);
  const auto percent = static_cast<std::int64_t>(number(3, 100));
  if (fabric.tors < 2 || stalling > fabric.demand_aware.spines || percent <= 0) {
    fmt::print(stderr, "usage: queue_bench TRACE TORS [STALLING_SWITCHES] [PERCENT]\n");
    return 2;
  }
  const Result<Trace> trace = Trace::load(words[0], fabric.tors);
  if (!trace) {
    fmt::print(stderr, "{}\n", trace.error().message);
    return 2;
  }
  const std::vector<Batch> batches = make_batches(*trace, fabric, percent);
  Bench bench(fabric, stalling);
  bench.play(batches);
  bench.print();
  return 0;
}

}  // namespace
}  // namespace heliostat

// NOLINTNEXTLINE(bugprone-exception-escape): a benchmark may end on one.
int main(int count, char** words) { return heliostat::run({words + 1, words + count}); }
