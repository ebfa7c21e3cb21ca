#include "emulation/link_model/rate_news.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr std::size_t kWorkForShare = 64;

ShortRate rounded_down(float mbps) { return Rate(static_cast<std::int64_t>(mbps)); }

// Less must not be told for more, or a queue that fits would grow.
bool will_do(ShortRate told, ShortRate now) {
  return told >= now && in_mbps(told) <= in_mbps(now) * (1 + kRounding);
}

}  // namespace

RateNews::RateNews(const Site& site)
    : site_(site),
      margin_(in_mbps(site.fabric.link) / 4),
      rotor_transit_(site.fabric.tors),
      static_transit_(site.fabric.tors),
      queued_(site.fabric.tors),
      shares_(site.fabric.tors),
      in_solution_(site.fabric.tors),
      changed_(site.fabric.tors),
      lost_(site.fabric.tors),
      drafts_(site.layout.hosts) {}

std::size_t RateNews::add_solution(Time from, const RotorSolver& rotors, const StaticSolver& statics,
                                   std::span<const TorId> detailed,
                                   const IdVector<TorId, SourceQueues>& sources) {
  std::size_t work = 2 * shares_.size();
  const std::vector<TorId> had_shares = std::exchange(with_shares_, {});
  for (const TorId tor : detailed) {
    sources[tor].shares(rotors.exact(), scratch_);
    work += scratch_.size() * kWorkForShare;
    if (scratch_.empty()) continue;
    with_shares_.push_back(tor);
    in_solution_[tor] = true;
    if (alike(shares_[tor], scratch_)) continue;
    shares_[tor] = scratch_;
    changed_.add(tor);
  }
  for (const TorId tor : had_shares) {
    if (in_solution_[tor]) continue;
    shares_[tor].clear();
    changed_.add(tor);
  }
  for (const TorId tor : with_shares_) in_solution_[tor] = false;

  // A full buffer sheds from its longest queues, so transit keeps only a part of it.
  const float buffer = in_bits(site_.fabric.buffer);
  const auto queued = [&](TorId tor) {
    return std::min(rotors.queued()[tor] + statics.queued()[tor], buffer / 2);
  };
  for (const TorId tor : shares_.ids()) {
    if (std::abs(queued(tor) - queued_[tor]) > buffer / 64) changed_.add(tor);
    const float slack = std::clamp(rotors.spare()[tor] / 8, margin_ * kRounding, margin_);
    if (std::abs(rotors.transit()[tor] - rotor_transit_[tor]) > slack ||
        (rotors.transit()[tor] == 0 && rotor_transit_[tor] > 0) ||
        std::abs(statics.transit()[tor] - static_transit_[tor]) > (rotors.spare()[tor] > 0 ? margin_ : slack))
      changed_.add(tor);
  }
  work += changed_.size() * kWorkForShare;
  changed_.drain([&](TorId tor) {
    rotor_transit_[tor] = rotors.transit()[tor];
    static_transit_[tor] = statics.transit()[tor];
    queued_[tor] = queued(tor);
    drafts_[site_.layout.host_of(tor)].rates.push_back(
        {tor, from, rounded_down(rotor_transit_[tor]), rounded_down(rotors.exact() ? 0 : rotor_transit_[tor]),
         rounded_down(static_transit_[tor]), Bytes(static_cast<std::int64_t>(queued_[tor] / 8)),
         shares_[tor]});
  });
  return work;
}

bool RateNews::alike(const std::vector<PairShare>& told, const std::vector<PairShare>& now) const {
  const auto same_path = [&](const PathShare& old_path, const PathShare& path) {
    const float slack = std::min(in_mbps(Rate(path.most) - Rate(path.assured)) / 8, margin_);
    return will_do(old_path.assured, path.assured) &&
           std::abs(old_path.loss - path.loss) <= path.loss / 256 &&
           std::abs(in_mbps(old_path.most) - in_mbps(path.most)) <= slack + in_mbps(path.most) * kRounding;
  };
  return std::ranges::equal(told, now, [&](const PairShare& a, const PairShare& b) {
    return a.dst == b.dst && a.elastic == b.elastic && will_do(a.direct, b.direct) &&
           same_path(a.relayed, b.relayed) && same_path(a.statics, b.statics);
  });
}

void RateNews::add_loss(TorId dst, float rate, Duration span) {
  const Bytes bytes = Rate(rounded_down(std::min(rate, in_mbps(kMostLoad)))) * span;
  if (bytes == Bytes()) return;
  if (lost_[dst] == Bytes()) drafts_[site_.layout.host_of(dst)].losses.push_back({dst});
  lost_[dst] += bytes;
}

// Transit that cannot be makes the next solution tell of each ToR.
void RateNews::forget(HostId host) {
  for (const TorId tor : site_.layout.tors_of(host)) rotor_transit_[tor] = -in_mbps(kMostLoad);
}

LoadAnswer RateNews::take(HostId host) {
  for (RelayLoss& loss : drafts_[host].losses) loss.bytes = std::exchange(lost_[loss.dst], {});
  return std::exchange(drafts_[host], {});
}

}  // namespace heliostat
