#include "runtime/net/gateway_choice.h"

namespace heliostat {

NodeId gateway_of(HostId host, std::size_t preference, GatewayRange gateways) {
  std::size_t index = host.value;
  if (preference > 0) index += 1 + (host.value / gateways.count + preference - 1) % (gateways.count - 1);
  return {Role::kGateway, static_cast<std::uint32_t>(gateways.first + (index % gateways.count))};
}

std::optional<NodeId> GatewayChoice::candidate() const {
  if (candidate_ == current_) return std::nullopt;
  return gateway_of(host_, candidate_, gateways_);
}

void GatewayChoice::heard(NodeId gateway, int late_checks) {
  const bool has_session = std::exchange(ever_heard_, true);
  if (gateway == home()) home_silent_checks_ = 0;
  if (gateway == current()) return settle_on(current_);
  if (!candidate() && (gateway != home() || home_well_checks_ < kChecksOfProbation)) return;
  constexpr int kChecksPerLateCheck = 4;
  if (candidate() && has_session && !doubt_has_lasted(kChecksPerLateCheck * late_checks)) {
    if (wary_checks_ > 0 || !doubt_has_lasted(late_checks)) return;
    wary_checks_ = kWaryChecks;
  }
  for (std::size_t preference = 0; preference < gateways_.count; ++preference) {
    if (gateway_of(host_, preference, gateways_) == gateway) return settle_on(preference);
  }
}

void GatewayChoice::lacks(NodeId gateway) {
  if (gateway == home()) home_well_checks_ = 0;
  if (gateway == candidate()) candidate_lacks_ = true;
  if (ever_heard_ && gateway == current() && !candidate()) try_next();
}

void GatewayChoice::lacks_all(NodeId gateway) {
  if (gateway == candidate() && !asked_all()) checks_left_ = 1;
  lacks(gateway);
}

void GatewayChoice::lost(NodeId gateway) {
  if (gateway == home()) home_well_checks_ = 0;
  if (gateway == current()) checks_in_doubt_ = kMostChecksInDoubt;
  if (gateway == candidate().value_or(current())) try_next();
}

void GatewayChoice::check() {
  checks_of_start_ = std::max(checks_of_start_ - 1, 0);
  home_silent_checks_ = std::min(home_silent_checks_ + 1, kSilentChecks);
  home_well_checks_ =
      home_silent_checks_ < kSilentChecks ? std::min(home_well_checks_ + 1, kChecksOfProbation) : 0;
  if (candidate()) checks_in_doubt_ = std::min(checks_in_doubt_ + 1, kMostChecksInDoubt);
  if (wary_checks_ > 0) wary_checks_ = candidate() ? kWaryChecks : wary_checks_ - 1;
  if (--checks_left_ > 0) return;
  if (!ever_heard_ && candidate()) trial_ = std::max(trial_, kChecksPerTrialAtStart);
  try_next();
}

void GatewayChoice::try_next() {
  if (current_ == 0) home_well_checks_ = 0;
  const std::size_t tried =
      ever_heard_ || checks_of_start_ == 0 ? gateways_.count : std::min(gateways_.count, 1 + kTriedAtStart);
  candidate_ = (candidate_ + 1) % tried;
  if (candidate_ == current_) candidate_ = (candidate_ + 1) % tried;
  // Each trial costs a handshake, and no gateway hears a switch that is dead.
  if (std::exchange(candidate_lacks_, false)) {
    ++refusals_;
    if (asked_all()) trial_ = std::min(2 * trial_, kMostChecksPerTrial);
  }
  checks_left_ = trial_;
}

void GatewayChoice::settle_on(std::size_t preference) {
  current_ = candidate_ = preference;
  checks_left_ = kSilentChecks;
  trial_ = kChecksPerTrial;
  refusals_ = 0;
  checks_in_doubt_ = 0;
  candidate_lacks_ = false;
}

}  // namespace heliostat
