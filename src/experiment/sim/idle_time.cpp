#include "experiment/sim/idle_time.h"

#include <numeric>

#include "control/forecast/forecaster.h"
#include "emulation/data_plane/rotor_wait.h"

namespace heliostat {
namespace {

constexpr Duration kShortestSettling = 1s;
constexpr std::int64_t kPeriodsToSettle = 20;
// Past the wait for a leader to hit, and the grace that a follower gives a slow one.
constexpr Duration kRecoveryBeyondLeases = 10s;
constexpr Duration kLeadBeforeWork = 100ms;
constexpr Duration kUsualCutUnit = 1s;
constexpr Duration kLargestCutUnit = 8s;
// Traffic that one link would carry in less than this is not worth a circuit, and teaches the forecaster
// nothing.
constexpr Duration kLeastWorthLearning = 100us;

// Something happens at `from`, and is over by `until`.
struct BusySpan {
  Duration from{};
  Duration until{};
};

// Until the estimates of demand have decayed and the planner has done all that it will.
Duration settling_time(const Fabric& fabric) {
  const PlannerSettings& planner = fabric.planner;
  const Duration slowest =
      std::max({fabric.control.report_period, fabric.control.stale_after, fabric.data_plane.frame_period,
                fabric.demand_aware.reconfiguration, fabric.rehearsal.hop,
                planner.plans_in_rounds() ? planner.blackout_period : planner.stage_deadline});
  return std::max(
      {kShortestSettling, kPeriodsToSettle * slowest, (kIdleMemoryFlights + 18) * fabric.flight_time()});
}

// Cuts are multiples of this, so that periodic work resumes in the phase that it would have had.
Duration cut_unit(const Site& site) {
  const Fabric& fabric = site.fabric;
  Duration unit = kUsualCutUnit;
  for (const Duration period :
       {fabric.control.report_period, fabric.data_plane.longest_step(), fabric.data_plane.frame_period,
        fabric.planner.plans_in_rounds() ? fabric.planner.blackout_period : kIdleSweepPeriod,
        fabric.control.heartbeat() / 2, rotor_cycle(site)}) {
    if (period == 0s) continue;
    const std::int64_t times = period.count() / std::gcd(unit.count(), period.count());
    if (times <= kLargestCutUnit / unit) unit *= times;
  }
  return unit;
}

class CutFinder {
 public:
  CutFinder(const Experiment& experiment, const Site& site, std::int64_t slack)
      : experiment_(experiment),
        fabric_(experiment.fabric),
        slack_(slack),
        unit_(cut_unit(site)),
        margin_(settling_time(fabric_)),
        sends_until_(fabric_.tors),
        receives_until_(fabric_.tors) {
    if (!experiment.faults.empty()) margin_ += kRecoveryBeyondLeases + 3 * fabric_.control.lease;
    busy_until_ = padded(margin_);
  }

  IdleCuts run() && {
    const std::vector<BusySpan> others = other_events();
    auto other = others.begin();
    const Duration last = std::max(experiment_.trace.length(), others.empty() ? 0s : others.back().from);
    const auto rows = experiment_.trace.rows(TorId(0), TorId(fabric_.tors));
    for (auto row = rows->next(); row && busy_until_ < last; row = rows->next()) {
      for (; other != others.end() && other->from < row->start; ++other) take(*other);
      take_row(*row);
    }
    for (; other != others.end(); ++other) take(*other);
    return std::move(cuts_);
  }

 private:
  [[nodiscard]] Duration padded(Duration span) const {
    return std::min(span, kMaxTraceLength / slack_) * slack_;
  }

  // From when each is told until its traffic, true or false, would be over. Those that overlap are merged.
  [[nodiscard]] std::vector<BusySpan> notice_spans() const {
    std::vector<BusySpan> spans;
    for (NoticeFile::Cursor rows(experiment_.notices); const std::optional<NoticeRow> row = rows.next();) {
      if (spans.empty() || row->told > spans.back().until) spans.push_back({row->told, row->told});
      const Duration over = std::max(row->told, row->start + row->duration);
      spans.back().until = std::max(spans.back().until, over + padded(std::max(margin_, kForecastMemory)));
    }
    return spans;
  }

  // In order of `from`.
  [[nodiscard]] std::vector<BusySpan> other_events() const {
    std::vector<BusySpan> spans = notice_spans();
    spans.reserve(experiment_.faults.size());
    for (const Fault& fault : experiment_.faults) spans.push_back({fault.at, fault.at + padded(margin_)});
    if (experiment_.schedule) {
      // A recorded stage falls within the time kept for its traffic, so its replay has the same cuts.
      const bool brief = experiment_.schedule->staged && experiment_.faults.empty();
      const Duration margin = padded(brief ? settling_time(fabric_) / 2 : margin_);
      for (const ScheduleStep& step : experiment_.schedule->steps)
        spans.push_back({step.at, step.at + margin});
    }
    std::ranges::sort(spans, {}, &BusySpan::from);
    return spans;
  }

  // A flow is taken to get half of a link or of its server's, and each of its ToRs a quarter of what all its
  // links could carry.
  Duration time_to_drain(const TraceRow& row) {
    if (row.duration > 0s) return 0s;
    const auto time_at = [&](Rate rate) { return std::min(row.bytes, rate * kMaxTraceLength) / rate; };
    const Rate all_links =
        std::min(fabric_.servers, fabric_.link * static_cast<std::int64_t>(fabric_.spine_count()));
    const auto queue_at = [&](Duration& until) {
      return until = std::min(std::max(until, row.start) + time_at(all_links / 4), kMaxTraceLength);
    };
    const Duration sent = queue_at(sends_until_[row.src]);
    const Duration received = row.dst == kAllTors ? sent : queue_at(receives_until_[row.dst]);
    const Rate server = fabric_.servers / std::max<std::int64_t>(row.servers.per_tor, 1);
    return std::max(time_at(std::max(std::min(fabric_.link, server) / 2, Rate(1))),
                    std::max(sent, received) - row.start);
  }

  void take_row(const TraceRow& row) {
    if (row.start > busy_until_) since_rest_ = Bytes();
    since_rest_ += row.bytes;
    const bool learnt =
        fabric_.planner.learning != Learning::kNone && since_rest_ > fabric_.link * kLeastWorthLearning;
    const Duration margin = learnt ? std::max(margin_, kForecastMemory) : margin_;
    take({row.start, row.start + row.duration + padded(time_to_drain(row) + margin)});
  }

  void take(BusySpan span) {
    const Duration length = (span.from - kLeadBeforeWork - busy_until_) / unit_ * unit_;
    if (length > 0s) cuts_.add(busy_until_, length);
    busy_until_ = std::max(busy_until_, span.until);
  }

  const Experiment& experiment_;
  const Fabric& fabric_;
  std::int64_t slack_;
  Duration unit_;
  Duration margin_;
  IdVector<TorId, Duration> sends_until_;
  IdVector<TorId, Duration> receives_until_;
  Duration busy_until_{};
  Bytes since_rest_;
  IdleCuts cuts_;
};

class PlayedRows final : public TraceCursor {
 public:
  PlayedRows(std::unique_ptr<TraceCursor> rows, const IdleCuts& cuts) : rows_(std::move(rows)), cuts_(cuts) {}

  std::optional<TraceRow> next() override {
    std::optional<TraceRow> row = rows_->next();
    if (row) row->start = cuts_.played(row->start);
    return row;
  }

 private:
  std::unique_ptr<TraceCursor> rows_;
  const IdleCuts& cuts_;
};

}  // namespace

IdleCuts find_idle_cuts(const Experiment& experiment, const Site& site, std::int64_t slack) {
  return CutFinder(experiment, site, slack).run();
}

std::unique_ptr<TraceCursor> played_rows(std::unique_ptr<TraceCursor> rows, const IdleCuts& cuts) {
  return std::make_unique<PlayedRows>(std::move(rows), cuts);
}

// The start of a late notice may lie within a cut, so it keeps its distance from the telling.
NoticePlayer::Supply played_notices(const NoticeFile& notices, const IdleCuts& cuts) {
  return [rows = NoticeFile::Cursor(notices), &cuts]() mutable {
    std::optional<NoticeRow> row = rows.next();
    if (!row) return row;
    const Duration skipped = row->told - cuts.played(row->told);
    row->told -= skipped;
    row->start -= skipped;
    return row;
  };
}

}  // namespace heliostat
