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
constexpr Duration kSurveySlice = 50ms;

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

// Lets a survey run for a while.
class SurveySlice final : public Node {
 public:
  SurveySlice(Survey& survey, Time until) : survey_(survey), until_(until) {}

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    survey_.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { survey_.disconnected(now, peer); }
  void held_up(Time now, Duration span) override { survey_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override { return std::min(survey_.tick(now, out), until_); }
  [[nodiscard]] bool over() const { return survey_.finished() || clock_now() >= until_; }

 private:
  Survey& survey_;
  Time until_;
};

Json judged_status(const Cluster& cluster, const Survey& survey) {
  Json view = status_json(*cluster.site, all_nodes_of(cluster), survey, machines_of(cluster));
  // A replica read its fabric.toml when it started, and `replicas` shows the settings that it uses now.
  view["unused_settings"] = Json::object();
  judge_health(view);
  return view;
}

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

Result<Json> Observer::troubles_for_scrape() {
  const Time since = clock_now() - kLeastGap;
  await(since, clock_now() + kScrapeWaits);
  std::unique_lock lock(mutex_);
  const auto settled = [&] {
    const Result<Json>& status = latest_->status;
    return latest_->began >= since ||
           (status && status->contains("healthy") && status->at("healthy") == false);
  };
  changed_.wait(lock, [&] { return settled() || healthy_so_far_; });
  if (latest_->began < since && healthy_so_far_) return Json::array();
  if (!latest_->status) return std::unexpected(latest_->status.error());
  return latest_->status->at("trouble_kinds");
}

std::vector<Metric> Observer::metrics() {
  const Result<Json> kinds = troubles_for_scrape();
  std::vector metrics{
      Metric::gauge("cluster_healthy", "The verdict of `heliostat status`", kinds && kinds->empty())};
  if (!kinds) return metrics;
  for (const Trouble kind : all_values<Trouble>()) {
    metrics.push_back(Metric::gauge("cluster_troubles", "The troubles that `heliostat status` lists",
                                    std::ranges::count(*kinds, Json(name_of(kind))))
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
    healthy_so_far_ = false;
    changed_.notify_all();
  }
}

// Whenever the answers pause, judges them as if no more were to come.
Result<> Observer::judge_meanwhile(Survey& survey) {
  std::optional<std::size_t> judged;
  while (!survey.finished()) {
    const std::size_t open = survey.unanswered().size();
    SurveySlice slice(survey, clock_now() + kSurveySlice);
    HELIO_TRY(runtime_->run(slice, [&] { return slice.over(); }));
    if (survey.finished() || survey.unanswered().size() != open || std::exchange(judged, open) == open)
      continue;
    const bool healthy = judged_status(cluster_, survey).at("healthy");
    const std::scoped_lock lock(mutex_);
    healthy_so_far_ = healthy;
    changed_.notify_all();
  }
  return {};
}

Result<> Observer::survey(Findings& findings) {
  if (share_of_descriptors(2) < cluster_.members.size())
    return failed("a survey of {} processes needs twice as many open files. Raise this replica's limit",
                  cluster_.members.size());
  const bool connected = runtime_ != nullptr;
  if (!connected) runtime_ = HELIO_TRY(Runtime::create(cluster_));
  if (cluster_.moves) cluster_.moves->refresh();
  Rest rest(std::max(findings.began + kLeastGap, clock_now() + kLeastRest));
  HELIO_TRY(runtime_->run(rest, [&] { return rest.over(); }));

  findings.began = clock_now();
  Survey survey = status_survey(all_nodes_of(cluster_), connected);
  HELIO_TRY(judge_meanwhile(survey));
  HELIO_TRY(conduct(cluster_, survey, *runtime_));
  Json view = judged_status(cluster_, survey);
  findings.status = view;
  add_urls(cluster_, view["replicas"]);
  view["spines"] = cluster_.site->fabric.spine_count();
  view["devices"] = cluster_.site->cabling.device_count();
  view["at_ms"] = whole_us(date_at(findings.began).time_since_epoch()) / 1000;
  view.update(traffic_.take(findings.began, survey));
  findings.live = to_text(view, -1);
  return {};
}

}  // namespace heliostat
