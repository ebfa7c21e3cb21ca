#include "faults/restore_trial.h"

#include "control/operator/forced_resume.h"
#include "faults/recording_operator.h"

namespace heliostat::faults {
namespace {

class RestoreTrial : public RecordingOperator {
 public:
  RestoreTrial(Random& random, const Site& site, Devices& devices, Coverage& coverage)
      : RecordingOperator(Check::kRestore, random, site, devices, coverage) {}

  void run() {
    cluster_.boot();
    add_feeders();
    must(SetPaused{true});
    make_requests();
    const std::string earlier = must(TakeBackup{}).backup;
    make_requests();
    const std::string later = must(TakeBackup{}).backup;
    const std::vector<OperatorRequest> saved = made_;

    lose_every_log();
    const bool both = random_.chance(0.5);
    const bool in_order = random_.chance(0.7);
    if (random_.chance(0.3)) clear_any_halt();
    if (both) must(Restore{in_order ? earlier : later, true});
    if (both && !in_order) restore_over_later(earlier);
    must(Restore{later, true});
    if (!told_.names.empty() && random_.chance(0.5)) {
      revoke_one();
      must(Restore{later, true});
    }
    clear_any_halt();
    ++coverage_.rare[Rare::kRestored];
    if (const OperatorRequest& repeat = draw_from(random_, saved);
        !std::holds_alternative<TakeBackup>(repeat.body))
      finish(repeat);
    run_while([&] { return now() < kFaultsEnd; });
    clear_any_halt();
    check_restored(decode_backup(later).value());
  }

 private:
  // The later drains stay, so it must be refused if, and only if, it pins a circuit on one of their parts.
  void restore_over_later(const std::string& backup) {
    const auto drained = [&](const Circuit& pin) {
      return told_.drains.covering(site_.cabling, pin).has_value();
    };
    if (std::ranges::none_of(decode_backup(backup).value().pins, drained)) {
      must(Restore{backup, true});
      return;
    }
    const OperatorReply reply = finish({RequestId(++requests_), Restore{backup, true}});
    require(reply.outcome == Outcome::kInvalid && reply.text.contains("undrain it first"), Check::kRestore,
            "a restore of a pin on a drained part was {}: {}", name_of(reply.outcome), reply.text);
  }
  void clear_any_halt() { finish({RequestId(++requests_), ClearHalt{}}); }

  void lose_every_log() {
    for (const NodeId id : replicas_) {
      cluster_.cut_power(id);
      cluster_.simulator().replace_disk(id, {});
    }
    for (const NodeId id : replicas_) cluster_.revive(id);
    lost_ = true;
    while (call({RequestId(++requests_), ShowWiring{}}).outcome != Outcome::kDone) {
      Survey questions(kCallPatience);
      ask_before_resume(site_, replicas_, questions);
      const Result<PlannedResume> plan =
          plan_resume(site_, replicas_, ReplicaSet::first(replicas_.size()), {}, conduct(questions));
      waits_for_ = plan ? "a forced resume gives no leader" : plan.error().message;
      if (!plan) continue;
      Survey force(kCallPatience);
      force.ask(plan->replica, OperatorRequest{.body = plan->request});
      conduct(force);
    }
  }

  void check_restored(const Backup& backup) {
    Wiring wanted(site_.fabric);
    const Schedule saved = schedule_for(backup.ports, site_.fabric);
    for (const Change& change : saved.steps.front().stage.changes) wanted.apply(change);
    waits_for_ = "the switches have not lit the backup's wiring";
    while (lit_circuits() != wanted.circuits()) continue;

    const Backup restored = decode_backup(must(TakeBackup{}).backup).value();
    require(restored.paused && restored.ports == backup.ports, Check::kRestore, "the wiring has moved on");
    check_has_all_told(restored);
    require(check_replacement(backup, restored).has_value(), Check::kRestore,
            "its backup could not replace the old one");
  }
};

}  // namespace

std::string run_restore_trial(std::uint64_t seed, bool verbose, Coverage& coverage) {
  return run_operated<RestoreTrial>("a restore", seed, verbose, coverage);
}

}  // namespace heliostat::faults
