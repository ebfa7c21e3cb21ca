#include "control/dry_run/loss_estimate.h"

namespace heliostat {
namespace {

// A long schedule's bytes may not fit an integer.
double bytes_in(Rate rate, Duration span) {
  return static_cast<double>((Rate(1) * 1s).value) * static_cast<double>(rate.value) * in_ms(span) / 1000;
}

}  // namespace

LossEstimate::LossEstimate(const CommittedState& state, const DemandTable& demand,
                           const IdealSwitches& switches)
    : state_(state),
      fabric_(state.fabric()),
      demand_(demand),
      switches_(switches),
      filling_(fabric_.tors),
      buffered_bytes_(fabric_.tors) {
  renew();
  losing_at_start_ = losing_;
  for (const TorId tor : filling_.ids())
    buffered_bytes_[tor] = filling_[tor] > Rate() ? static_cast<double>(fabric_.buffer.value) : 0;
}

std::int64_t LossEstimate::renew() {
  working_.set(demand_.faults(), state_.facts().drains);
  paths_.refresh();
  planning::Shortfall& shortfall = shortfall_.emplace(fabric_, paths_, planning::Shortfall::Margins());
  std::vector<TorId> peers;
  for (const TorId src : filling_.ids()) {
    peers.clear();
    for (const SpineId spine : state_.wiring().spines()) {
      if (const TorId dst = switches_.reached_by(spine, src); dst != kNoTor) peers.push_back(dst);
    }
    shortfall.add(src, demand_.row(src), peers);
  }
  shortfall.place();
  for (const TorId src : filling_.ids()) filling_[src] = shortfall.filling(src);
  losing_ = shortfall.total();
  return shortfall.work() + paths_.take_work();
}

void LossEstimate::pass(Duration span) {
  const auto buffer = static_cast<double>(fabric_.buffer.value);
  double absorbed = 0;
  for (const TorId tor : filling_.ids()) {
    const double after = std::clamp(buffered_bytes_[tor] + bytes_in(filling_[tor], span), 0.0, buffer);
    absorbed += std::max(after - std::exchange(buffered_bytes_[tor], after), 0.0);
  }
  dropped_bytes_ += std::max(bytes_in(dropping(), span) - absorbed, 0.0);
}

Bytes LossEstimate::dropped() const {
  constexpr double kMostBytes = 0x1p62;
  return Bytes(static_cast<std::int64_t>(std::min(dropped_bytes_, kMostBytes)));
}

Rate LossEstimate::dropping() const { return std::max(losing_ - losing_at_start_, Rate()); }

}  // namespace heliostat
