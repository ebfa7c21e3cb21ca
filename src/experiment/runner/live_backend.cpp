#include "experiment/runner/live_backend.h"

#include "experiment/results/notice_summary.h"
#include "experiment/results/pairs/pair_log.h"
#include "runtime/system/process.h"

namespace heliostat {

LiveBackend::LiveBackend(const Cluster& cluster, Experiment experiment, std::vector<HostId> fed_hosts)
    : cluster_(cluster), experiment_(std::move(experiment)), fed_hosts_(std::move(fed_hosts)) {
  if (!experiment_.out.empty() && !experiment_.control_only)
    experiment_.pairs = std::make_shared<PairLog>(experiment_.fabric);
}

Result<Json> LiveBackend::perform() {
  feeders_.emplace(HELIO_TRY(Feeders::create(cluster_, experiment_.trace, fed_hosts_)));
  notices_ =
      HELIO_TRY(NoticeFeed::create(cluster_, experiment_.notices, hosts_among(cluster_.working_nodes())));
  const auto runner = HELIO_TRY(ExperimentRunner::create(*cluster_.site, experiment_, *this, clock_now()));
  survey_.emplace(cluster_, HELIO_TRY(Runtime::create(cluster_, Permission::kView)));
  const Result<> directed = direct(*runner);
  feeders_.reset();
  Json extras = survey_->finish();
  add_notices(notices_->stop(), extras);
  tear_down(extras);
  HELIO_TRY(directed);
  return runner->conclude(extras, allowed_cores().size());
}

Result<> LiveBackend::direct(ExperimentRunner& runner) {
  const std::unique_ptr<Runtime> runtime = HELIO_TRY(
      Runtime::create(cluster_, experiment_.standing_cluster ? Permission::kView : Permission::kOperate));
  runtime->stop_on_interrupt();
  HELIO_TRY(set_up(*runtime));
  HELIO_TRY(runtime->run(runner, [&] { return runner.finished() || !health_; }));
  if (runtime->stopped()) return failed("interrupted; the results are incomplete");
  return health_;
}

void LiveBackend::begin_trace(Time start) {
  feeders_->start(start);
  notices_->start(start);
  survey_->cover(start, experiment_.trace.length());
}

void LiveBackend::inject(FaultAction action, NodeId target) {
  require(failed("cannot {} {}: only `heliostat run` injects faults", name_of(action), target.name()));
}

void LiveBackend::require(Result<> outcome) {
  if (health_) health_ = std::move(outcome);
}

void LiveBackend::show_progress(Duration done, Duration total) {
  constexpr Duration kEvery = 10s;
  if (done < shown_ + kEvery || done >= total) return;
  shown_ += kEvery;
  fmt::print(stderr, "{} of {} s played\n", done / 1s, total / 1s);
}

}  // namespace heliostat
