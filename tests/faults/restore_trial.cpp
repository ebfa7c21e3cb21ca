#include "faults/restore_trial.h"

#include "control/controller/requests/backup_format.h"
#include "control/operator/forced_resume.h"
#include "emulation/feeders/feeder.h"
#include "faults/operated_cluster.h"

namespace heliostat::faults {
namespace {

// What the operator has been told is done.
struct Told {
  std::set<Circuit> pins;
  DrainSet drains;
  std::set<std::string> names;  // Of the credentials that it has issued.
};

class RestoreTrial : public OperatedCluster {
 public:
  RestoreTrial(Random& random, const Site& site, Devices& devices, Coverage& coverage)
      : OperatedCluster(Check::kRestore, random, site, devices, coverage) {}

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
  OperatorReply must(RequestBody body) {
    OperatorReply reply = finish(made_.emplace_back(RequestId(++requests_), std::move(body)));
    require(reply.outcome == Outcome::kDone, Check::kRestore, "request {} was {}: {}", reply.id,
            name_of(reply.outcome), reply.text);
    return reply;
  }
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

  void add_feeders() {
    const Trace trace = Trace::from_rows(draw_traffic(random_, site_.fabric), site_.fabric.tors).value();
    for (const HostId host : site_.layout.all_hosts()) {
      cluster_.add_watched(feeder_of(host), [this, trace, host](const Boot& boot) {
        return std::make_unique<Feeder>(site_, host,
                                        trace.rows(site_.layout.first_tor(host), site_.layout.end_tor(host)),
                                        boot.now + kTrafficStarts);
      });
    }
  }

  void make_requests() {
    for (std::int64_t left = random_.between(1, 5); left > 0; --left) {
      const auto [src, dst] = draw_pair(random_, site_.fabric);
      const SpineId spine(site_.fabric.spine_count() - 1 - random_.below(site_.fabric.demand_aware.spines));
      random_.chance(0.3) ? change_credentials() : change_ports({spine, src, dst});
    }
  }

  // Frees whatever is in the circuit's way. If nothing is, uses its ports.
  void change_ports(const Circuit& circuit) {
    const Drain port{circuit.spine, circuit.src};
    const auto pin = std::ranges::find_if(told_.pins, [&](const Circuit& each) {
      return port.covers(site_.cabling, each) || (each.spine == circuit.spine && each.dst == circuit.dst);
    });
    if (pin != told_.pins.end()) {
      must(SetPins{.unpin = {told_.pins.extract(pin).value()}});
    } else if (const std::optional<Drain> part = told_.drains.covering(site_.cabling, circuit)) {
      must(SetDrained{*part, false});
      told_.drains.set(*part, false);
    } else if (random_.chance(0.35)) {
      must(SetDrained{port, true});
      told_.drains.set(port, true);
    } else if (random_.chance(0.5)) {
      must(SetPins{.pin = {circuit}});
      told_.pins.insert(circuit);
    } else {
      must(ApplySchedule{{.steps = {{.stage = {{{circuit.spine, circuit.src, circuit.dst}}}}}}});
    }
  }

  void change_credentials() {
    if (!told_.names.empty() && random_.chance(0.5)) return revoke_one();
    const auto key = static_cast<std::uint8_t>(made_.size());
    const std::string name = fmt::format("user{}", key);
    must(ChangeCredential{ChangeCredential::Action::kIssue, name, Credential::kOperator, {key}});
    told_.names.insert(name);
  }
  void revoke_one() {
    must(ChangeCredential{ChangeCredential::Action::kRevoke,
                          told_.names.extract(told_.names.begin()).value()});
  }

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
    std::set<std::string> names;
    for (const auto& [name, holder, limits] : restored.keyring.credentials) {
      if (holder.key != PublicKey()) names.insert(name);
    }
    require(restored.paused && restored.ports == backup.ports, Check::kRestore, "the wiring has moved on");
    require(std::ranges::equal(restored.pins, told_.pins), Check::kRestore, "the pins differ");
    require(restored.orders.drains == told_.drains, Check::kRestore, "the drains differ");
    require(names == told_.names, Check::kRestore, "the credentials are [{}], not [{}]",
            fmt::join(names, " "), fmt::join(told_.names, " "));
    require(check_replacement(backup, restored).has_value(), Check::kRestore,
            "its backup could not replace the old one");
    for (const StoredRequest& record : restored.history) {
      require(std::ranges::count(restored.history, record.request, &StoredRequest::request) == 1,
              Check::kRestore, "request {} took effect twice", record.request);
    }
  }

  Told told_;
  std::vector<OperatorRequest> made_;
};

}  // namespace

std::string run_restore_trial(std::uint64_t seed, bool verbose, Coverage& coverage) {
  return run_operated<RestoreTrial>("a restore", seed, verbose, coverage);
}

}  // namespace heliostat::faults
