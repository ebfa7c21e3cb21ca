// How a host's ToRs go through their changes. The two states are in steady_tors.cpp and stepped_tors.cpp.
#include "experiment/fast/sending_tors.h"

#include "base/search.h"
#include "fabric/rate_change.h"

namespace heliostat::fast {

SendingTors::SendingTors(const Site& site, HostId host, CounterListener& flow_listener, Ledger& ledger)
    : site_(site),
      first_(site.layout.first_tor(host)),
      ledger_(ledger),
      reads_(site, host),
      grain_(site, host),
      paths_(site, host),
      outlet_(site, host, grain_, paths_),
      links_(site, host),
      flow_rates_(site, host, flow_listener),
      context_{site,   grain_,      paths_, outlet_,
               links_, flow_rates_, ledger, TransitGuess(site.layout.tors_of(host).size())},
      tors_(site.layout.tors_of(host).size()),
      steady_buffered_(tors_.size()),
      ports_(tors_.size() * site.fabric.demand_aware.spines, kNoTor),
      changed_(site.fabric.tors),
      accepted_in_steps_(site.fabric, ledger) {
  context_.statuses.resize(tors_.size());
  senders_.reserve(tors_.size());
  for (const TorId tor : site.layout.tors_of(host))
    senders_.emplace_back(context_, tor, senders_.size()).paths_changed();
}

void SendingTors::expect(std::span<const TrafficChange> traffic, std::span<const CircuitChange> circuits) {
  std::ranges::copy(traffic, std::back_inserter(traffic_));
  std::ranges::copy(circuits, std::back_inserter(circuits_));
}

void SendingTors::hear(Time now, LoadAnswer& answer) {
  for (const TorRates& rates : answer.rates) {
    link_news_.push_back({std::max(rates.from, clock_) - kTraceStart, rates.tor});
    outlet_.hear(now, rates);
  }
  links_.hear(now, answer);
}

Time SendingTors::next_due() const {
  const Duration moment =
      std::min(step_ends_.next_due(), link_news_.empty() ? Duration::max() : link_news_.front().at);
  return std::min({moment == Duration::max() ? kNever : kTraceStart + moment,
                   traffic_.empty() ? kNever : traffic_.front().at,
                   circuits_.empty() ? kNever : circuits_.front().at});
}

void SendingTors::run_until(Time end) {
  for (Time at = next_due(); at < end; at = next_due()) play_instant(at);
  clock_ = std::max(clock_, end);
  outlet_.flush();
}

void SendingTors::set_outages(const Outages& outages) {
  const std::vector<TorRange> absent = paths_.installed().absent();
  paths_.set_outages(outages);
  if (absent != paths_.installed().absent()) outlet_.paths_changed(clock_);
  for (const TorId tor : id_range<TorId>(first_.value, first_.value + tors_.size())) {
    senders_[index_of(tor)].paths_changed();
    for (Pair& pair : state(tor).pairs) {
      if (pair.dst != kAllTors)
        pair.rotor_slots = static_cast<std::int32_t>(paths_.rotor_slots(tor, pair.dst));
    }
    link_news_.push_front({clock_ - kTraceStart, tor});
  }
}

// A ToR's state has left the cache since its last change, and fetching it takes longer than the change.
void SendingTors::prefetch_ahead(const auto& queue, auto&& pair_of) {
  constexpr std::size_t kAhead = 2;
  if (queue.size() <= 3 * kAhead) return;
  const TorId later = pair_of(queue[3 * kAhead]).src;
  prefetch(std::span(&state(later), 1));
  prefetch(std::span(&paths_.uplinks(later), 1));
  prefetch(ports_of(later));
  links_.prefetch(index_of(later));
  const Tor& sooner = state(pair_of(queue[2 * kAhead]).src);
  prefetch(std::span(sooner.pairs));
  prefetch(std::span(sooner.overflows));
  const auto& next = pair_of(queue[kAhead]);
  const std::vector<Pair>& pairs = state(next.src).pairs;
  if (const auto pair = first_from(pairs, next.dst, &Pair::dst);
      pair != pairs.end() && pair->dst == next.dst && pair->tally)
    prefetch(std::span(pair->tally.get(), 1));
}

void SendingTors::play_instant(Time at) {
  if (step_ends_.next_due() == at - kTraceStart) {
    for (const Moment& end : step_ends_.take_due()) {
      if (state(end.tor).stepped && state(end.tor).step->end == at) finish_step(at, end.tor);
    }
  }
  for (; !link_news_.empty() && link_news_.front().at == at - kTraceStart; link_news_.pop_front()) {
    if (!state(link_news_.front().tor).pairs.empty()) changed_.add(link_news_.front().tor);
  }
  for (; !circuits_.empty() && circuits_.front().at == at; circuits_.pop_front()) {
    prefetch_ahead(circuits_, std::mem_fn(&CircuitChange::circuit));
    change_circuit(circuits_.front());
  }
  for (; !traffic_.empty() && traffic_.front().at == at; traffic_.pop_front()) {
    prefetch_ahead(traffic_, std::identity());
    traffic_.front().is_flow() ? begin_flow(traffic_.front()) : change_rate(traffic_.front());
  }
  changed_.drain([&](TorId tor) {
    if (state(tor).stepped) return;
    if (allot_rates(at, tor)) return keep_steady(at, tor);
    begin_steps(at, tor);
    end_step_by(usual_step_end(at, tor), tor);
  });
}

// The queues of a stepped ToR see only a step's mean rates, so a large change ends the step.
void SendingTors::change_rate(const TrafficChange& change) {
  if (change.rate == BitRate()) return;
  Tor& tor = state(change.src);
  if (tor.stepped) {
    if (is_large_change(to_rate(change.rate), site_.fabric.link)) take_step(change.at, change.src);
    tor.step->changes.push_back(change);
  }
  tor.changed_at = change.at;
  auto pair = first_from(tor.pairs, change.dst, &Pair::dst);
  if (pair == tor.pairs.end() || pair->dst != change.dst) {
    pair = tor.pairs.insert(
        pair,
        {.dst = change.dst, .circuit_rate = in_bits(site_.fabric.circuit_rate(change.src, change.dst))});
    if (change.dst != kAllTors) {
      pair->circuits = static_cast<std::uint16_t>(std::ranges::count(ports_of(change.src), change.dst));
      pair->rotor_slots = static_cast<std::int32_t>(paths_.rotor_slots(change.src, change.dst));
    }
  }
  const bool was_apart = is_apart(*pair);
  const BitRate carried = carried_of(*pair);
  const BitRate beyond = pair->rate - carried;
  pair->rate += change.rate;
  tor.offered += change.rate;
  if (!tor.stepped && was_apart && is_apart(*pair) && tor.pairs.size() > 1) {
    change_on_circuits(change.at, tor, change.rate);
    tally_on_circuits(change.at, change.src, *pair, pair->rate);
    set_steady_sums(change.at, tor, tor.accepted.rate() + change.rate, tor.waiting);
  } else if (!allot_alone(change.at, change.src, *pair, beyond, carried)) {
    changed_.add(change.src);
    return;
  }
  if (pair->rate == BitRate()) tor.pairs.erase(pair);
}

void SendingTors::change_circuit(const CircuitChange& change) {
  const auto [spine, src, dst] = change.circuit;
  const std::size_t port = spine.value - site_.fabric.first_spine(SpineKind::kDemandAware);
  const TorId leads_to = ports_of(src)[port] = change.up ? dst : kNoTor;
  Tor& tor = state(src);
  if (!tor.stepped) tor.changed_at = change.at;
  if (const auto pair = first_from(tor.pairs, dst, &Pair::dst); pair != tor.pairs.end() && pair->dst == dst) {
    const BitRate carried = carried_of(*pair);
    change.up ? ++pair->circuits : --pair->circuits;
    if (!allot_alone(change.at, src, *pair, pair->rate - carried, carried)) changed_.add(src);
  }
  if (tor.stepped)
    senders_[index_of(src)].change_circuit(change.at, spine, tor.step->ports[port] = leads_to, GrantId());
  if (tor.has_had_flows)
    outlet_.send(CircuitNote{src, dst, change.at, static_cast<std::uint8_t>(port), change.up});
}

std::span<TorId> SendingTors::ports_of(TorId tor) {
  const std::size_t count = site_.fabric.demand_aware.spines;
  return std::span(ports_).subspan(index_of(tor) * count, count);
}

Bytes SendingTors::buffered(std::size_t index) const {
  const Bytes in_steps = context_.statuses[index].buffered;
  return in_steps > Bytes() ? in_steps : steady_buffered_[index];
}

void SendingTors::take_events(std::vector<Event>& events) {
  const Bytes bytes = steady_accepted_.take(clock_);
  ledger_.accepted += bytes;
  const Bytes delivered = on_circuits_.take(clock_);
  ledger_.delivered[Path::kCircuit] += delivered;
  if (bytes + delivered > Bytes())
    events.emplace_back(BytesMoved{counted_until_, clock_, bytes, {{delivered}}});
  counted_until_ = clock_;
  std::ranges::copy(accepted_in_steps_.take(), std::back_inserter(events));
}

std::vector<WaitingFlow> SendingTors::waiting_flows() const {
  std::vector<WaitingFlow> flows;
  for (const TorId src : id_range<TorId>(first_.value, first_.value + tors_.size())) {
    const Tor& tor = tors_[index_of(src)];
    if (!tor.stepped) continue;
    senders_[index_of(src)].list_flows(flows);
    for (const ArrivalFlow& flow : tor.step->flows)
      flows.push_back({src, flow.dst, tor.step->start + flow.delay, flow.servers, flow.bytes});
  }
  for (const TrafficChange& flow : traffic_ | std::views::filter(&TrafficChange::is_flow))
    flows.push_back({flow.src, flow.dst, flow.at, flow.servers, flow.flow});
  return flows;
}

void SendingTors::count_held(ByteCounter& held) const {
  for (const Sender& sender : senders_) sender.count_held(held);
}

void SendingTors::describe(bool details, HostRecord& record) const {
  for (std::size_t index = 0; index < tors_.size(); ++index) {
    record.buffered += buffered(index);
    record.fullest_buffer = std::max(record.fullest_buffer, buffered(index));
    if (!details) continue;
    senders_[index].book_backlogged_pairs();
    TorTotals& totals = record.tors.emplace_back(senders_[index].totals());
    totals.accepted += RunningVolume(tors_[index].accepted).take(clock_);
    totals.peak_buffer = std::max(totals.peak_buffer, tors_[index].peak_buffer);
  }
}

Queueing SendingTors::queueing() const {
  Queueing queueing;
  for (const Sender& sender : senders_) queueing.add(sender.queueing());
  queueing.add(Bytes(std::llround(steady_byte_nanos_ / 1e6)), 1ms);
  return queueing;
}

}  // namespace heliostat::fast
