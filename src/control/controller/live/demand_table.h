#pragma once

#include "base/work_list.h"
#include "control/controller/live/row_store.h"
#include "control/forecast/forecasts.h"
#include "control/forecast/standing_guesses.h"
#include "control/planner/planner.h"
#include "protocol/host_ages.h"
#include "protocol/node.h"
#include "protocol/row_changes.h"
#include "protocol/row_life.h"

namespace heliostat {

// The newest demand row of every ToR, how old it is, and the forecast. Every replica keeps one, so that a new
// leader can plan at once. None of it goes in the log.
//
// Nothing says which of two boots of a host is the later. So the table follows one boot for as long as its
// rows are fresh, and ignores the rows of any other until then.
//
// A host whose reports stop is only stale, as the fault may lie with a collector or with this replica. It is
// gone, and its circuits are free for others, only if the switches cannot reach it either.
class DemandTable {
 public:
  // Whether the switches that the leader hears reach a host. Empty if it hears none.
  using SwitchesOn = std::function<std::optional<bool>(HostId)>;

  // Without `forecasts`, the forecaster runs within look_ahead().
  explicit DemandTable(const Site& site, std::unique_ptr<Forecasts> forecasts = nullptr);

  void take(Time now, std::uint32_t collector, const DemandUpdate& update);
  // The same, but spread over the next calls of advance(), so that a follower answers its leader meanwhile.
  void take_in_slices(Time now, std::uint32_t collector, DemandUpdate update);
  // Rows straight from their host. They keep the boot that is followed fresh, but choose no other. Whatever
  // keeps a host fresh also renews its progress.
  void take(Time now, HostId host, const Reports& reports);
  // The same, but the rows of a burst go to the planner before they are filed.
  void take(Time now, HostId host, Reports&& reports);
  // Rows have come that were measured so long ago. The planner hears the least of each report period, so one
  // slow host or collector does not count.
  void note_row_age(Time now, Duration age);
  void disconnected(std::uint32_t collector);
  // Keeps the collectors sending, and finds the hosts that have gone stale.
  Time advance(Time now, bool leading, Outbox& out, const SwitchesOn& switches = {});

  // Gives the planner the forecaster's news, and files rows. Call it after the planner has had its turn.
  Time look_ahead(Time now, Policy policy);
  std::vector<std::uint32_t> count_lit(const Stage& stage) { return guesses_.count_lit(stage, reader()); }
  [[nodiscard]] Forecasts& forecasts() const { return *forecasts_; }
  [[nodiscard]] GuessTotals guess_totals() const { return guesses_.with_counts(forecasts_->totals()); }

  // Tells the planner all that is known, and from then on every change. Null detaches it.
  void feed(Time now, Planner* planner);
  [[nodiscard]] DemandPeaks& peaks() { return rows_.peaks(); }
  [[nodiscard]] const DemandPeaks& peaks() const { return rows_.peaks(); }

  // The log has stages from before this process began, so traffic may have run that it has not seen.
  void set_begun_late() { rows_.filed_peaks().set_begun_late(); }
  // A new leader does not know when the changes that it inherits were asked for. So each replica notes the
  // hosts that it finds silent while none waits. `has_leader` says whether its log is being kept up to date.
  void note_silent_hosts(Time now, bool has_leader, const std::function<bool()>& changes_wait);

  // What a leader's collectors pass on to the hosts.
  void set_orders(HostOrders orders);
  void withhold_orders(bool withheld);
  void set_unconfirmed(bool unconfirmed) { unconfirmed_ = unconfirmed; }  // As in DemandInterest.
  void hear_of(AcceptedResume resume) { resume_ = std::max(resume_, resume); }
  // The latest that it has heard of, from a collector or otherwise. It tells the collectors.
  [[nodiscard]] AcceptedResume last_resume() const { return resume_; }
  void want_exact_rates(bool exact);  // As in DemandInterest.
  // What the planner asks of the hosts, which the collectors are told at the next sweep.
  [[nodiscard]] std::optional<Ration> ration() const {
    return planner_ != nullptr ? planner_->progress().ration : std::nullopt;
  }
  [[nodiscard]] bool ever_heard(HostId host) const { return hosts_[host].rows_from != kLongAgo; }
  // This process may have read the cluster's folder before that listed any.
  [[nodiscard]] bool has_real_tors() const { return site_.real_tors || heard_real_tor_; }
  [[nodiscard]] const OrderProgress& progress_of(HostId host) const { return hosts_[host].progress; }
  void set_progress(HostId host, OrderProgress progress) { hosts_[host].progress = std::move(progress); }
  [[nodiscard]] bool stale(HostId host) const { return hosts_[host].stale; }
  // Whether only its own reports keep the host fresh, and have for longer than it takes to change collectors.
  [[nodiscard]] bool lacks_collector(HostId host) const;
  // The first host that reports, and has not said that it follows these orders.
  [[nodiscard]] std::optional<HostId> first_behind(RequestId orders) const;
  // What a ToR's servers send, and what others have for them, by the last reports of the hosts that are not
  // gone. Traffic that is spread over all ToRs counts as its sender's alone.
  struct TorTraffic {
    Rate sent;
    Rate received;
  };
  [[nodiscard]] IdVector<TorId, TorTraffic> traffic() const;
  // A hint that a row of the ToR is about to come.
  void expect(TorId tor) const {
    rows_.expect_version(tor);
    rows_.expect_row(tor);
  }
  [[nodiscard]] bool has_row(TorId tor) const { return rows_.version(tor).boot != Incarnation(); }
  // Its `src` is the ToR only if that has ever reported.
  [[nodiscard]] RowView row(TorId tor) const { return rows_.row(tor); }
  [[nodiscard]] Rate rate(TorId src, TorId dst) const {
    const std::span<const PairDemand> pairs = row(src).pairs;
    const auto found = std::ranges::lower_bound(pairs, dst, {}, &PairDemand::dst);
    return found != pairs.end() && found->dst == dst ? found->demand().mean() : Rate();
  }
  [[nodiscard]] bool gone(HostId host) const { return hosts_[host].gone; }
  // Whether the host reports, and says that it does not hear the spine.
  [[nodiscard]] bool has_lost(HostId host, SpineId spine) const {
    return !stale(host) && std::ranges::count(progress_of(host).lost_spines, spine) > 0;
  }
  // What is wrong with the paths that need no circuit. A switch is dead if most of the hosts that report have
  // lost it.
  [[nodiscard]] const LinkFaults& faults() const { return faults_; }
  void set_faults(LinkFaults faults);
  // Whether the collector's updates come soon enough to keep a host fresh.
  [[nodiscard]] bool hears(Time now, std::uint32_t collector) const {
    return collector < collectors_.size() && now <= collectors_[collector].heard_at + stale_after();
  }

  // Of all hosts. The count of drops never falls, whichever of them restart.
  [[nodiscard]] Overflow overflow() const;
  // Call it with each report that has been heard of, in any order.
  void note_overflow(HostId host, ReportStamp stamp, Overflow overflow);

  [[nodiscard]] RowAges row_ages() const { return row_ages_; }
  // Sets the fields about hosts and collectors.
  void describe(Time now, ControllerStatus& status) const;

 private:
  struct Host {
    ReportStamp vouched;        // The boot that is followed, and its newest report that an age has named.
    Time rows_from = kLongAgo;  // Its oldest row is no older.
    bool stale = true;
    bool gone = false;         // Silent to all for so long that its lease has all but run out.
    Time alive_at = kLongAgo;  // By the word of a switch, while it was stale.
    Time gone_at;
    Time counted_at = kNever;  // When it last read its counters, if a report has said so.
    Time stale_at = kLongAgo;  // When it last was.
    OrderProgress progress;
    ReportStamp progress_from;
    Time vouched_for = kNever;  // When, at the earliest, the report that `vouched` names was sent.
    // The newest report with a change that started from a row that we lack, or 0. No age counts until it has
    // come in a whole update.
    std::uint64_t missed = 0;
    Overflow overflow;
    ReportStamp overflow_from;
  };

  struct Source {
    Incarnation boot;
    std::uint64_t sequence = 0;
    bool has_gap = true;
    bool owes_rows = false;       // It vouches for a boot whose rows were ignored when they came.
    std::optional<Time> sent_at;  // Of its last update, by its clock.
    Time heard_at = kLongAgo;     // The same by ours, at the earliest.
    Time asked_at = kLongAgo;
    AgeReader ages;
  };

  // An update whose changes are being taken.
  struct Intake {
    const std::vector<HostAge>* ages = nullptr;
    std::vector<RowPatch> changes;
    std::size_t taken = 0;
  };
  struct WaitingUpdate {
    Time at;
    std::uint32_t collector = 0;
    DemandUpdate update;
    std::optional<Intake> intake;
  };

  [[nodiscard]] Forecaster::RowReader reader() const {
    return [this](TorId tor) { return rows_.row(tor); };
  }
  // Where every collector is far away, rows that are no later than that are as fresh as any can be.
  [[nodiscard]] Duration stale_after() const { return row_life_ + distance_.get(); }
  // A row of this age is two periods overdue, even if its host is idle.
  [[nodiscard]] Duration late_after() const {
    return control_.idle_report_period() + 2 * control_.report_period;
  }
  std::optional<Intake> begin_update(Time now, std::uint32_t collector, const DemandUpdate& update);
  bool continue_update(Time now, Source& source, const DemandUpdate& update, Intake& intake,
                       std::size_t most);
  void take_slice();
  void take_waiting_updates();
  bool take_changes(Time now, const DemandUpdate& update, std::span<const RowPatch> changes);
  bool is_newest(ReportStamp stamp, TorId tor);
  bool keep_row(Time now, ReportStamp stamp, const RowView& row);
  [[nodiscard]] bool is_planned_for(HostId host) const { return planner_ != nullptr && !hosts_[host].gone; }
  void choose_boot(Time now, const HostAge& report);
  void take_age(Time now, Time sent_at, const HostAge& report, Source& source);
  void take_progress(HostId id, ReportStamp stamp, const std::optional<OrderProgress>& progress,
                     Time counted_at);
  void tell_planner(Time now);
  void set_stale(Time now, HostId host, bool stale);
  void set_gone(Time now, HostId host, bool gone);
  void tell_freshness(HostId host);
  bool is_gone(Time now, HostId host, const SwitchesOn& switches);
  void find_dead_spines(Time now);
  [[nodiscard]] LinkFaults list_faults() const;
  void find_stale(Time now, const SwitchesOn& switches);

  const Site& site_;
  const ControlSettings& control_;
  RowStore rows_;  // Its peaks are for the next planner. One that runs keeps its own.
  std::deque<WaitingUpdate> waiting_;
  IdVector<TorId, Time> heard_directly_;  // Of the boot that is followed.
  IdVector<HostId, Host> hosts_;
  std::vector<Source> collectors_;
  Duration row_life_ = row_life(site_);
  Distance distance_{control_.quiet_after};
  std::unique_ptr<Forecasts> forecasts_;
  StandingGuesses guesses_;
  Policy forecasting_for_ = site_.fabric.planner.policy;
  Planner* planner_ = nullptr;
  std::vector<RowView> news_;                   // Rows of the message in hand that the planner is to get.
  WorkList<TorId> changed_{site_.fabric.tors};  // Scratch.
  std::vector<SpineId> dead_spines_;
  LinkFaults faults_;
  bool leading_ = false;
  HostOrders orders_;
  bool orders_withheld_ = false;
  bool unconfirmed_ = false;
  bool heard_real_tor_ = false;
  AcceptedResume resume_;
  bool exact_ = false;
  std::optional<Ration> ration_;  // As the collectors were last told.
  Time next_sweep_ = kLongAgo;
  Time first_sweep_ = kNever;     // The silence of a host that was never heard counts from here.
  Time in_touch_since_ = kNever;  // With a leader and a collector.
  Time next_note_ = kLongAgo;
  Duration least_row_age_ = Duration::max();  // Since the planner could last be told.
  Duration told_row_age_{};
  Time row_age_due_ = kLongAgo;
  RowAges row_ages_;
  ByteCounter dropped_;
};

}  // namespace heliostat
