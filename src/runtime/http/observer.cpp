#include "runtime/http/observer.h"

#include "control/operator/health.h"
#include "formats/text/json_text.h"
#include "runtime/clients/operator_client.h"
#include "runtime/http/endpoint.h"

namespace heliostat {
namespace {

constexpr Duration kLeastGap = 100ms;
constexpr Duration kLeastRest = 2ms;
constexpr Duration kTrafficSharedFor = 900ms;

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

Result<std::string> Observer::look() {
  const Time asked_at = clock_now();
  const std::scoped_lock lock(mutex_);
  if (asked_at > fresh_until_) HELIO_TRY(refresh());
  return latest_;
}

Result<> Observer::refresh() {
  if (!runtime_) runtime_ = HELIO_TRY(Runtime::create(cluster_));
  Rest rest(std::max(surveyed_at_ + kLeastGap, clock_now() + kLeastRest));
  HELIO_TRY(runtime_->run(rest, [&] { return rest.over(); }));

  const std::vector<NodeId> replicas = replicas_of(cluster_);
  Survey survey;
  ask_for_status(*cluster_.site, replicas, survey);
  if (scope_ == Scope::kTraffic) traffic_.ask(survey);
  surveyed_at_ = clock_now();
  HELIO_TRY(runtime_->run(survey, [&] { return survey.finished(); }));

  Json view = status_json(*cluster_.site, replicas, survey);
  fresh_until_ = surveyed_at_;
  if (scope_ == Scope::kTraffic) {
    add_urls(cluster_, view["replicas"]);
    view.update(traffic_.take(surveyed_at_, survey));
    judge_health(view);
    fresh_until_ += kTrafficSharedFor;
  }
  latest_ = to_text(view, -1);
  return {};
}

}  // namespace heliostat
