#include "faults/upgrade_trial.h"

#include "faults/recording_operator.h"
#include "faults/releases.h"

namespace heliostat::faults {
namespace {

constexpr ClusterVersion kNextVersion = kSourceVersion + 1;

class UpgradeTrial : public RecordingOperator {
 public:
  UpgradeTrial(Random& random, const Site& site, Devices& devices, Coverage& coverage)
      : RecordingOperator(Check::kUpgrade, random, site, devices, coverage) {}
  ~UpgradeTrial() {
    for (const NodeId id : cluster_.nodes()) install(id, Program::kThis);
  }

  void run() {
    cluster_.boot();
    add_feeders();
    must(SetPaused{random_.chance(0.5)});
    make_requests();
    const Time mixed_until = Simulator::kStart + random_.between(kHealing / 2, 3 * kHealing / 2);
    do {
      const NodeId id = draw_from(random_, random_.chance(0.7) ? replicas_ : cluster_.nodes());
      restart_as(id, random_.chance(0.65) ? Program::kNext : Program::kThis);
      make_requests();
      take_backup(Program::kThis);
    } while (now() < mixed_until);
    require_none_stopped({});

    for (const NodeId id : cluster_.nodes()) {
      if (installed_for(id) != Program::kNext) restart_as(id, Program::kNext);
    }
    must(Finalize{kNextVersion});
    ++coverage_.rare[Rare::kFinalized];
    make_requests();
    const std::optional<NodeId> returned = return_one_with_the_earlier_release();
    run_while([&] { return now() < kFaultsEnd; });
    check_all_is_kept();
    require_none_stopped(returned);
  }

 private:
  void restart_as(NodeId id, Program release) {
    install(id, release);
    cluster_.kill(id);
    cluster_.revive(id);
  }

  // It stops once it comes to the entry that finalized, and must harm nothing before then.
  std::optional<NodeId> return_one_with_the_earlier_release() {
    if (random_.chance(0.5)) return std::nullopt;
    const NodeId id = draw_from(random_, replicas_);
    restart_as(id, Program::kThis);
    const Time until = now() + random_.between(10ms, 100ms);
    run_while([&] { return now() < until; });
    restart_as(id, Program::kNext);
    make_requests();
    return id;
  }

  // `reader` is the earliest release that must be able to restore it.
  Backup take_backup(Program reader) {
    const std::string bytes = must(TakeBackup{}).backup;
    const ReleaseScope scope(reader);
    Result<Backup> backup = decode_backup(bytes);
    if (!backup) require(false, Check::kUpgrade, "a backup cannot be read: {}", backup.error().message);
    return *std::move(backup);
  }

  // Each replica has read both versions, and may lead next.
  void check_all_is_kept() {
    check_has_all_told(take_backup(Program::kNext));
    waits_for_ = "a replica has not come to the finalized version";
    for (const NodeId id : replicas_) {
      while (version_of(id) != kNextVersion) continue;
    }
    for (const NodeId id : replicas_) restart_as(id, Program::kNext);
    check_has_all_told(take_backup(Program::kNext));
  }

  ClusterVersion version_of(NodeId replica) {
    Survey question(kCallPatience);
    question.ask(replica, OperatorRequest{.body = ShowStatus{}});
    const Survey answers = conduct(question);
    const auto* reply = answers.answer<OperatorReply>(replica);
    return reply != nullptr && reply->status ? reply->status->log_version : 0;
  }

  void require_none_stopped(std::optional<NodeId> too_old) {
    for (const Note& note : cluster_.simulator().notes()) {
      const bool cannot_read = note.text.contains("Correct fabric.toml");
      if (!cannot_read && (!note.text.starts_with("stopped:") || note.text.contains(kInjectedError)))
        continue;
      require(note.node == too_old && note.text.contains("finalized"), Check::kUpgrade, "{} {}", note.node,
              note.text);
    }
  }
};

}  // namespace

std::string run_upgrade_trial(std::uint64_t seed, bool verbose, Coverage& coverage) {
  const ReleaseScope as_the_operators_command(Program::kNext);
  return run_operated<UpgradeTrial>("an upgrade", seed, verbose, coverage);
}

}  // namespace heliostat::faults
