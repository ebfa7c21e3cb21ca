#include "report/record/recorder.h"

#include "base/overloaded.h"

namespace heliostat {
namespace {

constexpr std::size_t kJobsWorthWaking = 32;

}  // namespace

Observations::Observations(const Site& site, const std::filesystem::path& out)
    : accounts(site),
      circuits(out / kCircuitsFile, site.layout),
      stages(out / kScheduleFile, site.fabric),
      flows(out / kFlowsFile),
      hosts(site.layout) {}

Recorder::Recorder(const Site& site, const Experiment& experiment, Duration poll_period, bool spare_thread)
    : experiment_(experiment),
      observed_(site, experiment.out),
      samples_(poll_period),
      office_(spare_thread, kJobsWorthWaking) {}

void Recorder::begin(Time trace_start) {
  start_ = trace_start;
  office_.post([this, trace_start] { observed_.stages.begin(trace_start); });
  observed_.control.begin(start_,
                          std::max(experiment_.trace.length(), experiment_.fabric.control.report_period));
}

void Recorder::take(Time now, NodeId node, const Arrival& arrival, Record record) {
  Process& process = processes_[node];
  const bool is_baseline = experiment_.standing_cluster && arrival.first_of_node && now < start_;
  if (node.role == Role::kTor && record.host)
    take_host(HostId(node.index), process, arrival, is_baseline, record);
  if (arrival.first_of_incarnation) {
    process.last =
        is_baseline ? record : Record{.as_of = arrival.first_of_node ? record.as_of : process.last.as_of};
  }

  if (node.role == Role::kTor || node.role == Role::kSwitch) {
    observed_.totals.add_growth(process.last.ledger, record.ledger);
    observed_.accounts.take(node, record, is_baseline);
  } else {
    observed_.control.take(node, process.last, record);
  }
  if (node.role != Role::kTor) take_stages(now, node, arrival, record);
  applied_ = std::max(applied_, record.applied);
  process.last = {.as_of = record.as_of,
                  .ledger = record.ledger,
                  .reports_taken = record.reports_taken,
                  .row_ages = record.row_ages};
}

void Recorder::take_host(HostId host, Process& process, const Arrival& arrival, bool is_baseline,
                         Record& record) {
  if (arrival.first_of_incarnation || arrival.events_lost > 0)
    office_.post([this, host, at = process.last.as_of] { observed_.circuits.end_all(host, at); });
  if (arrival.first_of_incarnation) observed_.hosts.restart(host);
  if (start_ != kNever) observed_.host_events_lost += arrival.events_lost;

  const std::optional<Time> named = record.host->trace_start;
  if (is_baseline) {
    process.earlier_trace_start = named;
    process.baseline_at = record.as_of;
  }
  const Time origin = named && named != process.earlier_trace_start ? *named : start_;
  observed_.hosts.take(host, *record.host, is_baseline);

  if (record.more_events) record.host->lit.clear();
  office_.post([this, host, origin, baseline_at = process.baseline_at, events = std::move(record.events),
                lit = std::move(record.host->lit)] {
    observed_.circuits.set_origin(host, origin);
    take_host_events(host, origin, baseline_at, events);
    observed_.circuits.adopt(host, lit);
  });
}

void Recorder::take_host_events(HostId host, Time origin, Time baseline_at,
                                const std::vector<Event>& events) {
  // The needs of time zero are seen by then. The score leaves them out, and so do the steps.
  const Time first_seen = origin == kNever ? kNever : origin + experiment_.fabric.data_plane.short_step();
  const Overloaded take_event{[&](const CircuitUp& up) {
                                observed_.circuits.up(host, up);
                                if (up.at < origin) return;
                                observed_.stages.expect(up.epoch);
                                if (up.needed_at > first_seen) observed_.steps.add(up);
                                dark_ += up.dark;
                              },
                              [&](const CircuitDown& down) { observed_.circuits.down(host, down); },
                              [&](const FlowFinished& finished) {
                                if (finished.at >= origin && finished.flow.began >= baseline_at)
                                  observed_.flows.finished(finished.flow.line, finished.at - origin);
                              },
                              [](const auto& /*not from a host*/) {}};
  for (const Event& event : events) std::visit(take_event, event);
}

void Recorder::take_stages(Time now, NodeId node, const Arrival& arrival, Record& record) {
  const bool is_replica = node.role == Role::kController;
  if (!is_replica && record.events.empty()) return;
  const Duration ahead = experiment_.standing_cluster ? arrival.clock_ahead : 0s;
  const std::optional<Token> leads = record.leading ? std::optional(record.term) : std::nullopt;
  office_.post([this, now, is_replica, ahead, leads, events = std::move(record.events)]() mutable {
    if (is_replica) observed_.stages.clocks().note_replica(ahead, leads);
    const Overloaded take_event{[&](StageCommitted& committed) {
                                  if (leads) observed_.steps.add(committed);
                                  observed_.stages.add(now, ahead, std::move(committed));
                                },
                                [&](StageApplied& applied) { observed_.stages.add(now, ahead, applied); },
                                [](auto& /*only from a host*/) {}};
    for (Event& event : events) std::visit(take_event, event);
  });
}

Time Recorder::sample(Time now) {
  if (now - start_ >= samples_.next_at()) {
    TimeSeries::Sample sample{.at = now - start_,
                              .bytes = observed_.totals,
                              .buffered = observed_.hosts.buffered(),
                              .fullest_buffer = observed_.hosts.take_fullest()};
    samples_.sampled(sample.at);
    office_.post([this, sample]() mutable {
      sample.dark = dark_;
      sample.lit_circuits = observed_.circuits.lit_count();
      observed_.series.add(sample);
    });
  }
  return start_ + samples_.next_at();
}

void Recorder::end_circuits() {
  office_.catch_up();
  observed_.stages.expect(applied_);
  for (const HostId host : experiment_.layout.all_hosts()) {
    observed_.circuits.end_all(host, processes_[node_of(host)].last.as_of);
  }
}

}  // namespace heliostat
