#include "experiment/sim/rehearsal.h"

#include <fmt/os.h>

#include "emulation/roles/make_node.h"
#include "experiment/fast/engine.h"
#include "experiment/results/conclusion.h"
#include "experiment/results/experiment_runner.h"
#include "experiment/results/notice_summary.h"
#include "experiment/results/result_files.h"
#include "experiment/sim/idle_time.h"
#include "experiment/sim/rehearsed_network.h"
#include "experiment/sim/simulator.h"
#include "experiment/sim/thread_count.h"

namespace heliostat {
namespace {

constexpr Duration kProgressEvery = 5s;
constexpr std::ptrdiff_t kCutsPerCheck = 64;
constexpr NodeId kRunner{Role::kClient, 0};
constexpr NodeId feeder_of(HostId host) { return {Role::kClient, 1U + host.value}; }

// A line on standard error every few seconds.
class Progress {
 public:
  explicit Progress(const std::string& name) : prefix_(name.empty() ? name : name + ": ") {}

  void show(Duration done, Duration total) {
    const auto wall_time = std::chrono::steady_clock::now();
    if (wall_time < shown_at_ + kProgressEvery || done >= total) return;
    shown_at_ = wall_time;
    fmt::print(stderr, "{}{:.1f} of {:.1f} s rehearsed\n", prefix_, in_ms(done) / 1000, in_ms(total) / 1000);
  }

 private:
  std::string prefix_;
  std::chrono::steady_clock::time_point shown_at_ = std::chrono::steady_clock::now();
};

Result<Json> rehearse_fast(const Experiment& experiment, const RehearsalOptions& options) {
  Progress progress(options.name);
  // It shares only the windows that have enough work, so spare threads cost nothing.
  const std::size_t threads =
      options.threads == 0 ? usable_cores() : std::min(options.threads, usable_cores());
  return fast::rehearse(experiment, options.seed, threads, [&](Duration done, const ByteTotals& totals) {
    progress.show(done, experiment.trace.length());
    return options.stop_when && options.stop_when(done, totals);
  });
}

// The costs are rough ones, which only have to tell seconds from minutes.
void suggest_fast_engine(const Experiment& experiment, const IdleCuts& cuts) {
  constexpr double kSecondsForSecond = 0.2;
  constexpr double kSecondsForRow = 12e-6;
  constexpr double kLongSeconds = 120;
  const double seconds = in_ms(cuts.played(experiment.trace.length())) / 1000 *
                             (kSecondsForSecond + static_cast<double>(experiment.trace.tors_named()) / 4096) +
                         kSecondsForRow * static_cast<double>(experiment.trace.row_count());
  if (seconds < kLongSeconds || !fast::check(experiment)) return;
  fmt::print(stderr,
             "note: this will take roughly {:.0f} minutes. `--engine fast` gives the same figures far "
             "sooner, but tests no promises\n",
             seconds / 60);
}

class Rehearsal : public Backend {
 public:
  Rehearsal(const Experiment& experiment, const Site& site, const RehearsalOptions& options, IdleCuts cuts)
      : experiment_(experiment),
        options_(options),
        site_(site),
        network_(site_, options.seed),
        threads_(thread_count(experiment.layout, options.threads, usable_cores())),
        simulator_(network_, options.seed, threads_) {
    experiment_.cuts = std::move(cuts);
  }

  // Empty if the fabric was still at work where idle time was to be cut out.
  Result<std::optional<Json>> run() {
    std::unique_ptr<ExperimentRunner> created =
        HELIO_TRY(ExperimentRunner::create(site_, experiment_, *this, simulator_.now(), threads_ > 1));
    ExperimentRunner& runner = *created;
    add_nodes(Role::kController, site_.fabric.consensus.replicas);
    add_nodes(Role::kTor, site_.layout.hosts);
    add_nodes(Role::kCollector, site_.layout.collectors);
    add_nodes(Role::kSwitch, site_.fabric.switch_count());
    simulator_.add_conductor(
        kRunner, [&](const Boot& /*boot*/) { return std::move(created); },
        [&] { return runner.needs_backend_from(); });
    const IdleCuts& cuts = experiment_.cuts;
    for (auto cut = cuts.all().begin(); !runner.finished();) {
      simulator_.step();
      if (!begun_) continue;
      const Duration played = simulator_.now() - start_;
      for (; cut != cuts.all().end() && played >= cut->played_at; ++cut) {
        if (cut->at_rest && !runner.at_rest(simulator_.now())) return std::optional<Json>();
        if ((cut - cuts.all().begin()) % kCutsPerCheck == 0 && runner.cuts_were_wrong())
          return std::optional<Json>();
      }
      if (options_.stop_when && options_.stop_when(cuts.traced(played), runner.totals()))
        return runner.cuts_were_wrong() ? std::optional<Json>() : std::optional(Json());
    }
    if (runner.cuts_were_wrong()) return std::optional<Json>();
    if (experiment_.folder) HELIO_TRY(experiment_.folder->make_room_for_log());
    if (!experiment_.out.empty()) write_log();
    Json extras = {{"seed", options_.seed},
                   {"digest", fmt::format("{:016x}", digest())},
                   {"idle_ms_skipped", cuts.skipped() / 1ms}};
    if (!experiment_.notices.empty())
      add_notices(dynamic_cast<const NoticePlayer&>(*simulator_.node(scheduler())).tally(), extras);
    return std::optional(HELIO_TRY(runner.conclude(extras, threads_)));
  }

  void begin_trace(Time start) override {
    start_ = start;
    begun_ = true;
    network_.begin_trace(start);
    for (const ReplicaId replica : id_range<ReplicaId>(0, site_.fabric.consensus.replicas))
      old_disks_[node_of(replica)] = simulator_.disk(node_of(replica));
    for (const Fault& fault : experiment_.faults) {
      if (fault.action == FaultAction::kRestartOld && fault.target)
        old_disks_[*fault.target] = simulator_.disk(*fault.target);
    }
    for (const HostId host : site_.layout.all_hosts()) {
      simulator_.add(feeder_of(host), [this, host](const Boot& /*boot*/) {
        auto rows = experiment_.trace.rows(site_.layout.first_tor(host), site_.layout.end_tor(host));
        return std::make_unique<Feeder>(site_, host, played_rows(std::move(rows), experiment_.cuts), start_);
      });
    }
    if (experiment_.notices.empty()) return;
    simulator_.add(scheduler(), [this](const Boot& boot) {
      return std::make_unique<NoticePlayer>(
          first_replicas(site_.fabric.consensus.replicas), experiment_.notices.jobs(),
          played_notices(experiment_.notices, experiment_.cuts), start_, boot.incarnation);
    });
  }

  void inject(FaultAction action, NodeId target) override {
    switch (action) {
      case FaultAction::kKill:
        return simulator_.kill(target);
      case FaultAction::kStop:
        return simulator_.retire(target);
      case FaultAction::kPause:
        return simulator_.pause(target);
      case FaultAction::kResume:
        return simulator_.resume(target);
      case FaultAction::kIsolate:
        return network_.isolate(target);
      case FaultAction::kHeal:
        return network_.heal(target);
      case FaultAction::kRestart:
        return simulator_.restart(target);
      case FaultAction::kRestartEmpty:
      case FaultAction::kRestartOld:
        simulator_.replace_disk(target,
                                action == FaultAction::kRestartOld ? old_disks_[target] : DiskImage());
        return simulator_.restart(target);
      case FaultAction::kDrain:
      case FaultAction::kUndrain:
      case FaultAction::kReserve:
      case FaultAction::kRelease:
      case FaultAction::kLosePackets:
        return;  // The runner asks the leader, or tells the switch.
    }
  }

  std::vector<FeederTotals> feeder_totals() override {
    std::vector<FeederTotals> totals;
    for (const HostId host : site_.layout.all_hosts())
      totals.push_back(dynamic_cast<const Feeder&>(*simulator_.node(feeder_of(host))).totals());
    return totals;
  }

  void show_progress(Duration done, Duration total) override { progress_.show(done, total); }

 private:
  [[nodiscard]] NodeId scheduler() const { return feeder_of(HostId(site_.layout.hosts)); }

  void add_nodes(Role role, std::size_t count) {
    for (std::uint32_t index = 0; index < count; ++index) {
      const NodeId id{role, index};
      simulator_.add(id, [this, id](const Boot& boot) { return make_node(site_, id, boot); });
    }
  }

  [[nodiscard]] std::uint64_t digest() const {
    Digest all;
    all.add(simulator_.digest());
    for (const IdleCuts::Cut& cut : experiment_.cuts.all()) all.add(cut.skipped.count());
    return all.value();
  }

  void write_log() const {
    auto log = fmt::output_file(experiment_.result(kLogFile).string());
    for (const Note& note : simulator_.notes())
      log.print("{:.3f} ms {} {}\n", in_ms(experiment_.cuts.traced(note.at - start_)), note.node.name(),
                note.text);
    log.close();
  }

  Experiment experiment_;
  const RehearsalOptions& options_;
  const Site& site_;
  RehearsedNetwork network_;
  Time start_ = Simulator::kStart;
  bool begun_ = false;
  std::map<NodeId, DiskImage> old_disks_;
  Progress progress_{options_.name};
  std::size_t threads_;
  Simulator simulator_;
};

}  // namespace

Layout rehearsed_layout(const Fabric& fabric) {
  Layout layout = Layout::for_one_machine(fabric.tors);
  if (fabric.rehearsal.tor_hosts > 0) layout.hosts = std::min(fabric.rehearsal.tor_hosts, fabric.tors);
  if (fabric.rehearsal.collectors > 0) layout.collectors = std::min(fabric.rehearsal.collectors, fabric.tors);
  return layout;
}

Result<Engine> choose_engine(const Experiment& experiment, std::optional<Engine> named) {
  const bool needs_fast = experiment.trace.graph() != nullptr;
  if (needs_fast && named == Engine::kFull) {
    return bad_input(
        "the trace uses after, collective or announce, which only the fast engine can play; rehearse it with "
        "that, and then {} from the results with --engine full",
        kPlayedTraceFile);
  }
  if (!needs_fast && named != Engine::kFast) return Engine::kFull;
  const Result<> fits = fast::check(experiment);
  if (fits) return Engine::kFast;
  return bad_input(
      "{}{}", fits.error().message,
      needs_fast
          ? fmt::format(" on the {} of a rehearsal without that, since only the fast engine plays jobs",
                        kPlayedTraceFile)
          : "");
}

Result<Json> rehearse(const Experiment& experiment, const RehearsalOptions& options) {
  if (HELIO_TRY(choose_engine(experiment, options.engine)) == Engine::kFast)
    return rehearse_fast(experiment, options);
  Site site(experiment.fabric, experiment.layout);
  site.virtual_time = true;
  if (experiment.from) site.dead_tors = experiment.from->dead_tors;
  bool is_first = true;
  for (CutAttempts attempts(experiment, site);;) {
    IdleCuts cuts = options.skip_idle_time ? attempts.next() : IdleCuts();
    if (std::exchange(is_first, false) && options.name.empty()) suggest_fast_engine(experiment, cuts);
    Rehearsal rehearsal(with_pair_log(experiment, site), site, options, std::move(cuts));
    if (std::optional<Json> summary = HELIO_TRY(rehearsal.run())) return *std::move(summary);
  }
}

}  // namespace heliostat
