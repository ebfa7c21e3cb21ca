// ToRs that have flows or a backlog, or that lose bytes at relays.
#include "experiment/fast/sending_tors.h"

namespace heliostat::fast {

void SendingTors::begin_steps(Time at, TorId tor) {
  leave_steady(at, tor);
  Tor& stepped = state(tor);
  const std::span<const TorId> ports = ports_of(tor);
  if (!stepped.step) stepped.step = std::make_unique<Step>(Step{.ports = std::vector(ports.size(), kNoTor)});
  stepped.stepped = true;
  ++stepped_;
  Step& step = *stepped.step;
  step.start = at;
  step.end = kNever;
  for (SpineId spine(site_.fabric.first_spine(SpineKind::kDemandAware));
       const std::size_t port : std::views::iota(0UZ, ports.size())) {
    if (std::exchange(step.ports[port], ports[port]) != ports[port])
      senders_[index_of(tor)].change_circuit(at, spine, ports[port], GrantId());
    spine = spine.next();
  }
}

// A feeder ends a ToR's steps at its turns. A ToR that has no rows under way gets none.
Time SendingTors::usual_step_end(Time start, TorId tor) {
  return state(tor).pairs.empty() ? sweep_after(start) : reads_.turn_after(tor, start);
}

// A real host drains such ToRs in sweeps, up to where a feeder could still have news. The first comes a long
// step after the link model has answered for any step, and the others with each answer while a ToR has more.
// That decides for how long a brief flow counts as demand.
Time SendingTors::sweep_after(Time start) {
  const Fabric& fabric = site_.fabric;
  const Duration period = load_report_period(site_);
  const Duration long_step = fabric.data_plane.longest_step();
  if (start < sweep_at_) return sweep_at_;
  if (start == sweep_at_) return sweep_at_ += period;
  const Duration after_answer = 3 * (fabric.rehearsal.hop - fabric.data_plane.arrival_notice);
  if (steady_accepted_.rate() > BitRate()) return sweep_at_ = next_multiple(start, long_step, after_answer);
  return sweep_at_ = std::max(next_multiple(start, period) + long_step + after_answer, start + period);
}

void SendingTors::end_step_by(Time end, TorId tor) {
  Step& step = *state(tor).step;
  if (end >= step.end) return;
  step.end = end;
  step_ends_.push({end - kTraceStart, tor});
}

// Only the queues can tell the meter what a flow brings, so its first two reads are steps of their own.
void SendingTors::begin_flow(const TrafficChange& flow) {
  Tor& tor = state(flow.src);
  const Time read_end = reads_.read_after(flow.at);
  const Time start = std::max(read_end - reads_.period(), tor.changed_at);
  // What a steady ToR has sent has already been told to its receivers.
  if (!tor.stepped) begin_steps(tor.pairs.empty() ? start : flow.at, flow.src);
  tor.has_had_flows = true;
  Step& step = *tor.step;
  if (step.start < read_end - reads_.period()) take_step(start, flow.src);
  step.flows.push_back({flow.line, flow.dst, flow.flow, flow.servers, flow.at - step.start});
  step.follows_up = true;
  end_step_by(read_end, flow.src);
}

void SendingTors::take_step(Time end, TorId tor) {
  std::vector<Pair>& pairs = state(tor).pairs;
  Step& step = *state(tor).step;
  if (end <= step.start) return;
  std::ranges::sort(step.changes, {}, &TrafficChange::dst);
  runs_.clear();
  Bytes accepted;
  auto change = step.changes.begin();
  for (const Pair& pair : pairs) {
    Volume arrived;
    arrived.add(pair.rate, end - step.start);
    for (; change != step.changes.end() && change->dst == pair.dst; ++change)
      arrived.add(change->rate, step.start - change->at);
    if (const Bytes bytes = arrived.take_whole(); bytes > Bytes())
      accepted += runs_.emplace_back(pair.dst, bytes).bytes;
    left_out_of_steps_.add(arrived);
  }
  accepted_in_steps_.accept(step.start, end, accepted);
  for (const ArrivalFlow& flow : step.flows)
    accepted_in_steps_.accept(step.start + flow.delay, step.start + flow.delay, flow.bytes);
  Sender& sender = senders_[index_of(tor)];
  const Time start = std::exchange(step.start, end);
  pairs.empty() && step.flows.empty() ? sender.coast(end)
                                      : sender.take(end, {start, end, true, runs_, step.flows});
  std::erase_if(pairs, [](const Pair& pair) { return pair.rate == BitRate(); });
  step.changes.clear();
  step.flows.clear();
}

Sender& SendingTors::catch_up(TorId tor) {
  Sender& sender = senders_[index_of(tor)];
  if (Step* step = state(tor).step.get();
      state(tor).stepped && (sender.has_flows() || !step->flows.empty())) {
    step->had_flows = true;
    take_step(clock_, tor);
  }
  return sender;
}

// A ToR stays for a step after its last flow, from which the meter learns that the flows have ended.
void SendingTors::finish_step(Time at, TorId tor) {
  Sender& sender = senders_[index_of(tor)];
  Step& step = *state(tor).step;
  const bool had_flows = std::exchange(step.had_flows, false) || sender.has_flows() || !step.flows.empty();
  if (!step.flows.empty()) newest_flows_read_at_ = at;
  take_step(at, tor);
  unsteady_.push_back(tor);
  step.end = kNever;
  if (had_flows || backlogged(tor) || !allot_rates(at, tor))
    return end_step_by(std::exchange(step.follows_up, false) ? at + reads_.period() : usual_step_end(at, tor),
                       tor);
  keep_steady(at, tor);
  // An instant without arrivals makes the sender give up its queues, and send the frames that it has
  // gathered.
  sender.coast(at + 1ns);
  state(tor).stepped = step.follows_up = false;
  stepped_until_ = at;
  state(tor).changed_at = at;
  --stepped_;
}

}  // namespace heliostat::fast
