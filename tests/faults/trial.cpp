#include "faults/trial.h"

#include "emulation/feeders/feeder.h"
#include "fabric/fabric_file.h"
#include "faults/checks/byte_check.h"
#include "faults/checks/circuit_check.h"
#include "faults/checks/convergence_check.h"
#include "faults/checks/epoch_check.h"
#include "faults/checks/equipment_check.h"
#include "faults/checks/failover_check.h"
#include "faults/checks/majority_check.h"
#include "faults/checks/prepare_check.h"
#include "faults/checks/reachability_check.h"
#include "faults/checks/relay_check.h"
#include "faults/clients.h"
#include "faults/forcer.h"
#include "faults/narrator.h"
#include "faults/nemesis.h"
#include "faults/port_spoiler.h"
#include "faults/request_trial.h"
#include "faults/reserver.h"
#include "faults/restore_trial.h"
#include "faults/scenario.h"
#include "faults/scheduler.h"
#include "faults/upgrade_trial.h"
#include "faults/upheaval.h"
#include "faults/uploader.h"
#include "faults/violation.h"

namespace heliostat::faults {
namespace {

constexpr Time kHealAt = Simulator::kStart + kHealing;
constexpr Duration kTimeToConverge = 1s;
constexpr Duration kLongestWaitForFibres = 5s;  // A second for each of three steps, the pins, and the report.
// A second each for a search to be tried again, for traffic to be forced off, and to converge.
constexpr Duration kTimeToFailOver = 3s;
constexpr std::uint64_t kReplayEvery = 32;
constexpr std::uint64_t kOutgrowEvery = 4;
constexpr std::uint64_t kForceEvery = 8;
constexpr std::uint64_t kManySpinesEvery = 512;  // Such a trial takes as long as dozens of others.

// Seven seeds in eight have a second trial of one of these kinds, and the other has an upheaval and a
// restore.
enum class TrialKind : std::uint8_t {
  kPlain,
  kOutgrows,
  kLooksAhead,
  kForced,
  kCutLinks,
  kEquipment,
  kReservations,
  kBrokenEquipment,
  kManySpines,
  kPacketNetwork,
  kBadLinks,
  kBadPorts,
  kRelays,
  kOverload,
  kSpares,
  kClasses,
  kStalls,
  kOnlyStalls
};

class Trial {
 public:
  Trial(Random& random, const Site& site, Staffing staffing, Devices& devices, Coverage& coverage)
      : random_(random),
        site_(site),
        staffing_(staffing),
        coverage_(coverage),
        devices_(devices),
        cluster_(site, staffing.controllers, random, witnesses_, devices, coverage),
        history_(site),
        log_(site.fabric.consensus.replicas, history_, coverage),
        circuits_(site, devices, times_, coverage),
        epochs_(history_, coverage),
        equipment_(site, history_, coverage),
        prepares_(site, history_, devices, coverage),
        majority_(cluster_, log_, history_, coverage),
        bytes_(site.layout, coverage),
        relays_(coverage),
        convergence_(log_, history_, coverage),
        failovers_(site, history_, devices, coverage),
        nemesis_(cluster_, log_, random, coverage, kHealAt) {
    for (Witness* witness : std::initializer_list<Witness*>{&times_, &history_, &log_, &circuits_, &epochs_,
                                                            &equipment_, &prepares_, &majority_, &devices_,
                                                            &bytes_, &relays_, &convergence_, &nemesis_})
      witnesses_.join(*witness);
    devices.watch(site, history_, times_, kHealAt);
    if (staffing.outgrows) nemesis_.hunt_earlier_memberships();
    if (!staffing.forced) return;
    nemesis_.spare_disks();
    witnesses_.join(forcer_.emplace(cluster_, log_, history_, random, coverage, kHealAt));
  }

  // Makes print_story() tell of every rollout.
  void narrate() { witnesses_.join(narrator_); }

  void run(TrialKind kind) {
    if (kind == TrialKind::kBrokenEquipment) devices_.break_until(kHealAt + kTimeToFailOver + 1ms);
    if (kind == TrialKind::kOnlyStalls) {
      devices_.spare();
      nemesis_.only_stall();
    }
    cluster_.boot();
    add_clients(kind);
    if (kind == TrialKind::kCutLinks || (kind == TrialKind::kPacketNetwork && random_.chance(0.5)))
      nemesis_.cut_single_links();
    if (kind == TrialKind::kSpares) nemesis_.silence_voters();
    if (kind == TrialKind::kStalls) nemesis_.keep_stalling();
    if (kind == TrialKind::kBadLinks) nemesis_.spoil_leaders_links();
    run_until(kHealAt + Inspector::kPeriod / 2);
    if (kind == TrialKind::kBrokenEquipment) {
      witnesses_.join(failovers_);
      run_until(kHealAt + kTimeToFailOver);
      failovers_.review();
      run_until(kHealAt + kTimeToFailOver + kHealing);  // The jobs then have as long left as in other trials.
    }
    await([&] { return unsettled(); });
    do {
      await_new_schedule();
    } while (operator_->last_outcome() != Outcome::kDone);
    bytes_.count_drop_causes();
    if (kind == TrialKind::kOnlyStalls) bytes_.require_only_overflows();
    count_notes();
    coverage_.rare[Rare::kReservationDisplaced] += history_.reservations().displaced();
    coverage_.rare[Rare::kReservationMoved] += history_.reservations().moved();
  }

  [[nodiscard]] Simulator& simulator() { return cluster_.simulator(); }

  void print_story() {
    std::vector<Note> notes = nemesis_.diary();
    std::ranges::copy(simulator().notes(), std::back_inserter(notes));
    std::ranges::copy(narrator_.notes(), std::back_inserter(notes));
    std::ranges::stable_sort(notes, {}, &Note::at);
    fmt::print("{} hosts\n{}\n", site_.layout.hosts, to_toml(site_.fabric));
    for (const Note& note : notes)
      fmt::print("{:9.3f} ms  {:<13} {}\n", in_ms(note.at - Simulator::kStart), note.node, note.text);
  }

 private:
  // The hot spots become fewer, or they would hide the traffic that recurs.
  void add_training(std::vector<TraceRow>& rows) {
    std::erase_if(rows, [&](const TraceRow& row) { return row.duration > 0s && random_.chance(0.8); });
    std::ranges::copy(draw_recurring_traffic(random_, site_.fabric), std::back_inserter(rows));
    std::uint64_t line = 1;
    for (TraceRow& row : rows) row.line = ++line;
    simulator().add(Scheduler::kNode, [this, rows](const Boot& boot) {
      return std::make_unique<Scheduler>(site_.fabric, staffing_.controllers, rows, coverage_, boot);
    });
  }

  void add_clients(TrialKind kind) {
    std::vector<TraceRow> traffic = draw_traffic(random_, site_.fabric, kind == TrialKind::kOverload ? 6 : 1);
    if (kind == TrialKind::kLooksAhead) add_training(traffic);
    if (kind == TrialKind::kRelays || (kind == TrialKind::kClasses && random_.chance(0.3)))
      add_overloads(random_, site_.fabric, traffic);
    const Trace trace = Trace::from_rows(traffic, site_.fabric.tors).value();
    for (const HostId host : site_.layout.all_hosts()) {
      cluster_.add_watched(feeder_of(host), [this, trace, host](const Boot& boot) {
        auto rows = trace.rows(site_.layout.first_tor(host), site_.layout.end_tor(host));
        auto feeder = std::make_unique<Feeder>(site_, host, std::move(rows), boot.now + kTrafficStarts);
        feeders_.push_back(feeder.get());
        return feeder;
      });
    }
    simulator().add(kInspector,
                    [this](const Boot&) { return std::make_unique<Inspector>(site_, cluster_.nodes()); });
    simulator().add(kProber, [this](const Boot&) {
      return std::make_unique<ReachabilityCheck>(cluster_, random_, coverage_);
    });
    simulator().add(kOperator, [this](const Boot&) {
      return std::make_unique<Operator>(site_, staffing_, log_, history_, random_, kHealAt);
    });
    operator_ = dynamic_cast<Operator*>(simulator().node(kOperator));
    if (kind == TrialKind::kReservations || kind == TrialKind::kBrokenEquipment ||
        (kind == TrialKind::kClasses && random_.chance(0.5))) {
      const Duration longer = kind == TrialKind::kBrokenEquipment ? kHealing + kTimeToFailOver : 0s;
      simulator().add(Reserver::kNode, [this, longer](const Boot& boot) {
        return std::make_unique<Reserver>(site_.fabric, staffing_.controllers, boot, kHealAt, longer);
      });
    }
    if (kind == TrialKind::kBadPorts) {
      simulator().add(PortSpoiler::kNode, [this](const Boot& boot) {
        return std::make_unique<PortSpoiler>(site_.fabric, boot, kHealAt);
      });
    }
    if (kind != TrialKind::kPlain) return;
    simulator().add(Uploader::kNode, [this](const Boot& boot) {
      return std::make_unique<Uploader>(site_.fabric, staffing_.controllers, coverage_, boot, kHealAt);
    });
  }

  void run_until(Time end) {
    while (simulator().now() < end) {
      Time next_fault = std::min(nemesis_.act(), devices_.act(simulator().now()));
      if (forcer_) next_fault = std::min(next_fault, forcer_->act());
      majority_.review(simulator().now());
      cluster_.step(std::min(end, next_fault));
    }
  }

  // Looks once after each round of the inspector's questions. A change that by the history's own count must
  // wait for a fibre stops the clock, since it is shown as blocked, and can be forced, only after a second.
  // But it stops it for no longer than that without a stage.
  void await(const std::function<std::string()>& difference) {
    Time deadline = simulator().now() + kTimeToConverge;
    const Time latest = deadline + kLongestWaitForFibres;
    bool unblocking = false;
    std::map<Epoch, Duration> stopped;
    std::string left = unsettled();
    do {
      require(simulator().now() < std::min(deadline, latest), Check::kConvergence, "{}", left);
      run_until(simulator().now() + Inspector::kPeriod);
      require_no_node_gave_up();
      if (history_.waits_for_fibre()) {
        stopped[history_.epoch()] += Inspector::kPeriod;
        if (stopped[history_.epoch()] <= 1s) deadline += Inspector::kPeriod;
        if (convergence_.was_told_of_no_fibre() && !std::exchange(unblocking, true)) unblock();
      }
      left = difference();
    } while (!left.empty());
    if (unblocking) simulator().kill({Role::kClient, unblocker_});
  }

  // Resuming is a later request, which lets the planner undo a schedule that paused it, as by lighting a
  // filler on a port that it emptied. Another schedule must then be done.
  void await_new_schedule() {
    resumed_ = false;
    operator_->apply_last_schedule();
    await([&] {
      const std::string difference = unsettled();
      operator_->yield_to_late_pins();
      const auto outcome = operator_->last_outcome();
      return outcome == Outcome::kDone || (resumed_ && outcome == Outcome::kReplaced)
                 ? difference
                 : "a new schedule is not done";
    });
  }

  void unblock() {
    const bool resumes = resumed_ = random_.chance(0.3);
    ++coverage_.rare[Rare::kBlockedForFibre];
    ++unblocker_;
    simulator().add({Role::kClient, unblocker_}, [this, resumes, id = unblocker_](const Boot&) {
      return std::make_unique<Unblocker>(staffing_.controllers, history_, resumes,
                                         RequestId(std::uint64_t{id} << 40U));
    });
  }

  std::string unsettled() {
    if (std::string difference = convergence_.take_difference(); !difference.empty()) return difference;
    if (!std::ranges::all_of(feeders_, [](const Feeder* feeder) { return feeder->totals().finished; }))
      return "a feeder has not finished";
    return bytes_.unsettled();
  }

  void count_notes() {
    for (const Note& note : simulator().notes()) {
      for (const auto& [words, rare] : {std::pair{"vouches for the disk", Rare::kTrustedByMemo},
                                        {"gone back in time", Rare::kOldDiskNoticed},
                                        {"takes over", Rare::kHandOver},
                                        {"over links that add", Rare::kLeftForBadLinks},
                                        {"takes the place of", Rare::kVoterReplaced}})
        coverage_.rare[rare] += note.text.contains(words) ? 1 : 0;
    }
  }

  void require_no_node_gave_up() {
    for (const Note& note : simulator().notes()) {
      require(!note.text.starts_with("stopped:") || note.text.contains(kInjectedError), Check::kLog, "{} {}",
              note.node, note.text);
    }
  }

  Random& random_;
  const Site& site_;
  Staffing staffing_;
  Coverage& coverage_;
  Witnesses witnesses_;
  TrueTimes times_;
  Devices& devices_;
  Cluster cluster_;
  History history_;
  LogCheck log_;
  CircuitCheck circuits_;
  EpochCheck epochs_;
  EquipmentCheck equipment_;
  PrepareCheck prepares_;
  MajorityCheck majority_;
  ByteCheck bytes_;
  RelayCheck relays_;
  ConvergenceCheck convergence_;
  FailoverCheck failovers_;
  Nemesis nemesis_;
  std::optional<Forcer> forcer_;
  Narrator narrator_;
  std::vector<const Feeder*> feeders_;
  Operator* operator_ = nullptr;
  bool resumed_ = false;
  std::uint32_t unblocker_ = 700;  // The number of the last such client.
};

void draw_fabric_of_classes(Random& random, Fabric& fabric) {
  if (random.chance(0.4)) draw_packet_network(random, fabric);
  draw_classes(random, fabric);
  if (random.chance(0.6)) draw_equipment(random, fabric);
  if (random.chance(0.3)) fabric.planner.fill_from_percent = 0;
}

// The digest of the run, or what it broke.
Result<std::uint64_t> run_once(std::uint64_t seed, TrialKind kind, bool verbose, Coverage& coverage) {
  Random random(seed);
  Fabric fabric = draw_fabric(random);
  if (kind == TrialKind::kRelays && random.chance(0.25)) draw_packet_network(random, fabric);
  if (kind == TrialKind::kManySpines) fabric.demand_aware.spines = random.between(65, kMaxDemandAwareSpines);
  if (kind == TrialKind::kEquipment || kind == TrialKind::kManySpines ||
      ((kind == TrialKind::kReservations || kind == TrialKind::kBadPorts || kind == TrialKind::kRelays) &&
       random.chance(0.5)))
    draw_equipment(random, fabric);
  if (kind == TrialKind::kPacketNetwork) draw_packet_network(random, fabric);
  if (kind == TrialKind::kBrokenEquipment && random.chance(0.8)) draw_equipment(random, fabric);
  if (kind == TrialKind::kRelays && random.chance(0.5)) fabric.planner.fill_from_percent = 0;
  if (kind == TrialKind::kClasses) draw_fabric_of_classes(random, fabric);
  if (kind == TrialKind::kSpares) fabric.consensus.replace_after = 1ms * random.between(10, 100);
  // A unit of the planner's work is charged as three steps.
  if (kind == TrialKind::kOverload) fabric.rehearsal.planning_step = 1000ns * random.between(10, 60) / 3;
  if (kind == TrialKind::kOnlyStalls)
    fabric.control.lease = 4 * fabric.control.quiet_after;  // As by default.
  Staffing staffing = draw_staffing(random, kind == TrialKind::kOutgrows, fabric);
  staffing.forced = kind == TrialKind::kForced;
  Devices devices(seed, fabric, coverage);
  Site site(fabric, draw_layout(random, fabric));
  site.virtual_time = true;
  Trial trial(random, site, staffing, devices, coverage);
  if (verbose) trial.narrate();
  Result<std::uint64_t> outcome;
  try {
    trial.run(kind);
    outcome = trial.simulator().digest();
  } catch (const Violation& violation) {
    outcome =
        failed("{} (at {:.3f} ms)", violation.what(), in_ms(trial.simulator().now() - Simulator::kStart));
  }
  if (verbose) trial.print_story();
  return outcome;
}

std::string run_trial(std::uint64_t seed, TrialKind kind, bool verbose, Coverage& coverage) {
  const Result<std::uint64_t> digest = run_once(seed, kind, verbose, coverage);
  if (!digest) return digest.error().message;
  if (seed % kReplayEvery != 0) return {};
  ++coverage.rare[Rare::kReplayed];
  Coverage uncounted;
  if (run_once(seed, kind, false, uncounted).value_or(0) == *digest) return {};
  return fmt::format("[{}] a second run had another digest", name_of(Check::kReplay));
}

}  // namespace

std::string run_seed(std::uint64_t seed, bool verbose, Coverage& coverage) {
  std::string broken = run_trial(seed, TrialKind::kPlain, verbose, coverage);
  if (broken.empty() && seed % kForceEvery == 5) broken = run_request_trial(seed, verbose, coverage);
  if (broken.empty() && seed % kForceEvery == 6) broken = run_upgrade_trial(seed, verbose, coverage);
  if (broken.empty() && seed % kForceEvery == 2) {
    broken = run_trial(seed, TrialKind::kPacketNetwork, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of a packet network";
  }
  if (broken.empty() && seed % kForceEvery == 3) {
    if (seed % (4 * kForceEvery) == 3) broken = run_upheaval(seed, UpheavalKind::kCopies, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of copies";
    broken = run_upheaval(seed, UpheavalKind::kRunbooks, verbose, coverage);
    return broken.empty() ? run_restore_trial(seed, verbose, coverage)
                          : broken + ", in the seed's trial of the runbooks";
  }
  if (broken.empty() && seed % (2 * kForceEvery) == 4) {
    broken = run_trial(seed, TrialKind::kBadPorts, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of bad ports";
  }
  if (broken.empty() && seed % (2 * kForceEvery) == 12) {
    broken = run_trial(seed, TrialKind::kRelays, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of relays";
  }
  if (broken.empty() && seed % (2 * kForceEvery) == 4) {
    broken = run_trial(seed, TrialKind::kOverload, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of overload";
  }
  if (broken.empty() && seed % kForceEvery == 6) {
    broken = run_trial(seed, TrialKind::kReservations, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of reservations";
  }
  if (broken.empty() && seed % (4 * kForceEvery) == 14) {
    broken = run_trial(seed, TrialKind::kBrokenEquipment, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of broken equipment";
  }
  if (broken.empty() && seed % kForceEvery == 0) {
    broken = run_trial(seed, TrialKind::kClasses, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of classes";
  }
  if (broken.empty() && seed % kForceEvery == 1) {
    broken = run_trial(seed, TrialKind::kStalls, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of stalls";
  }
  if (broken.empty() && seed % kForceEvery == 7) {
    broken = run_trial(seed, TrialKind::kOnlyStalls, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of long stalls";
  }
  if (broken.empty() && seed % kManySpinesEvery == 130) {
    broken = run_trial(seed, TrialKind::kManySpines, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of many spines";
  }
  const bool forced = seed % kForceEvery == 1;
  if (broken.empty() && seed % kForceEvery == 5) {
    broken = run_trial(seed, TrialKind::kCutLinks, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of single links";
    broken = run_trial(seed, TrialKind::kBadLinks, verbose, coverage);
    return broken.empty() ? broken : broken + ", in the seed's trial of the leader's links";
  }
  if (broken.empty() && seed % kForceEvery == 7) {
    broken = run_trial(seed, TrialKind::kEquipment, verbose, coverage);
    if (!broken.empty()) return broken + ", in the seed's trial of equipment";
    broken = run_trial(seed, TrialKind::kSpares, verbose, coverage);
    return broken.empty() ? broken : broken + ", in the seed's trial of spares";
  }
  if (!broken.empty() || (seed % 2 != 0 && !forced)) return broken;
  const TrialKind even = seed % kOutgrowEvery == 0 ? TrialKind::kOutgrows : TrialKind::kLooksAhead;
  broken = run_trial(seed, forced ? TrialKind::kForced : even, verbose, coverage);
  return broken.empty() ? broken : broken + ", in the seed's second trial";
}

}  // namespace heliostat::faults
