#include "experiment/results/conclusion.h"

#include <future>

#include "experiment/results/figures.h"
#include "experiment/results/pairs/pair_log.h"
#include "experiment/results/present/report_page.h"
#include "fabric/absent_tors.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostDiscrepanciesListed = 10;

template <class E>
Json by_name(const EnumArray<E, Bytes>& bytes) {
  Json object;
  for (const E key : all_values<E>()) object[std::string(name_of(key))] = bytes[key].value;
  return object;
}

std::string policies_of(const Experiment& experiment, const Ending& ending) {
  if (experiment.schedule && !experiment.plans_beside_schedule) return "schedule";
  std::string policies(name_of(experiment.fabric.planner.policy));
  for (const auto& [name, value] : ending.settings_changed) {
    if (name == "planner.policy") policies += ", " + value;
  }
  return policies;
}

// The rate model is at its worst where a ToR cannot hold what waits for its rotor slots.
bool has_small_buffer(const Fabric& fabric) {
  constexpr std::size_t kLeastSlots = 16;
  const auto slots = static_cast<std::int64_t>(std::max(kLeastSlots, (fabric.tors - 1) / 2));
  return fabric.rotors.spines > 0 && fabric.buffer < fabric.link * fabric.rotors.slot * slots;
}

Json describe_setup(const Experiment& experiment, const Ending& ending) {
  const Fabric& fabric = experiment.fabric;
  Json spines;
  for (const SpineKind kind : kSpineKinds) spines[std::string(name_of(kind))] = fabric.spine_count(kind);
  return {{"policy", policies_of(experiment, ending)},
          {"engine", ending.engine ? Json(name_of(*ending.engine)) : Json()},
          {"tors", fabric.tors},
          {"hosts", experiment.layout.hosts},
          {"spines", spines},
          {"link_gbps", static_cast<double>(fabric.link.value) / 1000},
          {"packet_link_gbps", static_cast<double>(fabric.packet.speed.value) / 1000},
          {"buffer_bytes", fabric.buffer.value},
          {"small_buffer", has_small_buffer(fabric)},
          {"dark_ms", in_ms(fabric.demand_aware.shortest_dark())},
          {"trace_rows", experiment.trace.row_count()},
          {"trace_bytes", experiment.trace.bytes().value},
          {"trace_ms", in_ms(experiment.trace.length())},
          {"trace_digest", experiment.trace.digest()},
          {"drained", ending.drained},
          {"drained_later", ending.drained_later}};
}

Json describe_bytes(const ByteAudit& audit, const Ending& ending, const Trace& trace) {
  Json losses = Json::array();
  for (const auto& [process, bytes, bound] : audit.losses) {
    losses.push_back({{"node", process.node.name()},
                      {"incarnation", fmt::format("{:016x}", process.incarnation)},
                      {"bytes", bytes.value},
                      {"bound", bound.value}});
  }
  return {{"accepted", audit.totals.accepted.value},
          {"delivered", audit.totals.all_delivered().value},
          {"dropped", by_name(audit.totals.dropped)},
          {"delivered_by_path", by_name(audit.totals.delivered)},
          {"queued", audit.queued.value},
          {"refused", ending.feeders.empty() ? Json() : Json(audit.refused.value)},
          {"local", trace.local_bytes().value},
          {"died_with", losses}};
}

Json list_broken_promises(const ByteAudit& audit, const Score& score, const Ending& ending, bool shared) {
  Json broken = Json::array();
  const auto add = [&](int promise, const std::string& text) {
    broken.push_back({{"promise", promise}, {"text", text}});
  };
  if (audit.totals.dark_link_packets > 0) {
    add(1, fmt::format("{} packets were sent into dark links", audit.totals.dark_link_packets));
  }
  for (const std::string& example : score.first_impossibilities) add(2, "impossible circuit: " + example);
  if (ending.unreachable_pairs > 0) {
    add(3, fmt::format("{} pairs of ToRs had no static or rotor path", ending.unreachable_pairs));
  }
  if (shared) return broken;  // The other client's bytes may be on their way still.
  if (audit.queued != Bytes())
    add(5, fmt::format("{} bytes were neither delivered nor dropped", audit.queued.value));
  for (const std::string& text : audit.discrepancies | std::views::take(kMostDiscrepanciesListed))
    add(5, text);
  return broken;
}

Json describe_control(const Experiment& experiment, Observations& observed) {
  Json control = observed.control.to_json();
  control["guesses"]["circuits_lit"] = observed.guessed.lit();
  // The replicas judge guesses under any policy, but only this one acts on them.
  if (experiment.fabric.planner.policy != Policy::kAdaptive) control["guesses"]["sources"].clear();
  return control;
}

// Faults would explain it, and a short trace spans too few rounds of reports to tell. Any host may be idle.
bool lacks_reports(const Experiment& experiment, const ControlTally& control) {
  const Duration period = experiment.fabric.control.idle_report_period();
  if (!experiment.faults.empty() || experiment.trace.length() < 50 * period) return false;
  const std::size_t installed = experiment.fabric.tors - absent_tors_of(experiment.fabric).parts.size();
  const auto due = mul_div(static_cast<std::int64_t>(installed), Duration(1s).count(), period.count());
  return control.reports_per_second() < due * 4 / 5;
}

Completeness::Findings judge_record(const Experiment& experiment, const Observations& observed,
                                    const ByteAudit& audit, const Ending& ending) {
  Completeness::Findings findings =
      observed.completeness.judge(experiment.trace.bytes(), audit.totals.accepted, ending.gone);
  if (const EpochRanges& epochs = observed.stages.missing(); !epochs.empty()) {
    (experiment.faults.empty() ? findings.gaps : findings.cautions)
        .push_back(fmt::format("{} lacks {}, which no node reported", kScheduleFile, epochs.describe()));
  }
  return findings;
}

// Percentiles of steps belong to different needs, so the p99 is split as its own need's wait was.
Json describe_steps(RetargetSteps& steps, const Score& score) {
  Json described = steps.finish(score.detection);
  described["detect"]["of_p99_ms"] = score.at_p99 ? Json(rounded(in_ms(score.at_p99->detection), 2)) : Json();
  return described;
}

std::optional<Duration> p99_less_detection(const Score& score) {
  return score.at_p99 ? std::optional(score.at_p99->wait - score.at_p99->detection) : std::nullopt;
}

// Leaves only the counts of what was recorded, so that no program can take a part for the whole.
void withhold_score(Json& summary, Json& charts) {
  const auto blank = [](Json& figures, std::initializer_list<std::string_view> kept) {
    for (const auto& [name, value] : figures.items()) {
      if (std::ranges::count(kept, name) == 0) value = nullptr;
    }
  };
  blank(summary["score"], {"circuits", "impossible"});
  blank(summary["flows"], {"count"});
  for (Json& step : summary["retarget_steps"]) step = Distribution().digest();
  // What was recorded still shows where the time went, under a name that says what it is.
  const Json hops = std::exchange(summary["retarget_hops"], RetargetSteps().hops());
  summary["partial_hops"] = hops;
  for (Json& time : charts["percentiles"]["ms"]) time = nullptr;
  charts["waits"] = charts["worst_pairs"] = Json::array();
}

// The fast engine has no frames, sessions or elections, so a count of 0 would claim too much.
void withhold_unchecked(Json& summary) {
  for (const char* name : {"dark_link_packets", "unreachable_pairs", "reports_per_second"})
    summary[name] = nullptr;
  for (const char* name : {"fresh_row_share", "term_changes", "needless_elections"})
    summary["control"][name] = nullptr;
}

// No traffic was emulated, so nothing watched the links either.
void withhold_traffic(Json& summary) {
  summary["setup"]["control_only"] = true;
  summary["dark_link_packets"] = summary["unreachable_pairs"] = nullptr;
  summary["warnings"].push_back("control only: no traffic was emulated, so the counts of bytes say nothing");
}

std::vector<std::string> warnings(const Experiment& experiment, const Observations& observed,
                                  const ByteAudit& audit, const Completeness::Findings& findings,
                                  const Ending& ending) {
  std::vector<std::string> all;
  all.reserve(findings.gaps.size());
  for (const std::string& gap : findings.gaps) all.push_back(fmt::format("{}{}", kIncomplete, gap));
  std::ranges::copy(ending.warnings, std::back_inserter(all));
  if (!observed.lost_pair_notes.empty()) {
    all.push_back(fmt::format("there is no {}, as not all that {} counted could be read in time", kPairsFile,
                              observed.lost_pair_notes.begin()->name()));
  }
  if (const std::optional<std::string> held = observed.delays.warning()) all.push_back(*held);
  for (const auto& [name, began, ended] : ending.requests) {
    if (!ended || observed.delays.outwaits_traffic(began, *ended))
      all.push_back(fmt::format("{}{}, asked for at {:.1f} ms", kStillWaiting, name, in_ms(began)));
  }
  if (!ending.drained.empty())
    all.push_back(fmt::format("drained at the start: {}", name_some(ending.drained)));
  if (!ending.drained_later.empty())
    all.push_back(fmt::format("drained during the run: {}", name_some(ending.drained_later)));
  if (ending.orders_missed > 0) {
    all.push_back(
        fmt::format("{} changes of drains or settings were missed, so the record may not name them all",
                    ending.orders_missed));
  }
  std::ranges::copy(findings.cautions, std::back_inserter(all));
  if (const EpochRanges& epochs = observed.stages.from_switches(); !epochs.empty()) {
    all.push_back(fmt::format("{} has {} from the switches alone", kScheduleFile, epochs.describe()));
  }
  if (audit.queued_at_start > Bytes()) {
    all.push_back(fmt::format("{} bytes of an earlier replay were still in the fabric at the start",
                              count(audit.queued_at_start.value)));
  }
  for (const auto& [name, value] : ending.settings_changed)
    all.push_back(
        fmt::format("{} became {} during the run; {} has its first value", name, value, kSettingsFile));
  if (experiment.standing_cluster && observed.control.planning_paused()) {
    all.emplace_back("automatic planning is paused; `heliostat schedule resume` starts it");
  } else if (experiment.standing_cluster && observed.control.paused_in_run()) {
    all.emplace_back("automatic planning was paused for part of the run");
  }
  if (observed.hosts.guessed() > audit.totals.accepted / 20) {
    all.emplace_back(
        "the link model gave no answer for over a twentieth of the bytes, so drops may be too high: "
        "the machine was too busy, or a switch was down");
  }
  if (!ending.engine && lacks_reports(experiment, observed.control)) {
    all.emplace_back(
        "over a fifth of the ToRs' reports did not arrive: the machine was too busy, or a node was down");
  }
  return all;
}

Result<> write_charts(const std::filesystem::path& out, const Observations& observed, Json& charts) {
  charts["series"] = observed.series.columns();
  charts["worst_tors"] = observed.hosts.worst_tors();
  charts["version"] = kResultsVersion;
  HELIO_TRY(write_whole_file(out / kSeriesFile, to_csv(charts["series"])));
  return write_whole_file(out / kChartsFile, to_text(charts, -1));
}

// Returns the report's part.
Result<Json> write_pairs(const Experiment& experiment, const HostTally& hosts, const ByteAudit& audit,
                         std::size_t threads) {
  PairTable table(experiment.fabric.tors);
  HELIO_TRY(experiment.pairs->drain_into(table, experiment.trace, threads));
  table.balance(audit, hosts.waited_byte_nanos());
  HELIO_TRY(table.write(experiment.out / kPairsFile));
  return table.worst();
}

}  // namespace

Experiment with_pair_log(Experiment experiment, Site& site) {
  if (!experiment.out.empty()) experiment.pairs = std::make_shared<PairLog>(experiment.fabric);
  site.pairs = experiment.pairs.get();
  return experiment;
}

Result<Json> write_results(const Experiment& experiment, Observations& observed, const Ending& ending,
                           const Json& extras, std::size_t threads) {
  if (experiment.folder) HELIO_TRY(experiment.folder->clear());
  HELIO_TRY(observed.stages.commit(ending.end));
  JobLog jobs(experiment.trace);
  // Hosts that only play counters acknowledge bytes which enter no ledger.
  const ByteAudit audit = observed.accounts.audit(
      ending.gone, experiment.control_only ? std::span<const FeederTotals>() : ending.feeders);
  std::future scoring = std::async(threads > 1 ? std::launch::async : std::launch::deferred, [&] {
    return observed.circuits.commit_and_score(
        experiment.fabric, experiment.trace,
        {.threads = threads, .skew = ending.clock_error, .knows_unneeded = !experiment.schedule});
  });
  const Json flows = HELIO_TRY(observed.flows.commit(experiment.trace, jobs, experiment.pairs.get()));
  Json pairs;
  if (experiment.pairs && observed.lost_pair_notes.empty())
    pairs = HELIO_TRY(write_pairs(experiment, observed.hosts, audit, threads));
  Score scored = HELIO_TRY(scoring.get());
  const Completeness::Findings findings = judge_record(experiment, observed, audit, ending);

  Json summary = {{"version", kResultsVersion},
                  {"kind", ending.engine ? "rehearsal" : "run"},
                  {"complete", findings.gaps.empty()},
                  {"broken_promises", list_broken_promises(audit, scored, ending, findings.shared)},
                  {"warnings", warnings(experiment, observed, audit, findings, ending)},
                  {"setup", describe_setup(experiment, ending)},
                  {"bytes", describe_bytes(audit, ending, experiment.trace)},
                  {"dark_link_packets", audit.totals.dark_link_packets},
                  {"unreachable_pairs", ending.unreachable_pairs},
                  {"reports_per_second", observed.control.reports_per_second()},
                  {"score", scored.measures},
                  {"retarget_steps", describe_steps(observed.steps, scored)},
                  {"retarget_hops", observed.steps.hops(p99_less_detection(scored))},
                  {"log_sync", observed.steps.syncs()},
                  {"stages", observed.stages.stages()},
                  {"mean_queueing_us", observed.hosts.mean_queueing_us(audit.totals.all_delivered())},
                  {"peak_buffer_bytes", observed.hosts.peak_buffer().value},
                  {"flows", flows},
                  {"control", describe_control(experiment, observed)},
                  {"faults", ending.faults},
                  {"drains", ending.drains},
                  {"reservations", ending.reservations},
                  {"clock_error_us", whole_us(ending.clock_error)},
                  {"length_ms", rounded(in_ms(experiment.cuts.traced(ending.end - ending.start)), 3)}};
  const bool has_jobs = !experiment.trace.jobs().empty() && findings.gaps.empty() && !experiment.control_only;
  if (has_jobs) summary["jobs"] = jobs.summary();
  if (!ending.graph_digest.empty()) summary["setup"]["input_digest"] = ending.graph_digest;
  if (!findings.gaps.empty()) withhold_score(summary, scored.charts);
  if (ending.engine == Engine::kFast) withhold_unchecked(summary);
  if (experiment.control_only) withhold_traffic(summary);
  if (extras.is_object()) summary.update(extras);
  if (experiment.out.empty()) return summary;

  if (!pairs.is_null()) scored.charts["pairs"] = std::move(pairs);
  if (has_jobs) HELIO_TRY(jobs.write(experiment.out / kJobsFile));
  if (!ending.graph_digest.empty())
    HELIO_TRY(write_played_trace(experiment.trace, experiment.out / kPlayedTraceFile));
  HELIO_TRY(write_whole_file(experiment.out / kSettingsFile, to_toml(experiment.fabric)));
  HELIO_TRY(write_charts(experiment.out, observed, scored.charts));
  HELIO_TRY(
      write_page(experiment.out / kReportFile, report_page({{.summary = summary, .charts = scored.charts}})));
  HELIO_TRY(write_whole_file(experiment.out / kSummaryFile, to_text(summary)));
  return summary;
}

}  // namespace heliostat
