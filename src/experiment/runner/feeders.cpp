#include "experiment/runner/feeders.h"

#include "base/check.h"
#include "deploy/bulk_client.h"
#include "emulation/feeders/counter_player.h"

namespace heliostat {
namespace {

// Rates that change every few milliseconds would fill a core if more hosts shared one.
constexpr std::size_t kHostsPerTeam = 2;
constexpr Duration kLookPeriod = 10ms;
constexpr Duration kWaitForSilentHost = 5s;

// Several hosts' feeders as one node. Each heeds only its own host.
struct FeederTeam final : Node {
  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    for (Feeder& feeder : feeders) feeder.receive(now, from, message, out);
  }
  void disconnected(Time now, NodeId peer) override {
    for (Feeder& feeder : feeders) feeder.disconnected(now, peer);
  }
  Time tick(Time now, Outbox& out) override {
    Time next = kNever;
    for (Feeder& feeder : feeders) next = std::min(next, feeder.tick(now, out));
    return next;
  }

  std::list<Feeder> feeders;
};

// What such a row's counters show depends on how fast the fabric carries it.
Result<> refuse_rows_with_no_duration(TraceCursor& rows) {
  while (const std::optional<TraceRow> row = rows.next()) {
    if (row->duration == 0ns) {
      return bad_input(
          "line {} of the trace has no duration, so only emulated traffic can tell its rate. Give it a "
          "duration_us, or do without --control-only",
          row->line);
    }
  }
  return {};
}

std::unique_ptr<Player> make_player(const Cluster& cluster, HostId host, std::unique_ptr<TraceCursor> rows,
                                    Time start) {
  if (cluster.control_only)
    return std::make_unique<CounterPlayer>(*cluster.site, host, std::move(rows), start);
  return std::make_unique<TracePlayer>(*cluster.site, host, std::move(rows), start);
}

}  // namespace

Result<Feeders> Feeders::create(const Cluster& cluster, const Trace& trace,
                                const std::vector<HostId>& hosts) {
  if (cluster.control_only)
    HELIO_TRY(refuse_rows_with_no_duration(*trace.rows(TorId(0), TorId(cluster.site->fabric.tors))));
  Feeders feeders(cluster, trace);
  for (std::size_t first = 0; first < hosts.size(); first += kHostsPerTeam) {
    const auto fed = std::span(hosts).subspan(first, std::min(kHostsPerTeam, hosts.size() - first));
    feeders.teams_.emplace_back(fed, HELIO_TRY(Runtime::create(cluster, Permission::kFeed)));
  }
  return feeders;
}

void Feeders::start(Time trace_start) {
  for (Team& team : teams_)
    team.thread.start(
        std::bind_front(feed, std::cref(cluster_), std::cref(trace_), trace_start, std::ref(team)));
}

void Feeders::feed(const Cluster& cluster, const Trace& trace, Time trace_start, Team& team,
                   Runtime& runtime) {
  const Site& site = *cluster.site;
  FeederTeam node;
  for (const HostId host : team.hosts) {
    const TorId first = site.layout.first_tor(host);
    const TorId end = site.layout.end_tor(host);
    node.feeders
        .emplace_back(site, host, make_player(cluster, host, trace.rows(first, end), trace_start),
                      trace_start, fresh_incarnation().value)
        .set_rows_digest(trace.digest_of_rows(first, end));
  }
  keep_to_bulk_cores(cluster, runtime);
  const Result<> ran = runtime.run(node, [&] {
    const std::lock_guard lock(team.mutex);
    std::ranges::transform(node.feeders, team.totals.begin(), &Feeder::totals);
    return false;
  });
  HELIO_CHECK(ran.has_value());  // A feeder has no way to fail.
}

void Feeders::wait() const {
  while (!std::ranges::all_of(totals(), &FeederTotals::finished)) std::this_thread::sleep_for(kLookPeriod);
  const auto answered = [](const FeederTotals& each) { return each.unanswered == Bytes(); };
  const Time deadline = clock_now() + kWaitForSilentHost;
  while (!std::ranges::all_of(totals(), answered) && clock_now() < deadline)
    std::this_thread::sleep_for(kLookPeriod);
}

std::vector<FeederTotals> Feeders::totals() const {
  std::vector<FeederTotals> all;
  for (const Team& team : teams_) {
    const std::lock_guard lock(team.mutex);
    all.insert(all.end(), team.totals.begin(), team.totals.end());
  }
  return all;
}

std::vector<HostId> hosts_among(const std::vector<NodeId>& nodes) {
  std::vector<HostId> hosts;
  for (const NodeId id : nodes) {
    if (id.role == Role::kTor) hosts.emplace_back(id.index);
  }
  return hosts;
}

}  // namespace heliostat
