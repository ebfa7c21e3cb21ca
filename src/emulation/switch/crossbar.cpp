#include "emulation/switch/crossbar.h"

#include <algorithm>

#include "emulation/link_model/link_service.h"
#include "protocol/pair_book.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostOpenRounds = 32;
constexpr Bytes kMostGathered{std::int64_t{1} << 46};  // Times the number of ToRs, it still fits.

}  // namespace

// The source has booked its streams as delivered. What flows lose shows in what they deliver.
Bytes drop_share(const Site& site, Time now, CircuitFrame& frame, std::int64_t part, std::int64_t whole) {
  const Bytes taken(mul_div(frame.bytes.value, part, whole));
  const Bytes of_flows(mul_div(frame.of_flows.value, part, whole));
  frame.bytes -= taken;
  frame.of_flows -= of_flows;
  if (site.pairs == nullptr || taken == of_flows) return taken;
  if (const CircuitTransit& transit = frame.transit; transit.exists()) {
    site.pairs->lost_by(transit.src, transit.to_all ? kAllTors : transit.dst, Path::kCircuitRelayed,
                        taken - of_flows, now);
  } else {
    site.pairs->lost_by(frame.src, frame.dst, Path::kCircuit, taken - of_flows, now);
  }
  return taken;
}

Crossbar::Crossbar(const Site& site, SpineId spine, DownlinkPorts& ports, Ledger& ledger,
                   std::unique_ptr<LinkSolver> solver)
    : site_(site),
      spine_(spine),
      kind_(site.fabric.kind_of(spine)),
      ports_(ports),
      ledger_(ledger),
      batcher_(site.layout.hosts, spine.value, [&](HostId) { return message_period(site, kind_); }),
      solver_(std::move(solver)) {}

void Crossbar::forward(Time now, HostId from, Traffic traffic) {
  const Layout& layout = site_.layout;
  for (const CircuitFrame& frame : traffic.circuit_frames) pass(now, from, frame);
  for (const RotorFrame& frame : traffic.rotor_frames) {
    if (joins_many_pairs() && joins(from, frame.from, frame.to)) {
      batcher_[layout.host_of(frame.to)].rotor_frames.push_back(frame);
    } else {
      meet_dark(frame.cargo.bytes);
    }
  }
  for (StaticFrame& frame : traffic.static_frames) {
    if (kind_ == SpineKind::kStatic && joins(from, frame.from, frame.to)) {
      batcher_[layout.host_of(frame.to)].static_frames.push_back(std::move(frame));
    } else {
      meet_dark(frame.cargo.bytes);
    }
  }
  if (!traffic.spread_frames.empty() && traffic.absent_tors != installed_.absent())
    installed_ = InstalledTors(layout.tors, traffic.absent_tors);
  for (const SpreadFrame& frame : traffic.spread_frames) gather(from, frame);
  for (FlowNote& note : traffic.flow_notes)
    batcher_[layout.host_of(note.dst)].flow_notes.push_back(std::move(note));
  for (const CircuitNote& note : traffic.circuit_notes)
    batcher_[layout.host_of(note.dst)].circuit_notes.push_back(note);
  for (const RouteNote& note : traffic.route_notes)
    batcher_[layout.host_of(note.cargo.dst)].route_notes.push_back(note);
  for (Probe& probe : traffic.probes) pass(from, std::move(probe));
  for (LoadReport& report : traffic.load_reports) {
    if (!solver_) solver_ = std::make_unique<LinkService>(site_);
    solver_->hear(from, std::move(report));
  }
}

Time Crossbar::advance(Time now) {
  if (!spreads_.empty() && deal_at_ == kNever) deal_at_ = batcher_.next_turn(now);
  if (deal_at_ <= now) deal_spread();
  return std::min({deal_at_, batcher_.advance(now, ports_), answer_loads(now)});
}

Bytes Crossbar::held() const {
  ByteCounter held;
  batcher_.count_held(held);
  for (const Spread& spread : spreads_) held += spread.total;
  return held - ByteCounter();
}

Time Crossbar::passed_until(Time now) const {
  if (spreads_.empty() && batcher_.empty()) return now;
  return now - (message_period(site_, kind_) * (joins_many_pairs() ? 2 : 1));
}

bool Crossbar::joins(HostId sender, TorId src, TorId dst) const {
  if (site_.layout.host_of(src) != sender) return false;
  switch (kind_) {
    case SpineKind::kStatic:
      return site_.topology.static_dst(spine_, src) == dst;
    case SpineKind::kRotor:
      return std::ranges::count(site_.topology.rotor_links(src, dst), spine_, &Topology::RotorLink::spine) >
             0;
    case SpineKind::kDemandAware:
    case SpineKind::kPacket:
      return true;
  }
  return false;
}

void Crossbar::meet_dark(Bytes bytes) {
  ledger_.dropped[DropCause::kDarkLink] += bytes;
  ledger_.dark_link_packets += packets_in(site_.fabric, bytes);
}

void Crossbar::pass(Time now, HostId from, CircuitFrame frame) {
  if (kind_ != SpineKind::kDemandAware || !joins(from, frame.src, frame.dst)) return meet_dark(frame.bytes);
  const Bytes carried = std::min(frame.bytes, site_.fabric.circuit_rate(frame.src, frame.dst) * frame.span);
  ledger_.dropped[DropCause::kOverCapacity] += frame.bytes - carried;
  frame.bytes = carried;
  frame.of_flows = std::min(frame.of_flows, carried);
  if (const auto loss = losses_.find(frame.src); loss != losses_.end()) {
    const Bytes lost = drop_share(site_, now, frame, loss->second, PortFault::kAllLost);
    ledger_.dropped[DropCause::kLinkLost] += lost;
    frame.bad_packets = static_cast<std::uint32_t>(packets_in(site_.fabric, lost));
  }
  batcher_[site_.layout.host_of(frame.dst)].circuit_frames.push_back(frame);
}

void Crossbar::pass(HostId from, Probe probe) {
  const ProbeHop hop = probe.route[probe.hop];
  if (hop.spine == spine_ && joins(from, probe.from(), hop.to)) {
    ports_.traffic_for(site_.layout.host_of(hop.to)).probes.push_back(std::move(probe));
  } else {
    ++ledger_.dark_link_packets;
  }
}

void Crossbar::gather(HostId from, const SpreadFrame& frame) {
  if (!joins_many_pairs()) {
    meet_dark(frame.bytes);
    return;
  }
  auto spread = std::ranges::find(spreads_, frame.round, &Spread::round);
  if (spread == spreads_.end()) {
    spread = spreads_.insert(spread, {frame.round, Bytes(), IdVector<HostId, Bytes>(site_.layout.hosts)});
  }
  spread->from[from] += frame.bytes;
  spread->total += frame.bytes;
  if (spread->total > kMostGathered || spreads_.size() > kMostOpenRounds) deal_spread();
}

// Each installed ToR gets an equal part of what every other ToR sent. Rounding the running sums loses no
// byte.
void Crossbar::deal_spread() {
  const Layout& layout = site_.layout;
  const auto tors_of = [&](HostId host) {
    return std::ssize(installed_.between(layout.first_tor(host), layout.end_tor(host)));
  };
  const std::int64_t all = std::ssize(installed_.ids());
  for (const Spread& spread : spreads_) {
    Bytes from_absent;  // These have no part of their own to leave out.
    for (const HostId host : layout.all_hosts())
      from_absent += tors_of(host) == 0 ? spread.from[host] : Bytes();
    Bytes claims;
    Bytes dealt;
    for (std::int64_t so_far = 0; const HostId host : layout.all_hosts()) {
      const std::int64_t tors = tors_of(host);
      if (tors == 0) continue;
      so_far += tors;
      claims += (spread.total - from_absent) * tors - spread.from[host];
      const Bytes part = claims / (all - 1) + from_absent * so_far / all - dealt;
      if (part > Bytes()) batcher_[host].add_spread(spread.round, part);
      dealt += part;
    }
  }
  spreads_.clear();
  deal_at_ = kNever;
}

Time Crossbar::answer_loads(Time now) {
  if (!solver_) return kNever;
  return solver_->advance(now, [&](HostId host, LoadAnswer answer) {
    ports_.traffic_for(host).load_answers.push_back(std::move(answer));
  });
}

}  // namespace heliostat
