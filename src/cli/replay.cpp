#include "cli/cluster_option.h"
#include "cli/standing_experiment.h"
#include "experiment/results/notice_summary.h"
#include "runtime/clients/revocation_probe.h"
#include "runtime/clients/token_permission.h"

namespace heliostat {
namespace {

class Replay : public Command {
 public:
  Usage usage() override {
    return {"replay",
            "Feed a trace to a running cluster, in real time",
            {{"TRACE", &experiment_.trace, "Traffic to replay (CSV)", true},
             notices_option(experiment_.notices),
             {"--out", &experiment_.out, "Also record the replay, and write its results in this folder"},
             {"--host", &host_, "Feed only the ToRs on this machine of the cluster file"},
             start_option(at_, false),
             {"--json", &experiment_.json, "Print the outcome as JSON"},
             cluster_.option(),
             cluster_.token_option()},
            {"heliostat replay t.csv --out r", "heliostat replay t.csv --host $(hostname) --at 1800000000"}};
  }

  Result<> run() override {
    if (!host_.empty() && !experiment_.out.empty())
      return bad_input(
          "--out records a whole replay; with --host, record it with `heliostat cluster gather`");
    cluster_.dials_any_host = host_.empty();
    const Cluster cluster = HELIO_TRY(cluster_.load());
    if (!cluster.emulates_equipment())
      return bad_input(
          "this cluster's static and rotor spines have no processes, so it cannot carry a trace");
    const std::vector<HostId> hosts =
        hosts_among(host_.empty() ? cluster.working_nodes()
                                  : cluster.working_nodes(HELIO_TRY(cluster.machine_named(host_))));
    Result<> replayed = experiment_.out.empty() ? feed(cluster, hosts)
                                                : record_on(cluster, experiment_, start_time(at_), hosts);
    if (!replayed) HELIO_TRY(check_token_allows(cluster, Permission::kFeed));
    return replayed;
  }

 private:
  static constexpr Duration kTimeToConnect = 300ms;

  [[nodiscard]] Result<> feed(const Cluster& cluster, const std::vector<HostId>& hosts) const {
    const Fabric& fabric = cluster.site->fabric;
    const Trace trace = HELIO_TRY(Trace::load(experiment_.trace, fabric.tors));
    Feeders feeders = HELIO_TRY(Feeders::create(cluster, trace, hosts));
    NoticeFile announced =
        HELIO_TRY(NoticeFile::load(experiment_.notices, fabric.tors, fabric.flight_time()));
    const auto notices = HELIO_TRY(NoticeFeed::create(cluster, std::move(announced), hosts));
    const Time start = start_time(at_).value_or(clock_now() + kTimeToConnect);
    if (const Duration late = clock_now() - start; late > 0s)
      return bad_input("--at: that was {:.0f} ms ago; leave time to load the trace", in_ms(late));
    feeders.start(start);
    notices->start(start);
    feeders.wait();

    Bytes accepted;
    Bytes refused;
    Bytes unanswered;
    for (const FeederTotals& totals : feeders.totals()) {
      for (const FeederTotals::Accepted& part : totals.accepted) accepted += part.bytes;
      refused += totals.refused;
      unanswered += totals.unanswered;
    }
    Json outcome{{"accepted", accepted.value}, {"refused", refused.value}};
    if (unanswered > Bytes()) outcome["unanswered"] = unanswered.value;
    add_notices(notices->stop(), outcome);
    if (experiment_.json) {
      fmt::print("{}\n", outcome.dump());
    } else {
      fmt::print("{} bytes accepted and {} refused, by {} ToR hosts\n", accepted.value, refused.value,
                 hosts.size());
      if (unanswered > Bytes())
        fmt::print("{} of the refused bytes got no answer; a host that is only paused will still take them\n",
                   unanswered.value);
    }
    if (accepted > Bytes() || refused == Bytes()) return {};
    HELIO_TRY(check_not_revoked(cluster, Permission::kFeed, std::array{node_of(hosts.front())}));
    return failed("no ToR host took any traffic; is the cluster up?");
  }

  ClusterOption cluster_;
  ExperimentOptions experiment_;
  std::string host_;
  std::optional<double> at_;
};

const RegisterCommand<Replay> kRegisteredReplay;

}  // namespace
}  // namespace heliostat
