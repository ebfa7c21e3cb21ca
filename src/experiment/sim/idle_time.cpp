#include "experiment/sim/idle_time.h"

#include <numeric>

#include "control/forecast/forecaster.h"
#include "emulation/data_plane/rotor_wait.h"
#include "experiment/sim/repeated_bursts.h"

namespace heliostat {
namespace {

constexpr Duration kShortestSettling = 1s;
constexpr std::int64_t kPeriodsToSettle = 20;
// Past the wait for a leader to hit, and the grace that a follower gives a slow one.
constexpr Duration kRecoveryBeyondLeases = 10s;
constexpr Duration kLeadBeforeWork = 100ms;
constexpr Duration kUsualCutUnit = 1s;
constexpr Duration kLargestCutUnit = 8s;
// Traffic that one link would carry in less than this never gets a circuit, and teaches the forecaster
// nothing.
constexpr Duration kLeastWorthLearning = 100us;
// Light traffic too is given time to settle, as long as that adds up to no more than this. The time series
// comes from polls, and would be coarse if less were played.
constexpr Duration kAllSettlingOfLightTraffic = 60s;

constexpr std::int64_t kMoreSlack = 3;

// Up to `most` bytes in a row are taken to get no circuit, and are followed by `margin`.
struct LightTraffic {
  Bytes most;
  Duration margin{};
};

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
       {fabric.control.idle_report_period(), fabric.data_plane.longest_step(), fabric.data_plane.frame_period,
        fabric.planner.plans_in_rounds() ? fabric.planner.blackout_period : kIdleSweepPeriod,
        fabric.control.heartbeat() / 2, rotor_cycle(site)}) {
    if (period == 0s) continue;
    const std::int64_t times = period.count() / std::gcd(unit.count(), period.count());
    if (times <= kLargestCutUnit / unit) unit *= times;
  }
  return unit;
}

// The fewest that make whole microseconds.
Duration whole_rotor_cycles(const Site& site) {
  return Duration(std::lcm(std::max(rotor_cycle(site), 1ns).count(), Duration(1us).count()));
}

class CutFinder {
 public:
  CutFinder(const Experiment& experiment, const Site& site, std::int64_t slack,
            std::optional<LightTraffic> light = {})
      : experiment_(experiment),
        fabric_(experiment.fabric),
        slack_(slack),
        unit_(cut_unit(site)),
        rotor_cycle_(whole_rotor_cycles(site)),
        light_(light),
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
    for (auto row = rows->next(); row && (busy_until_ < last || (light_ && settled_at_ < last));
         row = rows->next()) {
      for (; other != others.end() && other->from < row->start; ++other) take(*other);
      take_row(*row);
    }
    for (; other != others.end(); ++other) take(*other);
    expect_no_circuits_until(Duration::max());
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
    for (const Fault& fault : experiment_.faults) {
      // Time that is cut would not count towards the end of a reservation.
      const bool ends = fault.reservation && fault.at + fault.reservation->ttl < experiment_.trace.length();
      spans.push_back({fault.at, fault.at + (ends ? fault.reservation->ttl : 0s) + padded(margin_)});
    }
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
  // links could carry. A brief stream can outrun those too, and what it leaves queued drains likewise.
  Duration time_to_drain(const TraceRow& row) {
    const auto time_at = [&](Rate rate) { return std::min(row.bytes, rate * kMaxTraceLength) / rate; };
    const auto queue_at = [&](TorId tor, Duration& until) {
      const Rate all_links = std::min(fabric_.servers, fabric_.all_links(tor));
      return until = std::min(std::max(until, row.start) + time_at(all_links / 4), kMaxTraceLength);
    };
    const Duration sent = queue_at(row.src, sends_until_[row.src]);
    const Duration received = row.dst == kAllTors ? sent : queue_at(row.dst, receives_until_[row.dst]);
    const Rate server = fabric_.servers / std::max<std::int64_t>(row.servers.per_tor, 1);
    const Duration alone = time_at(std::max(std::min(fabric_.link, server) / 2, Rate(1)));
    return std::max({alone, std::max(sent, received) - row.start, row.duration}) - row.duration;
  }

  void take_row(const TraceRow& row) {
    if (row.start > traffic_until_) since_rest_ = Bytes();
    since_rest_ += row.bytes;
    const Duration end = row.start + row.duration;
    const bool is_light = light_ && since_rest_ <= light_->most;
    // The time to settle after a heavy stream is enough to empty a buffer.
    const Duration drain = is_light || row.duration == 0s ? time_to_drain(row) : 0s;
    traffic_until_ = std::max(traffic_until_, end + drain + (light_ ? light_->margin : margin_));
    if (is_light) return take_light({row.start, traffic_until_});
    const bool learnt =
        fabric_.planner.learning != Learning::kNone && since_rest_ > fabric_.link * kLeastWorthLearning;
    auto& [sent, remembered_until] = histories_[row.src];
    sent = (row.start > remembered_until ? Bytes() : sent) + (row.dst == kAllTors ? Bytes() : row.bytes);
    const bool job = sent > fabric_.link * (kLinkFlightsOfJob * fabric_.flight_time());
    const Duration margin =
        learnt ? std::max(margin_, job ? kForecastMemoryOfJob : kForecastMemory) : margin_;
    remembered_until = std::max(remembered_until, end + drain + margin);
    take({row.start, end + padded(drain + margin)});
  }

  void take(BusySpan span) {
    const Duration most_skipped = cuts_.skipped() + span.from - kLeadBeforeWork - busy_until_;
    cut(most_skipped / unit_ * unit_ - cuts_.skipped());
    expect_no_circuits_until(span.from);
    busy_until_ = std::max(busy_until_, span.until);
    settled_at_ = std::max(settled_at_, span.until - kShortestSettling / 4);
  }

  // Nothing but the rotors' phase matters to it.
  void take_light(BusySpan span) {
    cut((span.from - busy_until_) / rotor_cycle_ * rotor_cycle_);
    busy_until_ = std::max(busy_until_, span.until);
    light_until_ = span.until;
  }

  void cut(Duration length) {
    if (length > 0s)
      cuts_.add(busy_until_, length, !light_until_ || *light_until_ + kShortestSettling < busy_until_);
  }

  void expect_no_circuits_until(Duration until) {
    if (light_ && settled_at_ < until) cuts_.expect_no_circuits(settled_at_, until);
  }

  const Experiment& experiment_;
  const Fabric& fabric_;
  std::int64_t slack_;
  Duration unit_;
  Duration rotor_cycle_;
  std::optional<LightTraffic> light_;
  Duration margin_;
  IdVector<TorId, Duration> sends_until_;
  IdVector<TorId, Duration> receives_until_;
  Duration busy_until_{};
  std::optional<Duration> light_until_;
  Duration settled_at_{};  // After all but light traffic.
  Duration traffic_until_{};
  // What each ToR has sent since the forecaster last forgot it, and when that will be next.
  IdVector<TorId, std::pair<Bytes, Duration>> histories_{fabric_.tors};
  Bytes since_rest_;  // Since a row last began after that.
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

IdleCuts CutAttempts::next() {
  const Fabric& fabric = site_.fabric;
  // Most traffic that is over within a dark time gets no circuit either.
  const std::array light_spans{fabric.demand_aware.reconfiguration, kLeastWorthLearning};
  const bool may_crowd = experiment_.faults.empty() && !fabric.planner.plans_in_rounds();
  while (may_crowd && light_attempts_ < light_spans.size()) {
    const LightTraffic closest{fabric.link * light_spans[light_attempts_++],
                               2 * (rotor_cycle(site_) + fabric.data_plane.counter_period())};
    IdleCuts cuts = CutFinder(experiment_, site_, 1, closest).run();
    if (cuts.all().empty()) return {};
    const auto gaps = std::ranges::count(cuts.all(), false, &IdleCuts::Cut::at_rest);
    const Duration margin = kAllSettlingOfLightTraffic / (1 + gaps);
    if (margin >= kShortestSettling) break;
    // Bursts that are played close together cannot be learnt as they would have been.
    if (closest.most > fabric.link * kLeastWorthLearning && has_repeated_bursts(experiment_.trace, fabric))
      continue;
    if (margin <= closest.margin) return cuts;
    return CutFinder(experiment_, site_, 1, LightTraffic{closest.most, margin}).run();
  }
  light_attempts_ = light_spans.size();
  return CutFinder(experiment_, site_, std::exchange(slack_, slack_ * kMoreSlack)).run();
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
