#include "runtime/http/observer.h"

#include "control/operator/health.h"
#include "formats/text/json_text.h"
#include "runtime/clients/operator_client.h"
#include "runtime/http/endpoint.h"
#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr Duration kLeastGap = 100ms;
constexpr Duration kLeastRest = 2ms;
constexpr Duration kSharedFor = 900ms;
constexpr Duration kScrapeWaits = 300ms;

// Discards the answers that came too late for one survey, which the next would take for its own.
class Rest final : public Node {
 public:
  explicit Rest(Time until) : until_(until) {}

  void receive(Time /*now*/, NodeId /*from*/, Message /*message*/, Outbox& /*out*/) override {}
  Time tick(Time /*now*/, Outbox& /*out*/) override { return until_; }
  [[nodiscard]] bool over() const { return clock_now() >= until_; }

 private:
  Time until_;
};

void add_urls(const Cluster& cluster, Json& replicas) {
  for (Json& replica : replicas) {
    const Member* member = cluster.find({Role::kController, replica.at("id").get<std::uint32_t>()});
    replica["url"] = member != nullptr && member->http_port != 0 ? Json(http_url(cluster, *member)) : Json();
  }
}

}  // namespace

Result<std::string> Observer::status() {
  const auto findings = await(clock_now());
  return to_text(HELIO_TRY(Result<Json>(findings->status)), -1);
}

Result<std::string> Observer::live() {
  const auto findings = await(clock_now() - kSharedFor);
  if (!findings->status) return std::unexpected(findings->status.error());
  return findings->live;
}

bool Observer::healthy() {
  const auto findings = await(clock_now() - kSharedFor);
  return findings->status && findings->status->at("healthy") == true;
}

std::vector<Metric> Observer::metrics() {
  const Time now = clock_now();
  auto findings = await(now - kLeastGap, now + kScrapeWaits);
  if (!findings->status || !findings->status->contains("healthy") || findings->status->at("healthy") == true)
    findings = await(now - kLeastGap);
  const Json kinds = findings->status ? findings->status->at("trouble_kinds") : Json::array();
  std::vector metrics{Metric::gauge("cluster_healthy", "The verdict of `heliostat status`",
                                    findings->status && kinds.empty())};
  for (const Trouble kind : all_values<Trouble>()) {
    metrics.push_back(Metric::gauge("cluster_troubles", "The troubles that `heliostat status` lists",
                                    std::ranges::count(kinds, Json(name_of(kind))))
                          .with("kind", name_of(kind)));
  }
  return metrics;
}

std::shared_ptr<const Observer::Findings> Observer::await(Time since, Time until) {
  std::unique_lock lock(mutex_);
  if (!thread_.joinable()) thread_ = std::jthread([this](const std::stop_token& stop) { serve(stop); });
  wanted_since_ = std::max(wanted_since_, since);
  changed_.notify_all();
  const auto fresh = [&] { return latest_->began >= since; };
  until == kNever ? changed_.wait(lock, fresh) : void(changed_.wait_for(lock, until - clock_now(), fresh));
  return latest_;
}

void Observer::serve(const std::stop_token& stop) {
  std::unique_lock lock(mutex_);
  while (changed_.wait(lock, stop, [&] { return latest_->began < wanted_since_; })) {
    auto findings = std::make_shared<Findings>(latest_->began);
    lock.unlock();
    // Running out of memory or descriptors here must not end the node.
    try {
      if (const Result<> done = survey(*findings); !done)
        *findings = {clock_now(), std::unexpected(done.error())};
    } catch (const std::exception& error) {
      *findings = {clock_now(), failed("{}", error.what())};
      runtime_.reset();
    }
    lock.lock();
    latest_ = std::move(findings);
    changed_.notify_all();
  }
}

Result<> Observer::survey(Findings& findings) {
  if (share_of_descriptors(2) < cluster_.members.size())
    return failed("a survey of {} processes needs twice as many open files. Raise this replica's limit",
                  cluster_.members.size());
  const bool connected = runtime_ != nullptr;
  if (!connected) runtime_ = HELIO_TRY(Runtime::create(cluster_));
  Rest rest(std::max(findings.began + kLeastGap, clock_now() + kLeastRest));
  HELIO_TRY(runtime_->run(rest, [&] { return rest.over(); }));

  findings.began = clock_now();
  Survey survey = status_survey(all_nodes_of(cluster_), connected);
  HELIO_TRY(conduct(cluster_, survey, *runtime_));
  Json view = status_json(*cluster_.site, all_nodes_of(cluster_), survey);
  // A replica read its fabric.toml when it started, and `replicas` shows the settings that it uses now.
  view["unused_settings"] = Json::object();
  judge_health(view);
  findings.status = view;
  add_urls(cluster_, view["replicas"]);
  view.update(traffic_.take(findings.began, survey));
  findings.live = to_text(view, -1);
  return {};
}

}  // namespace heliostat
