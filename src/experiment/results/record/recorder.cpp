#include "experiment/results/record/recorder.h"

#include "base/overloaded.h"
#include "experiment/results/pairs/pair_log.h"
#include "protocol/pair_spool.h"

namespace heliostat {
namespace {

constexpr std::size_t kJobsWorthWaking = 32;
constexpr Duration kLastBaselineLead = 20ms;

}  // namespace

Observations::Observations(const Site& site, const Experiment& experiment)
    : accounts(site),
      circuits(experiment.result(kCircuitsFile), site.layout, experiment.cuts, site.virtual_time),
      stages(experiment.result(kScheduleFile), site.fabric, experiment.cuts),
      delays(experiment),
      flows(experiment.result(kFlowsFile), site.layout),
      hosts(site.layout),
      completeness(experiment) {}

Recorder::Recorder(const Site& site, const Experiment& experiment, Duration poll_period, bool spare_thread)
    : site_(site),
      experiment_(experiment),
      observed_(site, experiment),
      poll_period_(poll_period),
      samples_(poll_period, experiment.warm_up),
      queue_(spare_thread, kJobsWorthWaking) {}

void Recorder::begin(Time trace_start) {
  start_ = trace_start;
  if (experiment_.drops) *experiment_.drops = DropLog();  // A rehearsal may be begun again.
  queue_.post([this, trace_start] {
    observed_.stages.begin(
        trace_start, [this](Epoch first) { return observed_.circuits.inherited(first); },
        [this](Duration at, const Stage& stage) { observed_.delays.add_stage(at, stage); });
  });
  observed_.control.begin(start_,
                          std::max(experiment_.played_length(), experiment_.fabric.control.report_period));
}

// A recorder may wait through other replays for its own, so its baseline moves on until that is about to
// begin.
bool Recorder::precedes_run(Time now, const Arrival& arrival, const Record& record) {
  if (!experiment_.standing_cluster) return false;
  if (record.host && record.host->feed) {
    const Time named = record.asked_at.value_or(now) + (record.host->feed->trace_start - record.as_of);
    earliest_start_ = std::min(earliest_start_, named);
  }
  return now < (arrival.first_of_node ? start_ : std::min(start_, earliest_start_) - kLastBaselineLead);
}

void Recorder::take(Time now, NodeId node, const Arrival& arrival, Record record) {
  Process& process = processes_[node];
  const bool is_baseline = precedes_run(now, arrival, record);
  if (record.host && !record.events.empty()) active_at_ = now;
  if (node.role == Role::kTor && record.host)
    take_host(HostId(node.index), process, arrival, is_baseline, record);
  if (record.pairs && experiment_.pairs && !is_baseline) take_pairs(node, arrival, *record.pairs);
  const Record counters{.as_of = record.as_of,
                        .ledger = record.ledger,
                        .reports_taken = record.reports_taken,
                        .row_ages = record.row_ages};
  if (is_baseline) {
    process.last = counters;
  } else if (arrival.first_of_incarnation) {
    process.last = {.as_of = arrival.first_of_node ? record.as_of : process.last.as_of};
  }

  if (node.role == Role::kTor || node.role == Role::kSwitch) {
    const auto moved = [&] {
      return std::pair(observed_.totals.accepted,
                       observed_.totals.all_delivered() + observed_.totals.all_dropped());
    };
    const auto before = moved();
    observed_.totals.add_growth(process.last.ledger, record.ledger);
    if (!is_baseline) spread_drops(now, node, arrival, process, record.ledger);
    process.heard_at = now;
    if (moved() != before) active_at_ = now;
    observed_.accounts.take(node, record, is_baseline);
  } else {
    observed_.control.take(node, process.last, record);
  }
  if (node.role != Role::kTor) take_stages(now, node, arrival, record);
  applied_ = std::max(applied_, record.applied);
  process.last = counters;
}

// Drops count when they are found, and so never before their cause. Only a silence makes them pile up, and
// those are spread back, though never to before it began: a node that was silent reports all that it did
// meanwhile, its peers find what was lost on its links, and all work through what was held up, faster than
// their links could have brought it.
void Recorder::spread_drops(Time now, NodeId node, const Arrival& arrival, const Process& process,
                            const Ledger& ledger) {
  const std::optional<Time> silent_from = arrival.silent_from ? arrival.silent_from : arrival.any_silent_from;
  if (now <= start_ || !silent_from) return;
  const auto spread = [&](const EnumArray<DropCause, Bytes>& drops, Time from) {
    queue_.post([this, drops, from = std::max(from, start_) - start_, until = now - start_] {
      observed_.series.spread_drops(drops, experiment_.cuts.traced(from), experiment_.cuts.traced(until));
    });
  };
  ByteTotals growth;
  growth.add_growth(process.last.ledger, ledger);
  if (arrival.silent_from) return spread(growth.dropped, *silent_from);

  EnumArray<DropCause, Bytes> on_links;
  std::swap(on_links[DropCause::kLinkLost], growth.dropped[DropCause::kLinkLost]);
  spread(on_links, *silent_from);
  const Duration least = growth.all_delivered() / site_.speed_of(node);
  if (least > now - process.heard_at) spread(growth.dropped, std::max(*silent_from, now - least));
}

// A host that was away hears again of the moves that made its circuits.
void Recorder::count_dark_time(const CircuitUp& up, Time origin) {
  const MoveTimes& move = up.times;
  if (std::exchange(last_moves_[{up.circuit.spine, up.circuit.src}], move.asked_at) == move.asked_at) return;
  const Duration until = std::min(up.at, move.asked_at + move.release_wait + move.dark) - origin;
  const Duration traced = experiment_.cuts.traced(until);
  observed_.series.add_dark(traced - move.dark, traced);
}

void Recorder::take_host(HostId host, Process& process, const Arrival& arrival, bool is_baseline,
                         Record& record) {
  if (arrival.first_of_incarnation || arrival.events_lost > 0) {
    queue_.post([this, host, arrival, at = process.read_until, in_run = start_ != kNever && !is_baseline] {
      observed_.circuits.end_all(host, at);
      if (!in_run) return;
      observed_.completeness.note_events_lost(host, arrival.events_lost);
      if (arrival.first_of_incarnation && !arrival.first_of_node) observed_.completeness.note_restart(host);
    });
  }
  if (arrival.first_of_incarnation) {
    observed_.hosts.restart(host);
    process.feed.reset();
  }
  observed_.hosts.take(host, *record.host, is_baseline);

  const ByteCounter fed_before = process.feed.value_or(FeedRecord()).accepted;
  if (record.host->feed) process.feed = record.host->feed;
  if (record.more_events) {
    record.host->lit.clear();
  } else {
    process.read_until = record.as_of;
  }
  queue_.post([this, host, is_baseline, fed_before, feed = process.feed, as_of = record.as_of, start = start_,
               events = std::move(record.events), lit = std::move(record.host->lit)] {
    const Time origin = feed ? feed->trace_start : start;
    if (is_baseline) observed_.flows.set_baseline(host, as_of);
    if (feed)
      observed_.completeness.note_feed(host, *feed, is_baseline ? Bytes() : feed->accepted - fed_before);
    observed_.circuits.set_origin(host, origin);
    take_host_events(host, origin, events);
    if (!is_baseline) take_bytes_moved(origin, events);
    observed_.circuits.adopt(host, lit);
  });
}

void Recorder::take_pairs(NodeId node, const Arrival& arrival, const PairNotes& pairs) {
  bool whole = !arrival.pair_notes_lost;
  for (const PairNote& note : pairs.notes) whole &= enter(note, arrival.clock_ahead, *experiment_.pairs);
  if (!whole) observed_.lost_pair_notes.insert(node);
}

void Recorder::take_host_events(HostId host, Time origin, const std::vector<Event>& events) {
  // The needs of time zero are seen by then. The score leaves them out, and so do the steps.
  const Time first_seen = origin == kNever ? kNever : origin + experiment_.fabric.data_plane.arrival_notice;
  const Overloaded take_event{
      [&](const CircuitUp& up) {
        observed_.circuits.up(host, up);
        if (up.at < origin) return;
        observed_.stages.expect_lit(up.epoch, up.at - origin);
        observed_.guessed.add(up);
        cuts_were_wrong_ |= !experiment_.cuts.allows_circuit_at(up.at - origin);
        if (up.needed_at > first_seen) observed_.steps.add(host, up);
        count_dark_time(up, origin);
      },
      [&](const CircuitDown& down) { observed_.circuits.down(host, down); },
      [&](const FlowFinished& finished) {
        if (origin == kNever) return;
        // Both of its times are by its source's clock, which is ours in a rehearsal,
        // where alone there are cuts.
        const Duration taken = experiment_.cuts.traced(finished.at - origin) -
                               experiment_.cuts.traced(finished.flow.began - origin);
        observed_.flows.finished(finished.flow, taken, finished.of_parts);
        // Its source was done a little sooner.
        observed_.delays.note_traffic(finished.at - origin - experiment_.fabric.data_plane.frame_period);
        cuts_were_wrong_ |= taken > finished.at - finished.flow.began;
      },
      [&](const HostStalled& stall) {
        if (stall.at > origin)
          observed_.completeness.note_stall(host, std::min(stall.span, stall.at - origin));
      },
      [](const auto& /*not from a host*/) {}};
  for (const Event& event : events) std::visit(take_event, event);
}

void Recorder::take_bytes_moved(Time origin, const std::vector<Event>& events) {
  if (origin == kNever) return;
  // A host may date the trace's first bytes a little early. Still earlier ones are of another replay.
  const Time earliest = experiment_.standing_cluster ? origin - kLastBaselineLead : kLongAgo;
  for (const Event& event : events) {
    const auto* moved = std::get_if<BytesMoved>(&event);
    if (moved == nullptr || moved->at <= earliest) continue;
    if (moved->accepted > Bytes()) observed_.delays.note_traffic(moved->from - origin);
    observed_.series.add_moved({moved->accepted, moved->delivered},
                               experiment_.cuts.traced(moved->from - origin),
                               experiment_.cuts.traced(moved->at - origin));
  }
}

void Recorder::take_stages(Time now, NodeId node, const Arrival& arrival, Record& record) {
  const bool is_replica = node.role == Role::kController;
  if (!is_replica && record.events.empty()) return;
  const Duration ahead = experiment_.standing_cluster ? arrival.clock_ahead : 0s;
  const std::optional<Token> leads = record.leading ? std::optional(record.term) : std::nullopt;
  queue_.post([this, now, is_replica, ahead, leads, events = std::move(record.events)]() mutable {
    if (is_replica) observed_.stages.clocks().note_replica(ahead, leads);
    const Overloaded take_event{[&](StageCommitted& committed) {
                                  if (leads) observed_.steps.add(committed);
                                  if (leads || !committed.unneeded.empty()) observed_.circuits.add(committed);
                                  if (leads || !committed.guesses.empty()) observed_.guessed.add(committed);
                                  observed_.stages.add(now, ahead, std::move(committed));
                                },
                                [&](StageApplied& applied) { observed_.stages.add(now, ahead, applied); },
                                [](auto& /*only from a host*/) {}};
    for (Event& event : events) std::visit(take_event, event);
  });
}

Time Recorder::sample(Time now) {
  if (now - start_ >= samples_.next_at()) {
    samples_.sampled(now - start_);
    add_sample(now, false);
  }
  return start_ + samples_.next_at();
}

void Recorder::sample_last(Time now) { add_sample(now, true); }

void Recorder::add_sample(Time now, bool is_last) {
  TimeSeries::Sample sample{.at = experiment_.cuts.traced(now - start_),
                            .bytes = observed_.totals,
                            .buffered = observed_.hosts.buffered(),
                            .fullest_buffer = observed_.hosts.take_fullest()};
  if (experiment_.drops) log_drops(sample.at, is_last, *experiment_.drops);
  queue_.post([this, sample, is_last]() mutable {
    sample.lit_circuits = observed_.circuits.lit_count();
    is_last ? observed_.series.add_last(sample, poll_period_ / 2) : observed_.series.add(sample);
  });
}

void Recorder::log_drops(Duration at, bool is_last, DropLog& log) {
  const Bytes dropped = observed_.totals.all_dropped();
  const auto [from, before] = std::exchange(last_drops_, std::pair(at, dropped));
  if (at == experiment_.warm_up) observed_.hosts.forget_drops();
  if (at <= experiment_.warm_up) return;
  if (dropped > before) log.spans.push_back({from, at, static_cast<double>((dropped - before).value)});
  if (is_last) log.tors = observed_.hosts.drops();
}

void Recorder::end_circuits() {
  queue_.catch_up();
  observed_.stages.expect(applied_);
  for (const HostId host : experiment_.layout.all_hosts()) {
    observed_.circuits.end_all(host, processes_[node_of(host)].read_until);
  }
}

}  // namespace heliostat
