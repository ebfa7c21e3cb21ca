#include "faults/checks/reachability_check.h"

#include "faults/scenario.h"
#include "faults/violation.h"

namespace heliostat::faults {
namespace {

constexpr Duration kProbePeriod = 6ms;
constexpr Duration kProbeTimeout = 16ms;

SpineKind spines_for(ProbeVia via) {
  if (via == ProbeVia::kPacket) return SpineKind::kPacket;
  return via == ProbeVia::kStatic ? SpineKind::kStatic : SpineKind::kRotor;
}

}  // namespace

void ReachabilityCheck::receive(Time now, NodeId from, Message message, Outbox& out) {
  if (pinger_) pinger_->receive(now, from, std::move(message), out);
}

Time ReachabilityCheck::tick(Time now, Outbox& out) {
  if (!pinger_ && now >= started_at_ + kProbePeriod) {
    const auto [src, dst] = draw_pair(random_, site_.fabric);
    const ProbeVia via = draw_via();
    request_ = {src, dst, via, std::to_string(random_.next()), request_.id + 1, kProbeTimeout};
    pinger_.emplace(site_, request_);
    started_at_ = now;
  }
  if (pinger_) {
    const Time next = pinger_->tick(now, out);
    if (!pinger_->outcome()) return next;
    judge(*pinger_->outcome());
    pinger_.reset();
  }
  return started_at_ + kProbePeriod;
}

ProbeVia ReachabilityCheck::draw_via() {
  const Fabric& fabric = site_.fabric;
  const ProbeVia via = random_.chance(0.5) ? ProbeVia::kStatic : ProbeVia::kRotor;
  if (fabric.spines(SpineKind::kPacket).empty()) return via;
  return fabric.spines(spines_for(via)).empty() || random_.chance(0.5) ? ProbeVia::kPacket : via;
}

// A silent peer is noticed after `quiet_after`, and a new session is asked for within half a lease.
Duration ReachabilityCheck::time_to_notice() const {
  const ControlSettings& control = site_.fabric.control;
  return std::max(control.quiet_after, control.lease / 2) + 2 * control.heartbeat();
}

// A probe is routed at its source, over the spines that are heard there.
bool ReachabilityCheck::joins(SpineId spine, TorId from, TorId to) const {
  return cluster_.is_present(node_of(spine)) && std::ranges::none_of(std::array{from, to}, [&](TorId tor) {
           return cluster_.was_cut(node_of(spine), node_of(site_.layout.host_of(tor)),
                                   started_at_ - time_to_notice());
         });
}

void ReachabilityCheck::judge(const Result<PingReply>& outcome) {
  if (started_at_ < cluster_.paths_calm_since() + time_to_notice() || !works(request_.src) ||
      !works(request_.dst))
    return;
  if (!has_path()) return;
  if (!outcome) require(false, Check::kReachability, "{}", outcome.error().message);

  const SpineKind kind = spines_for(request_.via);
  const auto is_present = [&](auto id) { return cluster_.is_present(node_of(id)); };
  ++coverage_.rare[Rare::kProbeArrived];
  if (!std::ranges::all_of(site_.fabric.spines(kind), is_present))
    ++coverage_.rare[kind == SpineKind::kPacket ? Rare::kProbeOverHalfANetwork : Rare::kProbeAroundDeadSpine];
  if (!std::ranges::all_of(site_.layout.all_hosts(), is_present))
    ++coverage_.rare[Rare::kProbeAroundDeadHost];
}

bool ReachabilityCheck::has_path() const {
  if (request_.via == ProbeVia::kStatic) return has_static_path();
  if (request_.via == ProbeVia::kRotor) return has_rotor_path();
  return std::ranges::any_of(site_.fabric.spines(SpineKind::kPacket),
                             [&](SpineId half) { return joins(half, request_.src, request_.dst); });
}

bool ReachabilityCheck::has_static_path() const {
  std::vector<TorId> reached = {request_.src};
  for (std::size_t next = 0; next < reached.size(); ++next) {
    for (const SpineId spine : site_.fabric.spines(SpineKind::kStatic)) {
      const TorId to = site_.topology.static_dst(spine, reached[next]);
      if (to != kNoTor && works(to) && joins(spine, reached[next], to) &&
          std::ranges::count(reached, to) == 0)
        reached.push_back(to);
    }
  }
  return std::ranges::count(reached, request_.dst) == 1;
}

bool ReachabilityCheck::has_rotor_hop(TorId src, TorId dst) const {
  return src != dst && works(dst) &&
         std::ranges::any_of(site_.topology.rotor_links(src, dst),
                             [&](const Topology::RotorLink& link) { return joins(link.spine, src, dst); });
}

bool ReachabilityCheck::has_rotor_path() const {
  return has_rotor_hop(request_.src, request_.dst) ||
         std::ranges::any_of(id_range<TorId>(0, site_.fabric.tors), [&](TorId relay) {
           return has_rotor_hop(request_.src, relay) && has_rotor_hop(relay, request_.dst);
         });
}

}  // namespace heliostat::faults
