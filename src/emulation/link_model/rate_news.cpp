#include "emulation/link_model/rate_news.h"

#include <algorithm>
#include <array>

#include "fabric/rack_classes.h"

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
      errors_(site.fabric.tors),
      shares_(site.fabric.tors),
      in_solution_(site.fabric.tors),
      relaying_(site.fabric.tors),
      changed_(site.fabric.tors),
      last_loss_(site.fabric.tors),
      drafts_(site.layout.hosts) {}

std::size_t RateNews::add_solution(Time from, const RotorSolver& rotors, const StaticSolver& statics,
                                   const CircuitSolver& circuits, std::span<const TorId> detailed,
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
  set_standing_shares(rotors.left_out());

  // A full buffer sheds from its longest queues, so transit keeps only a part of it.
  const float buffer = in_bits(site_.fabric.buffer);
  const auto queued = [&](TorId tor) {
    return std::min(rotors.queued()[tor] + statics.queued()[tor], buffer / 2);
  };
  find_changes(rotors, statics);
  find_changes(rotors, circuits);
  work += changed_.size() * kWorkForShare;
  changed_.drain([&](TorId tor) {
    rotor_transit_[tor] = rotors.transit()[tor];
    static_transit_[tor] = statics.transit()[tor];
    queued_[tor] = queued(tor);
    const CircuitSolver::Part& relaying = relaying_[tor] = circuits.part_of(tor);
    drafts_[site_.layout.host_of(tor)].rates.push_back(
        {tor, from, rounded_down(rotor_transit_[tor] + relaying.on_rotors),
         rounded_down(rotors.exact() ? 0 : rotor_transit_[tor]),
         rounded_down(static_transit_[tor] + relaying.on_statics),
         Bytes(static_cast<std::int64_t>(queued_[tor] / 8)), shares_[tor].empty() ? standing_ : shares_[tor],
         relaying.routes, rounded_up(relaying.last_hops)});
  });
  return work;
}

// A sender takes more than its even share of the core only if some share shows it spare room. One that
// assures nothing does so for all its pairs, and need not be told again when their rates change.
void RateNews::set_standing_shares(const LeftOut& left_out) {
  const Rate fastest = site_.fabric.fastest_packet_speed();
  const bool lends_core = left_out.may_fill_links && sure_core_share(site_.fabric) < fastest;
  if (lends_core != standing_.empty()) return;
  standing_.assign(lends_core ? 1 : 0, {.dst = kAllTors, .packet = {.most = fastest}});
  for (const TorId tor : shares_.ids()) {
    if (shares_[tor].empty()) changed_.add(tor);
  }
}

void RateNews::find_changes(const RotorSolver& rotors, const CircuitSolver& circuits) {
  const auto review = [&](TorId tor) {
    const CircuitSolver::Part& told = relaying_[tor];
    const CircuitSolver::Part& now = circuits.part_of(tor);
    const auto moved = [](float from, float to, float slack) {
      return std::abs(to - from) > (to > 0 ? std::max(slack, to * kRounding) : 0);
    };
    if (moved(told.on_rotors, now.on_rotors, std::min(rotors.spare()[tor] / 8, margin_)) ||
        moved(told.on_statics, now.on_statics, 0) || moved(told.last_hops, now.last_hops, 0) ||
        told.routes != now.routes)
      changed_.add(tor);
  };
  std::ranges::for_each(with_relaying_, review);
  std::ranges::for_each(with_relaying_ = circuits.involved(), review);
}

// The first loop has no branch, and so becomes vector instructions.
void RateNews::find_changes(const RotorSolver& rotors, const StaticSolver& statics) {
  const float buffer = in_bits(site_.fabric.buffer);
  const float margin = margin_;
  const float* const spare = rotors.spare().data();
  const std::array<const float*, 4> now{rotors.transit().data(), statics.transit().data(),
                                        rotors.queued().data(), statics.queued().data()};
  const std::array<const float*, 3> told{rotor_transit_.data(), static_transit_.data(), queued_.data()};
  float* __restrict const errors = errors_.data();
  const auto larger = [](float a, float b) { return a > b ? a : b; };
  const auto smaller = [](float a, float b) { return a < b ? a : b; };
  const std::size_t tors = errors_.size();
  for (std::size_t tor = 0; tor < tors; ++tor) {
    const float slack = smaller(larger(spare[tor] / 8, margin * kRounding), margin);
    // Transit that has ended is always news, and static transit only to a ToR with little room on its rotors.
    const float on_rotors = std::abs(now[0][tor] - told[0][tor]) - (now[0][tor] > 0 ? slack : 0);
    const float on_statics = std::abs(now[1][tor] - told[1][tor]) - smaller(slack + spare[tor], margin);
    const float queued =
        std::abs(smaller(now[2][tor] + now[3][tor], buffer / 2) - told[2][tor]) - (buffer / 64);
    errors[tor] = larger(larger(on_rotors, on_statics), queued);
  }
  constexpr std::size_t kBlock = 64;
  for (std::size_t first = 0; first < tors; first += kBlock) {
    const std::size_t count = std::min(kBlock, tors - first);
    if (least_of(count, [&](std::size_t tor) { return -errors[first + tor]; }) >= 0) continue;
    for (const TorId tor : id_range<TorId>(first, first + count)) {
      if (errors[tor.value] > 0) changed_.add(tor);
    }
  }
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
           same_path(a.relayed, b.relayed) && same_path(a.statics, b.statics) &&
           same_path(a.packet, b.packet) && will_do(a.over_circuits, b.over_circuits);
  });
}

void RateNews::add_loss(TorId dst, float rate, Time from, Time until) {
  const Duration period = site_.fabric.data_plane.frame_period;
  std::vector<RelayLoss>& losses = drafts_[site_.layout.host_of(dst)].losses;
  for (Time end; from < until; from = end) {
    const Time period_end = next_multiple(from, period);
    end = std::min(period_end, until);
    const Bytes bytes = Rate(rounded_down(std::min(rate, in_mbps(kMostLoad)))) * (end - from);
    if (bytes == Bytes()) continue;
    const Time at = period_end - (period / 2);
    std::size_t& place = last_loss_[dst];
    if (place >= losses.size() || losses[place].dst != dst || losses[place].at != at) {
      place = losses.size();
      losses.push_back({dst, Bytes(), at});
    }
    losses[place].bytes += bytes;
  }
}

// Transit that cannot be makes the next solution tell of each ToR.
void RateNews::forget(HostId host) {
  for (const TorId tor : site_.layout.tors_of(host)) rotor_transit_[tor] = -in_mbps(kMostLoad);
}

LoadAnswer RateNews::take(HostId host) { return std::exchange(drafts_[host], {}); }

}  // namespace heliostat
