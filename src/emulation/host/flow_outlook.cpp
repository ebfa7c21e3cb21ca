#include "emulation/host/flow_outlook.h"

#include <algorithm>

#include "fabric/server_link.h"
#include "protocol/frame_batcher.h"

namespace heliostat {
namespace {

constexpr Duration kFarthestAhead = 200ms;  // No host waits so long for the link model.
constexpr Duration kRestPerFlow = 1us;      // Some ten times its cost.
constexpr std::int64_t kHopsOfDetour = 2;

}  // namespace

FlowOutlook::FlowOutlook(const Site& site, HostId host, ArrivalListener& counters)
    : fabric_(site.fabric),
      counters_(counters),
      first_(site.layout.first_tor(host)),
      period_(load_report_period(site) / 2),
      sources_(site.layout.tors_of(host).size()) {}

void FlowOutlook::arrived(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) {
  Source& source = sources_[src.value - first_.value];
  source.start = start;
  source.end = end;
  source.runs.assign(runs.begin(), runs.end());
  if (start >= source.shown_until) return pass_on(src, start, end, runs);
  if (end <= source.shown_until) return;
  runs_.clear();
  for (const auto& [dst, bytes] : runs)
    runs_.push_back({dst, bytes / (end - start) * (end - source.shown_until)});
  pass_on(src, source.shown_until, end, runs_);
}

void FlowOutlook::change_circuit(Time at, const Circuit& circuit, bool lit) {
  std::vector<Lit>& circuits = sources_[circuit.src.value - first_.value].circuits;
  std::erase_if(circuits, [&](const Lit& each) { return each.until < at - kFarthestAhead; });
  for (Lit& each : circuits) {
    if (each.spine == circuit.spine) each.until = std::min(each.until, at);
  }
  if (lit) circuits.push_back({circuit.spine, circuit.dst, at});
}

void FlowOutlook::show(Time now, Time until, std::vector<WaitingFlow> waiting) {
  std::ranges::sort(waiting, {},
                    [](const WaitingFlow& flow) { return std::tie(flow.src, flow.dst, flow.since); });
  bool any = !waiting.empty();
  for (TorId src = first_; const Source& source : sources_) {
    const std::span flows(std::ranges::equal_range(waiting, src, {}, &WaitingFlow::src));
    if (source.shown_until < until && (source.shows_any || !flows.empty())) estimate(src, until, flows);
    any |= source.shows_any;
    src = src.next();
  }
  due_ = any ? now + std::max(period_, kRestPerFlow * std::ssize(waiting)) : kNever;
}

Bytes FlowOutlook::on_circuits(TorId src, TorId dst, Time from, Time until) const {
  const Source& source = sources_[src.value - first_.value];
  Duration lit{};
  for (const Lit& each : source.circuits) {
    if (each.dst == dst) lit += std::max(std::min(each.until, until) - std::max(each.from, from), 0ns);
  }
  return fabric_.circuit_rate(src, dst) * lit;
}

// Below zero if the pair did not fill its circuits. One that has no settled step is given an even share of
// what its ToR can send.
Rate FlowOutlook::beside_circuits(TorId src, TorId dst, std::int64_t pairs) const {
  const Source& source = sources_[src.value - first_.value];
  const auto run = std::ranges::lower_bound(source.runs, dst, {}, &ArrivalRun::dst);
  if (run == source.runs.end() || run->dst != dst) {
    const auto peers = static_cast<std::int64_t>(fabric_.tors) - 1;
    const Rate rotors = fabric_.rotor_link() * static_cast<std::int64_t>(fabric_.rotors.spines);
    const Rate direct = dst == kAllTors ? rotors : rotors * std::min(pairs, peers) / peers;
    return std::min(direct + (fabric_.fallback_rate(src) - direct) / kHopsOfDetour, fabric_.servers) / pairs;
  }
  const Duration span = source.end - source.start;
  return (run->bytes / span) - (on_circuits(src, dst, source.start, source.end) / span);
}

// `flows` are in order of destination, and then of time.
void FlowOutlook::estimate(TorId src, Time until, std::span<const WaitingFlow> flows) {
  const Source& source = sources_[src.value - first_.value];
  const Time first =
      flows.empty() || source.shows_any ? kLongAgo : std::ranges::min(flows, {}, &WaitingFlow::since).since;
  const Time start = std::max({source.shown_until, first, until - kFarthestAhead});
  if (start >= until) return;
  std::int64_t pairs = 0;
  for (TorId last = kNoTor; const WaitingFlow& flow : flows)
    pairs += std::exchange(last, flow.dst) != flow.dst ? 1 : 0;
  runs_.clear();
  while (!flows.empty()) {
    const TorId dst = flows.front().dst;
    const Time since = std::max(flows.front().since, until - kFarthestAhead);
    Bytes bytes;
    Rate servers;
    for (; !flows.empty() && flows.front().dst == dst; flows = flows.subspan(1)) {
      const WaitingFlow& flow = flows.front();
      if (flow.since >= until) continue;
      bytes = std::min(bytes + flow.bytes, kMaxFlowBytes);
      servers += server_link(fabric_, flow.servers);
    }
    const Rate beside = beside_circuits(src, dst, pairs);
    const auto sent_by = [&](Time time) {
      const Duration span = std::max(time - since, 0ns);
      const Bytes room = on_circuits(src, dst, since, time) + (std::max(beside, Rate()) * span) -
                         (std::max(Rate() - beside, Rate()) * span);
      return std::clamp(room, Bytes(), std::min(bytes, std::min(servers, fabric_.servers) * span));
    };
    if (const Bytes sent = sent_by(until) - sent_by(start); sent > Bytes()) runs_.push_back({dst, sent});
  }
  if (source.shows_any || !runs_.empty()) pass_on(src, start, until, runs_);
}

void FlowOutlook::pass_on(TorId src, Time start, Time end, std::span<const ArrivalRun> runs) {
  Source& source = sources_[src.value - first_.value];
  source.shown_until = end;
  source.shows_any = !runs.empty();
  counters_.arrived(src, start, end, runs);
}

}  // namespace heliostat
