#include "control/collector/collector.h"

#include <map>

#include "base/overloaded.h"
#include "control/collector/host_survey.h"
#include "control/collector/unsent_rows.h"
#include "control/collector/update_pace.h"
#include "protocol/held_keyring.h"
#include "protocol/host_ages.h"
#include "protocol/row_life.h"
#include "protocol/row_news.h"

namespace heliostat {
namespace {

// A replica that has not asked for this many heartbeats gets nothing more.
constexpr int kHeartbeatsOfInterest = 16;

// A few collectors need not wait a whole batch, as long as the leader gets no more updates than this in one.
constexpr std::int64_t kUpdatesPerBatch = 8;
constexpr std::size_t kRowsAhead = 6;

class Collector final : public Node {
 public:
  Collector(const Site& site, const Boot& boot)
      : site_(site),
        control_(site.fabric.control),
        pause_(control_.batch *
               std::min<std::int64_t>(static_cast<std::int64_t>(site.layout.collectors), kUpdatesPerBatch) /
               kUpdatesPerBatch),
        boot_(boot.incarnation),
        rows_(site.fabric.tors),
        passed_on_(site.fabric.tors),
        hosts_(site.layout.hosts),
        booted_at_(boot.now) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    std::visit(Overloaded{
                   [&](Reports& reports) {
                     const HostId host(from.index);
                     reports.twin == Twin::kSecond ? relay(now, host, reports)
                                                   : take(now, host, reports, out);
                   },
                   [&](DemandInterest& interest) { take_interest(now, from, interest); },
                   [&](ReadDemand&) { out.send(from, fresh_rows(now)); },
                   [&](Echo& echo) { out.send(from, echo.answer()); },
                   [&](Record& record) {
                     if (from.role == Role::kTor) survey_.take(HostId(from.index), std::move(record));
                   },
                   [&](RecordRequest& request) {
                     if (request.of_hosts) return survey_.wanted_by(from, request.drops_ago.value_or(0s));
                     out.send(from, Record{.incarnation = boot_,
                                           .as_of = now,
                                           .ready = !cut_off(now, false),
                                           .reports_taken = taken_});
                   },
                   [](auto&) {},
               },
               message);
  }

  void sized_packets(NodeId peer, std::size_t bytes) override {
    if (peer.role == Role::kController) paces_[peer] = UpdatePace(site_, bytes);
  }

  void keyring_changed(const HeldKeyring& held) override { resume_ = std::max(resume_, held.last_resume); }

  Time tick(Time now, Outbox& out) override {
    std::erase_if(feeds_, [&](const auto& entry) {
      return now > entry.second.asked_at + kHeartbeatsOfInterest * control_.heartbeat();
    });
    if (survey_.is_due(now)) survey_.begin(now, served_hosts(now), out);
    Time next = survey_.advance(now, out);
    for (auto& [replica, feed] : feeds_) {
      UpdatePace& pace = paces_[replica];
      if (now >= std::max(feed.due(), pace.due())) {
        Message update = next_update(now, replica, feed);
        pace.sent(now, update);
        out.send(replica, std::move(update));
      }
      next = std::min(next, std::max(feed.due(), pace.due()));
    }
    return next;
  }

  void measure(Time /*now*/, std::vector<Metric>& metrics) const override {
    metrics.push_back(Metric::counter("collector_reports_total", "Demand rows taken from ToRs", taken_));
    metrics.push_back(Metric::counter("collector_changes_total", "Demand rows passed on", changes_));
    metrics.push_back(Metric::counter("collector_copies_total",
                                      "Urgent rows of other collectors' hosts that were passed on", copies_));
  }

 private:
  struct Row {
    Time heard_at = kLongAgo;  // When it was measured.
    Time refresh_at = kLongAgo;
    Time minor_change_at = kLongAgo;  // From when one is passed on.
  };

  struct Host {
    ReportStamp stamp;
    ReportStamp relayed;  // Of the last second copy of this boot. It says nothing of the rows that are kept.
    Time answered_at = kLongAgo;
    std::optional<OrderProgress> progress;
    Overflow overflow;
  };

  // What one replica has yet to be sent.
  struct Feed {
    explicit Feed(const Layout& layout) : unsent(layout.tors), reported(layout.hosts) {}
    [[nodiscard]] Time due() const { return leading && awaited ? std::min(changes_due, ages_due) : ages_due; }

    UnsentRows unsent;
    std::string copies;               // Whole rows from second copies, only for the leader.
    std::vector<HostId> copied_from;  // Their hosts.
    WorkList<HostId> reported;        // Since their ages were last sent.
    AgeWriter ages;
    bool leading = false;
    bool whole = false;
    bool awaited = false;  // The leader has not had some of the changed rows from their hosts.
    PeerClock clock;
    Time asked_at;
    Time changes_due = kLongAgo;
    Time ages_due = kLongAgo;
  };

  void take(Time now, HostId id, const Reports& reports, Outbox& out) {
    if (id.value >= hosts_.size()) return;
    Host& host = hosts_[id];
    const bool same_boot = reports.stamp.incarnation == host.stamp.incarnation;
    if (same_boot && reports.stamp.sequence <= host.stamp.sequence) return;
    if (!same_boot) {
      for (const TorId tor : site_.layout.tors_of(id)) rows_[tor] = {};
      host.relayed = {};
      for (auto& [replica, feed] : feeds_) {
        feed.unsent.drop_changes();
        feed.copies.clear();
      }
    } else if (reports.told_others > host.stamp.sequence) {
      for (const TorId tor : site_.layout.tors_of(id)) rows_[tor].refresh_at = kLongAgo;
    }
    for (auto& [replica, feed] : feeds_) feed.reported.add(id);
    host.stamp = reports.stamp;
    host.overflow = reports.overflow;
    if (!reports.urgent || !same_boot) host.progress = reports.progress;
    const Time measured_at = time_sent(now, reports.dated);
    if (reports.dated) distance_.note(now, now - measured_at);
    if (now >= host.answered_at + control_.report_period * 3 / 4) {
      host.answered_at = now;
      const bool useless = cut_off(now, !reports.rows.empty()) || now > measured_at + row_life_;
      out.send(node_of(id), ReportsHeard{leader_, useless, orders_for(host), orders_.has_value(),
                                         ClockReading{now, reports.stamp.sent_at}, orders_are_old(now),
                                         unconfirmed_, ration_});
    }
    for_each_ahead<kRowsAhead>(
        reports.rows, [&](const RowView& row) { passed_on_[row.src].prefetch(); },
        [&](const RowView& row) {
          if (site_.layout.host_of(row.src) == id) take_row(now, measured_at, reports, row);
        });
  }

  // The rows go whole, as only the host's own collector knows which row the leader has. They are dropped
  // rather than use up the packets that our own hosts' rows need.
  void relay(Time now, HostId id, const Reports& reports) {
    if (id.value >= hosts_.size() || !leader_) return;
    Host& host = hosts_[id];
    const auto found = feeds_.find(node_of(*leader_));
    if (found == feeds_.end() || !paces_[found->first].has_spare(now) ||
        reports.stamp.incarnation != host.stamp.incarnation ||
        reports.stamp.sequence <= std::max(host.stamp.sequence, host.relayed.sequence))
      return;
    host.relayed = reports.stamp;
    Feed& feed = found->second;
    for (const RowView& row : reports.rows.views()) {
      if (site_.layout.host_of(row.src) != id) continue;
      put_whole_row(row, reports.stamp.sequence, feed.copies);
      ++copies_;
    }
    feed.copied_from.push_back(id);
    feed.awaited = true;
  }

  [[nodiscard]] std::optional<HostOrders> orders_for(const Host& host) const {
    if (!orders_) return std::nullopt;
    const OrderProgress progress = host.progress.value_or(OrderProgress());
    const bool behind = orders_->id != progress.orders || orders_->waiting.parts.size() < progress.waiting;
    return behind ? orders_ : std::nullopt;
  }

  void take_row(Time now, Time measured_at, const Reports& reports, const RowView& report) {
    const TorId tor = report.src;
    Row& row = rows_[tor];
    // A whole update may have left the row out while it was stale.
    const bool replicas_have_it = is_fresh(now, row) && now < row.refresh_at;
    row.heard_at = std::max(row.heard_at, measured_at);
    ++taken_;
    // A row that the leader may have had by another route is what the next change must start from.
    if (replicas_have_it && !reports.copied && reports.twin == Twin::kNone && !is_news(now, report)) return;
    row.minor_change_at = now + kPeriodsPerMinorChange * control_.report_period;
    StampedRow& last = passed_on_[tor];
    change_.clear();
    replicas_have_it
        ? put_row_change(last.row.view(), last.stamp.sequence, report, reports.stamp.sequence, change_)
        : put_whole_row(report, reports.stamp.sequence, change_);
    last.stamp = reports.stamp;
    last.row.assign(report);
    row.refresh_at = next_multiple(now, kRefreshEvery, kRefreshEvery * tor.value / std::ssize(rows_));
    ++changes_;
    for (auto& [replica, feed] : feeds_) {
      feed.unsent.add(report, change_);
      feed.awaited = feed.awaited || !reports.copied;
    }
  }

  [[nodiscard]] bool is_news(Time now, const RowView& report) const {
    const RowView before = passed_on_[report.src].row.view();
    const RowChange change = compare_rows(site_.fabric, before, report);
    if (now < rows_[report.src].minor_change_at) return change == RowChange::kMajor;
    return change != RowChange::kNone ||
           ((exact_ || (orders_ && !orders_->waiting.empty())) && rates_differ(site_.fabric, before, report));
  }

  // A leader that wakes from a pause speaks before it learns of its successor.
  // One that was given up may have the higher term, but no switch confirms it.
  [[nodiscard]] bool is_outranked(Time now, const DemandInterest& interest) const {
    return interest.orders && orders_ && interest.orders->term != orders_->term &&
           std::pair(!interest.unconfirmed, interest.orders->term) <
               std::pair(!unconfirmed_, orders_->term) &&
           now < ordered_at_ + control_.quiet_after;
  }

  void take_interest(Time now, NodeId replica, const DemandInterest& interest) {
    resume_ = std::max(resume_, interest.resume);
    if (!is_outranked(now, interest)) return subscribe(now, replica, interest);
    // Only our updates may tell it that it was given up, so it gets those of a follower.
    if (interest.resume < resume_)
      subscribe(now, replica, {.wants_whole = interest.wants_whole, .clock = interest.clock});
  }

  void subscribe(Time now, NodeId replica, const DemandInterest& interest) {
    const bool led = leader_ == ReplicaId(replica.index);
    if (led) leader_.reset();
    if (interest.leading) leader_ = ReplicaId(replica.index);
    // Until they are told, hosts send their urgent reports to the old leader.
    if (interest.leading && !led) {
      for (Host& host : hosts_) host.answered_at = kLongAgo;
    }
    if (interest.leading && std::exchange(exact_, interest.exact) != interest.exact) {
      for (Row& row : rows_) row.minor_change_at = kLongAgo;
    }
    if (interest.leading) ration_ = interest.ration;
    if (interest.orders) {
      // A new drain is judged by the next reports.
      if (!interest.orders->waiting.empty() && (!orders_ || orders_->id != interest.orders->id)) {
        for (Row& row : rows_) row.minor_change_at = kLongAgo;
      }
      orders_ = interest.orders;
      unconfirmed_ = interest.unconfirmed;
      ordered_at_ = now;
      orders_given_after_ = interest.clock ? interest.clock->echo.value_or(kLongAgo) : kLongAgo;
    }
    if (interest.leading && !interest.unheard) heard_by_leader_at_ = now;
    const auto [entry, is_new] = feeds_.try_emplace(replica, site_.layout);
    Feed& feed = entry->second;
    feed.asked_at = now;
    if (interest.clock) feed.clock.take(now, *interest.clock);
    if (std::exchange(feed.leading, interest.leading) != interest.leading) feed.ages_due = now;
    if (!is_new && !interest.wants_whole) return;
    feed.whole = true;
    feed.ages_due = now;
    for (const TorId tor : rows_.ids()) {
      if (!is_fresh(now, rows_[tor])) continue;
      feed.unsent.add_whole(tor);
      feed.reported.add(site_.layout.host_of(tor));
    }
  }

  [[nodiscard]] Duration stale_after() const { return row_life_ + distance_.get(); }

  [[nodiscard]] bool is_fresh(Time now, const Row& row) const { return now <= row.heard_at + stale_after(); }

  // A new collector keeps the hosts that it serves while it waits for a leader, but draws no others.
  // A replica's heartbeats fall on its report periods, and so may be one late.
  [[nodiscard]] bool cut_off(Time now, bool serves_host) const {
    const Time since = std::max(heard_by_leader_at_, serves_host ? booted_at_ : kLongAgo);
    return now > since + control_.quiet_after + control_.report_period;
  }

  // An echo from the future is of an earlier boot's clock.
  [[nodiscard]] bool orders_are_old(Time now) const {
    return orders_given_after_ > ordered_at_ ||
           now > orders_given_after_ + control_.quiet_after + control_.report_period;
  }

  DemandUpdate next_update(Time now, NodeId replica, Feed& feed) {
    DemandUpdate update{
        .collector = boot_, .sequence = ++updates_sent_[replica], .whole = std::exchange(feed.whole, false)};
    update.sent_at = now;
    update.resume = resume_;
    update.distance = distance_.get();
    update.dated = feed.clock.at(now);
    update.stamps = stamps_for(feed);
    update.changes = feed.unsent.take([&](TorId tor) {
      const Incarnation boot = hosts_[site_.layout.host_of(tor)].stamp.incarnation;
      return passed_on_[tor].stamp.incarnation == boot ? &passed_on_[tor] : nullptr;
    });
    update.changes += feed.copies;
    feed.copies.clear();
    feed.copied_from.clear();
    if (std::exchange(feed.awaited, false)) feed.changes_due = now + pause_;
    if (now >= feed.ages_due) {
      if (update.whole) feed.ages.forget();
      feed.reported.drain([&](HostId host) {
        if (const std::optional<HostAge> age = age_of(now, host)) feed.ages.write(*age, update);
      });
      // The standbys take turns, or their updates together would hold up the leader's.
      const Duration period = control_.report_period;
      feed.ages_due = feed.leading ? next_multiple(now, period / 2)
                                   : next_multiple(now, period, period * (2 * replica.index + 1) / 10);
      // With a host for each ToR, ages are most of the bytes. They can wait a little, and needs cannot.
      if (paces_[replica].runs_short(now))
        feed.ages_due += std::min(period, control_.idle_report_period() - period);
    }
    return update;
  }

  std::vector<HostStamp> stamps_for(const Feed& feed) {
    for (const TorId tor : feed.unsent.tors()) named_hosts_.add(site_.layout.host_of(tor));
    for (const HostId host : feed.copied_from) named_hosts_.add(host);
    std::vector<HostStamp> stamps;
    named_hosts_.drain([&](HostId id) {
      const Host& host = hosts_[id];
      stamps.push_back({id, host.relayed.sequence > host.stamp.sequence ? host.relayed : host.stamp});
    });
    std::ranges::sort(stamps, {}, &HostStamp::host);
    return stamps;
  }

  // Empty if any of its rows is stale.
  [[nodiscard]] std::optional<HostAge> age_of(Time now, HostId id) const {
    Time oldest = now;
    for (const TorId tor : site_.layout.tors_of(id)) oldest = std::min(oldest, rows_[tor].heard_at);
    if (now > oldest + stale_after()) return std::nullopt;
    return HostAge{id, hosts_[id].stamp, now - oldest, hosts_[id].progress, hosts_[id].overflow};
  }

  [[nodiscard]] std::vector<HostId> served_hosts(Time now) const {
    std::vector<HostId> served;
    std::ranges::copy_if(hosts_.ids(), std::back_inserter(served),
                         [&](HostId host) { return is_fresh(now, rows_[site_.layout.first_tor(host)]); });
    return served;
  }

  [[nodiscard]] DemandView fresh_rows(Time now) const {
    DemandView view;
    for (const TorId tor : rows_.ids()) {
      const std::optional<OrderProgress>& progress = hosts_[site_.layout.host_of(tor)].progress;
      if (is_fresh(now, rows_[tor]) && !(progress && progress->unmetered))
        view.rows.add(passed_on_[tor].row.view());
    }
    return view;
  }

  const Site& site_;
  const ControlSettings& control_;
  Duration pause_;  // Between two updates to the leader.
  Incarnation boot_;
  Duration row_life_ = row_life(site_);
  Distance distance_{control_.quiet_after};
  IdVector<TorId, Row> rows_;
  IdVector<TorId, StampedRow> passed_on_;
  IdVector<HostId, Host> hosts_;
  std::map<NodeId, Feed> feeds_;
  // These numbers outlast the feeds. A replica that missed the start of a new feed would otherwise take its
  // updates for repeats, and a later one for the next, and so keep old rows.
  std::map<NodeId, std::uint64_t> updates_sent_;
  std::map<NodeId, UpdatePace> paces_;
  HostSurvey survey_;
  std::optional<ReplicaId> leader_;
  std::optional<HostOrders> orders_;
  bool exact_ = false;  // These three are as in DemandInterest.
  std::optional<Ration> ration_;
  bool unconfirmed_ = false;
  AcceptedResume resume_;  // As in DemandUpdate.
  Time ordered_at_ = kLongAgo;
  Time orders_given_after_ = kLongAgo;  // They may have been long on their way.
  Time booted_at_;
  Time heard_by_leader_at_ = kLongAgo;
  std::uint64_t taken_ = 0;
  std::uint64_t changes_ = 0;
  std::uint64_t copies_ = 0;
  std::string change_;                                // Scratch.
  WorkList<HostId> named_hosts_{site_.layout.hosts};  // Likewise.
};

}  // namespace

std::unique_ptr<Node> make_collector(const Site& site, const Boot& boot) {
  return std::make_unique<Collector>(site, boot);
}

}  // namespace heliostat
