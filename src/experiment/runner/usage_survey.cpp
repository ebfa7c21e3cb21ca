#include "experiment/runner/usage_survey.h"

#include "runtime/system/process.h"

namespace heliostat {
namespace {

constexpr Duration kRoundPeriod = 1s;
// Rounds before the trace open the connections, and time round trips on a quiet network.
constexpr Duration kEarlyRoundPeriod = 200ms;
constexpr Duration kBetweenRequests = 100us;

}  // namespace

UsageSurvey::UsageSurvey(const Cluster& cluster, std::unique_ptr<Runtime> runtime)
    : nodes_(cluster.working_nodes()),
      transport_(runtime->transport()),
      tally_(cluster.site->fabric),
      thread_(std::move(runtime)) {
  if (std::ranges::all_of(cluster.members, &Address::is_loopback, &Member::address))
    machine_.emplace(allowed_cores());
  transport_.handlers.usage = [this](NodeId from, const ProcessUsage& sample) {
    tally_.add(from, sample, clock_now());
  };
  thread_.start([this](Runtime& own) { std::ignore = own.run(*this); });
}

void UsageSurvey::cover(Time start, Duration length) {
  thread_.post([=, this] {
    start_ = start;
    end_ = start + length;
    tally_.count_from(start, std::min(length, kRoundPeriod));
    if (asked_ == 0) round_at_ = std::min(round_at_, start_);
  });
}

Json UsageSurvey::finish() {
  thread_.stop();
  Json usage = tally_.summarise();
  if (Json load = machine_ ? machine_->summarise() : Json(); !load.is_null())
    usage["machine"] = std::move(load);
  return usage;
}

Time UsageSurvey::tick(Time now, Outbox& /*out*/) {
  if (round_at_ == kNever) return kNever;
  const auto next_request = [this] {
    return round_at_ + kBetweenRequests * static_cast<std::int64_t>(asked_);
  };
  for (; asked_ < nodes_.size() && next_request() <= now; ++asked_) transport_.ask_usage(nodes_[asked_]);
  if (asked_ < nodes_.size()) return next_request();

  ProcessUsage own = own_usage(Time(), {});
  own.asked_at = now;
  tally_.add({Role::kClient}, own, now);
  if (machine_ && round_at_ >= start_) machine_->sample(now);
  plan_next_round(now);
  return round_at_;
}

void UsageSurvey::plan_next_round(Time now) {
  asked_ = 0;
  if (round_at_ < start_) {
    round_at_ = std::min(now + kEarlyRoundPeriod, start_);
  } else if (round_at_ >= end_) {
    round_at_ = kNever;
  } else {  // The last period is stretched, so that no rate is taken over a moment.
    round_at_ = end_ - round_at_ < kRoundPeriod * 3 / 2 ? end_ : round_at_ + kRoundPeriod;
  }
}

}  // namespace heliostat
