#include "runtime/net/gateway_choice.h"

namespace heliostat {

NodeId gateway_of(HostId host, std::size_t preference, std::size_t gateways) {
  std::size_t index = host.value;
  if (preference > 0) index += 1 + (host.value / gateways + preference - 1) % (gateways - 1);
  return {Role::kGateway, static_cast<std::uint32_t>(index % gateways)};
}

std::optional<NodeId> GatewayChoice::candidate() const {
  if (candidate_ == current_) return std::nullopt;
  return gateway_of(host_, candidate_, gateways_);
}

void GatewayChoice::heard(NodeId gateway) {
  ever_heard_ = true;
  if (gateway == home()) home_silent_checks_ = 0;
  if (gateway == current()) {
    settle_on(current_);
  } else if (gateway == candidate()) {
    settle_on(candidate_);
  } else if (gateway == home() && (candidate() || home_well_checks_ >= kChecksOfProbation)) {
    settle_on(0);
  }
}

void GatewayChoice::lost(NodeId gateway) {
  if (gateway == home()) home_well_checks_ = 0;
  if (ever_heard_ && gateway == candidate().value_or(current())) try_next();
}

void GatewayChoice::check() {
  home_silent_checks_ = std::min(home_silent_checks_ + 1, kSilentChecks);
  home_well_checks_ =
      home_silent_checks_ < kSilentChecks ? std::min(home_well_checks_ + 1, kChecksOfProbation) : 0;
  if (--checks_left_ == 0) try_next();
}

void GatewayChoice::try_next() {
  if (current_ == 0) home_well_checks_ = 0;
  candidate_ = (candidate_ + 1) % gateways_;
  if (candidate_ == current_) candidate_ = (candidate_ + 1) % gateways_;
  checks_left_ = kChecksPerTrial;
}

void GatewayChoice::settle_on(std::size_t preference) {
  current_ = candidate_ = preference;
  checks_left_ = kSilentChecks;
}

}  // namespace heliostat
