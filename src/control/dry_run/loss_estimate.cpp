#include "control/dry_run/loss_estimate.h"

namespace heliostat {
namespace {

// A long schedule's bytes may not fit an integer.
double bytes_in(Rate rate, Duration span) {
  return static_cast<double>((Rate(1) * 1s).value) * static_cast<double>(rate.value) * in_ms(span) / 1000;
}

Bytes whole_bytes(double bytes) {
  constexpr double kMostBytes = 0x1p62;
  return Bytes(static_cast<std::int64_t>(std::min(bytes, kMostBytes)));
}

// Each real ToR chooses for itself whether it relays, so none is counted on.
Fabric as_counted_on(Fabric fabric, const Site& site) {
  if (site.real_tors) fabric.data_plane.relay_over_circuits = false;
  return fabric;
}

Rate beyond_first(std::optional<Rate>& first, Rate rate) {
  if (!first) first = rate;
  return std::max(rate - *first, Rate());
}

}  // namespace

LossEstimate::LossEstimate(const Site& site, const CommittedState& state, const DemandTable& demand,
                           const IdealSwitches& switches, SteadyModel model)
    : site_(site),
      state_(state),
      fabric_(as_counted_on(state.fabric(), site)),
      demand_(demand),
      switches_(switches),
      model_(site.real_tors || fabric_.tors > kMostExactTors ? nullptr : model),
      filling_(fabric_.tors),
      buffered_bytes_(fabric_.tors) {
  renew();
  ask_model();
  for (const TorId tor : filling_.ids())
    buffered_bytes_[tor] = filling_[tor] > Rate() ? static_cast<double>(fabric_.buffer.value) : 0;
}

std::int64_t LossEstimate::renew() {
  working_.set(demand_.faults(), state_.ordered_drains());
  paths_.refresh();
  planning::Shortfall& shortfall = shortfall_.emplace(fabric_, paths_, planning::Shortfall::Margins());
  std::vector<TorId> peers;
  loads_.clear();
  unchanged_for_ = {};
  for (const TorId src : filling_.ids()) {
    peers.clear();
    for (const SpineId spine : state_.wiring().spines()) {
      if (const TorId dst = switches_.reached_by(spine, src);
          dst != kNoTor && !switches_.rests({spine, src, dst}))
        peers.push_back(dst);
    }
    shortfall.add(src, demand_.row(src), peers);
    if (model_ != nullptr) add_loads(src, peers);
  }
  shortfall.place();
  for (const TorId src : filling_.ids()) filling_[src] = shortfall.filling(src);
  dropping_ = beyond_first(estimated_at_start_, shortfall.total());
  return shortfall.work() + paths_.take_work();
}

void LossEstimate::add_loads(TorId src, std::span<const TorId> peers) {
  std::map<TorId, std::pair<Rate, std::uint16_t>> pairs;  // Each with its circuits.
  for (const TorId dst : peers) ++pairs[dst].second;
  for (const auto& pair : demand_.row(src).pairs) pairs[pair.dst].first = pair.demand().mean();
  if (const Rate spread = demand_.row(src).remainder; spread > Rate()) pairs[kAllTors].first = spread;
  for (const auto& [dst, pair] : pairs) {
    const auto [rate, circuits] = pair;
    const Rate each = fabric_.circuit_rate(src, dst);
    const Rate beyond = rate - each * std::int64_t{circuits};
    LoadChange& load = loads_.emplace_back(src, dst, Time(), std::clamp(beyond, Rate(), kMostLoad), circuits);
    if (beyond < Rate() && fabric_.relays_over_circuits())
      load.spare = static_cast<std::uint16_t>((Rate() - beyond) * LoadChange::kPartsOfLink / each);
  }
}

void LossEstimate::ask_model() {
  if (loads_.empty()) return;
  const SteadyLosses losses = model_(site_, working_.outages(), std::exchange(loads_, {}));
  model_work_ += losses.work;
  dropping_ = beyond_first(modelled_at_start_, losses.total);
  for (const TorId src : filling_.ids())
    filling_[src] = losses.unsent[src] > Rate() ? losses.unsent[src] : std::min(filling_[src], Rate());
}

void LossEstimate::pass(Duration span) {
  constexpr Duration kLasting = 100ms;
  constexpr Duration kMostModelWork = 500ms;
  elapsed_ += span;
  unchanged_for_ += span;
  // Half of the work is kept for wirings that last.
  if (span > 0s && model_work_ < (unchanged_for_ >= kLasting ? kMostModelWork : kMostModelWork / 2))
    ask_model();
  const auto buffer = static_cast<double>(fabric_.buffer.value);
  double absorbed = 0;
  for (const TorId tor : filling_.ids()) {
    const double after = std::clamp(buffered_bytes_[tor] + bytes_in(filling_[tor], span), 0.0, buffer);
    absorbed += std::max(after - std::exchange(buffered_bytes_[tor], after), 0.0);
  }
  dropped_bytes_ += std::max(bytes_in(dropping_, span) - absorbed, 0.0);
}

Bytes LossEstimate::dropped() const { return whole_bytes(dropped_bytes_); }

Overflow LossEstimate::overflow() const {
  const Rate usual = modelled_at_start_.value_or(estimated_at_start_.value_or(Rate()));
  double queued = 0;
  for (const double bytes : buffered_bytes_) queued += bytes;
  Overflow all{.queued = whole_bytes(queued)};
  all.dropped += whole_bytes(dropped_bytes_ + bytes_in(usual, elapsed_));
  return all;
}

Rate LossEstimate::dropping() {
  ask_model();
  return dropping_;
}

}  // namespace heliostat
