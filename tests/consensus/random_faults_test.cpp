// Seeded storms of faults under load, then healing. To run more seeds, or replay one:
//
//   HELIOSTAT_RAFT_SEEDS=1 HELIOSTAT_RAFT_FIRST_SEED=123 consensus_test --gtest_filter='*RandomFaults*'
#include <gtest/gtest.h>

#include "consensus/cluster.h"
#include "control/consensus/recovery.h"
#include "protocol/generation.h"

namespace heliostat {
namespace {

constexpr int kMachines = 7;
constexpr int kShards = 4;

enum class Past : std::uint8_t {
  kNone,
  kOutgrown,  // An operator keeps trying to more than double the cluster, and earlier memberships come back.
  kMoved,     // Replicas move to other machines, and back to what they left.
  kForced,    // An operator forces resumes, on any side of any partition, and adds replicas back.
  kDated,  // The same, and resumes bear the time. Without that, their order is as by clocks that are wrong.
};

std::size_t draw_first_members(Random& random, Past past) {
  if (past == Past::kOutgrown) return std::array<std::size_t, 4>{1, 1, 2, 3}[random.below(4)];
  return std::array<std::size_t, 8>{1, 2, 3, 3, 3, 4, 5, 5}[random.below(8)];
}

class Storm {
 public:
  explicit Storm(std::uint64_t seed, Past past = Past::kNone)
      : random_(seed),
        smallest_membership_(draw_first_members(random_, past)),
        cluster_({.replicas = smallest_membership_, .snapshot_every_kib = 1 + random_.below(8)}, seed),
        changes_members_(random_.chance(0.4)),
        machines_(changes_members_ ? kMachines : smallest_membership_),
        mean_gap_(random_.between(5ms, 80ms)) {
    const double loss = random_.chance(0.5) ? 0 : 0.2 * random_.fraction();
    const double straggle = random_.chance(0.3) ? 0 : 0.2 * random_.fraction();
    const Duration jitter = random_.between(100us, 6ms);
    cluster_.network = [=, this](int, int, const RaftMessage&) {
      std::vector<Duration> delays;
      if (!random_.chance(loss)) delays.push_back(random_.between(50us, jitter));
      if (random_.chance(straggle)) delays.push_back(random_.between(1ms, 300ms));
      return delays;
    };
    if (past == Past::kOutgrown) plan_growth();
    moves_ = past == Past::kMoved;
    forces_ = past == Past::kForced || past == Past::kDated;
    dates_ = past == Past::kDated;
  }

  // Returns what went wrong, if anything did.
  std::string run() {
    cluster_.settle(300ms);
    const Time end = cluster_.now() + 1200ms;
    for (Time next_fault; cluster_.now() < end; cluster_.run_for(random_.between(0ms, 6ms))) {
      for (int id = 0; id < static_cast<int>(machines_); ++id) use(id);
      if (!eras_.empty()) grow_and_go_back();
      if (cluster_.now() < next_fault) continue;
      strike();
      if (moves_ && random_.chance(0.3)) move(any());
      if (forces_ && random_.chance(0.3)) force(victim());
      next_fault = cluster_.now() + random_.between(0ms, 2 * mean_gap_);
    }
    converge();
    return cluster_.referee.breach();
  }

  Cluster& cluster() { return cluster_; }

 private:
  struct Read {
    Raft::Ticket ticket;
    Token committed_before;
  };

  struct Home {
    DiskImage disk;
    std::string memo;
  };

  // The disks of a membership's voters, as they were while it lasted.
  using Era = std::map<int, DiskImage>;

  void plan_growth() {
    for (int id = 0; id < static_cast<int>(smallest_membership_); ++id)
      eras_[ReplicaSet::first(smallest_membership_).bits][id] = {};
    grow_to_ = random_.between(2 * static_cast<int>(smallest_membership_) + 1, kMachines);
    machines_ = grow_to_;
    mean_gap_ *= 3;
    revive();
  }

  void grow_and_go_back() {
    if (cluster_.leader() >= 0) {
      const ReplicaSet voters = cluster_.raft(cluster_.leader()).committed_members().voters;
      // Nobody is removed until the growth is over, so the voters are never again fewer than this.
      smallest_membership_ = std::max(smallest_membership_, std::min(voters.size(), grow_to_));
      for (const ReplicaId id : voters.ids()) eras_[voters.bits][id.value] = cluster_.machine(id.value).disk;
      if (smallest_membership_ < grow_to_)
        cluster_.with(cluster_.leader(),
                      [&](Raft& raft) { std::ignore = raft.add_member(ReplicaId(any())); });
    }
    if (random_.chance(0.03))
      go_back(std::next(eras_.begin(), random_.between(0, std::ssize(eras_) - 1))->second);
  }

  // As many of its voters go back as may. The rest restart as they are, and must be enough to refuse.
  void go_back(const Era& era) {
    std::vector<int> side;
    std::ranges::copy(era | std::views::keys, std::back_inserter(side));
    random_.shuffle(side);
    cluster_.heal();
    if (random_.chance(0.7)) cluster_.isolate(side);
    for (const int id : side) {
      const ReplicaSet lost = lost_ | ReplicaSet::of(ReplicaId(id));
      if (2 * lost.size() >= smallest_membership_) {
        reboot(id, std::nullopt);
        continue;
      }
      lost_ = lost;
      cluster_.notes.push_back(fmt::format("replica {} is back in an earlier membership", id));
      reboot(id, era.at(id));
    }
  }

  int any() { return static_cast<int>(random_.below(machines_)); }
  int victim() { return cluster_.leader() >= 0 && random_.chance(0.4) ? cluster_.leader() : any(); }

  // Every replica that believes it leads is given work, deposed ones too.
  void use(int id) {
    if (!cluster_.up(id) || cluster_.machine(id).process->paused_until > cluster_.now()) return;
    Raft& raft = cluster_.raft(id);
    cluster_.referee.require(!raft.failure(), "a replica stopped");
    if (raft.trusted() && (raft.leading() || raft.leader() != ReplicaId(id)) && !on_an_old_memo(id))
      lost_ = lost_ - ReplicaSet::of(ReplicaId(id));
    if (!raft.leading()) return;
    std::optional<Read>& read = reads_[id];
    if (read && raft.confirmed(read->ticket)) {
      cluster_.referee.require(read->ticket.term >= read->committed_before, "a deposed leader was confirmed");
      read.reset();
    }
    if (!read || read->ticket.term != raft.term()) {
      read = {raft.request_confirmation(), cluster_.referee.newest_committed_term()};
    }
    if (random_.chance(0.6))
      cluster_.propose(id, fmt::format("{:<{}}", ++proposals_, 1 + random_.below(200)));
  }

  void strike() {
    const int id = victim();
    switch (random_.below(18)) {
      case 0:
        return cluster_.crash(id);
      case 1:
        return cluster_.kill(id);
      case 2:
        return random_.chance(0.3) ? retire(id) : reboot(id, std::nullopt);
      case 3:
        return cluster_.isolate({id, any()});
      case 4:
        return cluster_.isolate({id});
      case 5:
        return cluster_.cut_one_way(any(), id);
      case 6:
        return cluster_.cut_one_way(id, any());
      case 7:
        return slow_down(id);
      case 8:
      case 9:
        return spoil_disk(any());
      case 10:
        return random_.chance(0.5) ? restart_all() : change_members();
      case 11:
        return change_members();
      case 12:
        return cluster_.heal();
      case 13:
      case 14:
        return move_partition(id);
      case 15:
      case 16:
        return strand_leader();
      default:
        return revive();
    }
  }

  // Half of the time only the process ends, so the next one finds its memo.
  void stop(int id) { random_.chance(0.5) ? cluster_.kill(id) : cluster_.crash(id); }

  void reboot(int id, std::optional<DiskImage> disk) {
    stop(id);
    if (disk) cluster_.machine(id).disk = *std::move(disk);
    cluster_.start(id);
  }

  void retire(int id) {
    if (!cluster_.up(id)) return;
    cluster_.with(id, [](Raft& raft) { raft.retire(); });
    cluster_.run_until([&] { return cluster_.raft(id).retired(); }, random_.between(0ms, 20ms));
    cluster_.kill(id);
  }

  void move_partition(int id) {
    cluster_.heal();
    cluster_.isolate({id});
    if (random_.chance(0.5)) spoil_disk(any());
  }

  // It goes on believing that it leads, ready to tempt any replica that forgets its successor.
  void strand_leader() {
    const int id = cluster_.leader();
    if (id < 0) return;
    cluster_.heal();
    cluster_.isolate({id});
    cluster_.with(id, [](Raft& raft) { raft.expect_pause(400ms); });
  }

  void slow_down(int id) {
    cluster_.machine(id).sync = random_.between(100us, random_.chance(0.5) ? 2ms : 60ms);
    if (cluster_.up(id) && random_.chance(0.5)) cluster_.pause(id, random_.between(1ms, 150ms));
    backups_[any()].clear();
  }

  // Stays within what the guarantee assumes: fewer than half of any membership is without its data at once.
  void spoil_disk(int id) {
    DiskImage disk = std::exchange(backups_[id], cluster_.machine(id).disk);
    const ReplicaSet lost = lost_ | ReplicaSet::of(ReplicaId(id));
    if (2 * lost.size() >= smallest_membership_ || forces_) return;  // A forced resume may leave one voter.
    lost_ = lost;
    if (random_.chance(0.3)) {
      // Each file may be old, current or corrupt, as after a careless copy.
      for (const auto& [name, bytes] : cluster_.machine(id).disk) {
        if (random_.chance(0.6)) disk[name] = bytes;
        if (random_.chance(0.3)) (disk[name] = bytes)[random_.below(bytes.size())] ^= 1;
      }
    }
    reboot(id, std::move(disk));
  }

  // Gives up whoever this replica does not hear. They may be running, and may be a majority.
  void force(int id) {
    cluster_.heal();
    cluster_.isolate({id, any()});
    cluster_.run_for(random_.between(60ms, 150ms));
    if (!cluster_.up(id)) return;
    std::vector<ReplicaId> gone;
    for (const MemberView& member : cluster_.raft(id).members()) {
      if (!member.heard) gone.push_back(member.id);
    }
    force_without(id, gone);
    cluster_.run_for(random_.between(0ms, 50ms));
  }

  void force_without(int id, const std::vector<ReplicaId>& gone) {
    const Time date = dates_ ? cluster_.now() : Time();
    cluster_.with(id, [&](Raft& raft) { std::ignore = raft.force_resume(gone, {}, date); });
  }

  // The operator does as the replicas advise: empties what was given up, and forces what has no leader.
  void mend_after_forcing() {
    for (int round = 0; round < 10 && !(cluster_.settle(2s) && cluster_.commit("mended")); ++round) {
      for (int id = 0; id < static_cast<int>(machines_); ++id) {
        if (cluster_.raft(id).failure()) cluster_.restart_with(id, {});
        if (cluster_.leader() < 0) force_without(id, {});
      }
      cluster_.run_for(100ms);  // Several logs may have been forced, and the first to lead need not stay.
    }
    if (cluster_.leader() >= 0) empty_later_logs(cluster_.leader());
  }

  // A replica that was forced while it was empty has founded a log of its own. If that is the later one, no
  // leader may overwrite it, so only an operator can give it up. An earlier one must give way by itself.
  void empty_later_logs(int leader) {
    const auto stored = [&](int id) { return recover(cluster_.machine(id).disk, {})->log; };
    const auto age = [](const RaftLog& log) {
      return std::pair(log.members().resumed_at, generation_of(log.last().term));
    };
    const RaftLog led = stored(leader);
    for (int id = 0; id < static_cast<int>(machines_); ++id) {
      const RaftLog own = stored(id);
      if (own.members().log != led.members().log && age(own) > age(led)) cluster_.restart_with(id, {});
    }
  }

  // To another machine, or back to the folder and the memo that it left on one.
  void move(int id) {
    const ReplicaSet lost = lost_ | ReplicaSet::of(ReplicaId(id));
    Cluster::Machine& machine = cluster_.machine(id);
    std::optional<Home>& left = left_[id];
    if (left && 2 * lost.size() >= smallest_membership_) return;
    if (!left) {
      cluster_.kill(id);
      left = {machine.disk, std::exchange(machine.memo, "")};
      cluster_.start(id);
      cluster_.heal();
      cluster_.run_until([&] { return cluster_.raft(id).trusted(); }, random_.between(0ms, 150ms));
      return;
    }
    std::vector<int> side = fall_behind(id);
    cluster_.kill(id);
    lost_ = lost;
    machine.disk = left->disk;
    machine.memo = left->memo;
    old_lineage_[id] = lineage(id);
    left.reset();
    cluster_.notes.push_back(fmt::format("replica {} has moved back", id));
    cluster_.start(id);
    side.push_back(id);
    cluster_.heal();
    cluster_.isolate(side);
    cluster_.run_for(random_.between(0ms, 300ms));
  }

  // Lets the leader commit without some replicas that would make a majority with `id`, and returns those.
  std::vector<int> fall_behind(int id) {
    const int leader = cluster_.leader();
    std::vector<int> side;
    for (int each = 0; each < static_cast<int>(machines_); ++each) {
      if (each != id && each != leader) side.push_back(each);
    }
    random_.shuffle(side);
    side.resize(std::min(side.size(), smallest_membership_ / 2));
    cluster_.heal();
    cluster_.isolate(side);
    cluster_.commit(fmt::to_string(++proposals_), 20ms);
    return side;
  }

  LogIndex lineage(int id) {
    return Memo::read(cluster_.machine(id).memo).stored.value_or(DiskMark()).lineage;
  }
  // It may trust itself, and is still without its data.
  bool on_an_old_memo(int id) { return old_lineage_[id] != 0 && lineage(id) <= old_lineage_[id]; }

  void restart_all() {
    const bool power_cut = random_.chance(0.5);  // Of all at once, which stop() alone would rarely give.
    for (int id = 0; id < static_cast<int>(machines_); ++id) power_cut ? cluster_.crash(id) : stop(id);
    revive();
  }

  void revive() {
    if (random_.chance(0.5)) cluster_.heal();
    for (int id = 0; id < static_cast<int>(machines_); ++id) {
      if (!cluster_.up(id)) cluster_.start(id);
    }
  }

  void change_members() {
    if (!changes_members_ || cluster_.leader() < 0) return revive();
    cluster_.with(cluster_.leader(), [&](Raft& raft) {
      const auto voters =
          static_cast<std::size_t>(std::ranges::count(raft.members(), true, &MemberView::voter));
      const bool remove = voters > std::max(smallest_membership_, grow_to_) && random_.chance(0.6);
      std::ignore = remove ? raft.remove_member(ReplicaId(victim())) : raft.add_member(ReplicaId(any()));
    });
  }

  void converge() {
    cluster_.network = nullptr;
    cluster_.heal();
    revive();
    for (int id = 0; id < static_cast<int>(machines_); ++id) cluster_.machine(id).sync = 500us;
    cluster_.run_for(300ms);  // The stragglers arrive.
    if (forces_) mend_after_forcing();
    Referee& referee = cluster_.referee;
    referee.require(cluster_.settle(20s) && cluster_.commit("last") && cluster_.settle(), "no convergence");
    for (int id = 0; id < static_cast<int>(machines_); ++id) {
      cluster_.notes.push_back(fmt::format("replica {} ends in term {}: {}", id, cluster_.raft(id).term(),
                                           cluster_.raft(id).why_unavailable()));
    }
    if (!referee.breach().empty()) return;
    for (const MemberView& member : cluster_.raft(cluster_.leader()).members()) {
      referee.require(cluster_.history(member.id.value).digest ==
                          (forces_ ? cluster_.history(cluster_.leader()).digest : referee.newest_digest()),
                      "a member diverged");
    }
  }

  Random random_;
  std::size_t smallest_membership_;
  Cluster cluster_;
  bool changes_members_;
  std::size_t machines_;
  Duration mean_gap_;
  bool moves_ = false;
  bool forces_ = false;
  bool dates_ = false;
  ReplicaSet lost_;
  std::size_t grow_to_ = 0;
  std::map<std::uint16_t, Era> eras_;  // By the bits of their voters.
  std::array<DiskImage, kMaxReplicas> backups_;
  std::array<std::optional<Home>, kMaxReplicas> left_;
  std::array<LogIndex, kMaxReplicas> old_lineage_{};
  std::array<std::optional<Read>, kMaxReplicas> reads_;
  std::size_t proposals_ = 0;
};

std::uint64_t from_environment(const char* name, std::uint64_t otherwise) {
  const char* text = std::getenv(name);
  return text != nullptr ? std::stoull(text) : otherwise;
}

void run_shard(int shard, Past past) {
  const std::uint64_t first = from_environment("HELIOSTAT_RAFT_FIRST_SEED", 0);
  const std::uint64_t count = from_environment("HELIOSTAT_RAFT_SEEDS", 3000);
  for (std::uint64_t seed = first + shard; seed < first + count; seed += kShards) {
    Storm storm(seed, past);
    ASSERT_EQ(storm.run(), "") << fmt::format("{}\nseed {}", fmt::join(storm.cluster().notes, "\n"), seed);
  }
}

class RandomFaults : public testing::TestWithParam<int> {};

TEST_P(RandomFaults, KeepSafetyAndConvergeAfterHealing) { run_shard(GetParam(), Past::kNone); }
TEST_P(RandomFaults, DoSoInAClusterThatIsAskedToMoreThanDouble) { run_shard(GetParam(), Past::kOutgrown); }
TEST_P(RandomFaults, DoSoWhileReplicasMoveAwayAndBack) { run_shard(GetParam(), Past::kMoved); }
TEST_P(RandomFaults, DoSoInEachGenerationWhileResumesAreForced) { run_shard(GetParam(), Past::kForced); }
TEST_P(RandomFaults, DoSoWhenThoseResumesAreDated) { run_shard(GetParam(), Past::kDated); }
INSTANTIATE_TEST_SUITE_P(Shard, RandomFaults, testing::Range(0, kShards));

TEST(Storms, ReachTheRarePaths) {
  std::string notes;
  std::size_t commits = 0;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    Storm storm(seed);
    storm.run();
    notes += fmt::format("{}", fmt::join(storm.cluster().notes, "\n"));
    commits += storm.cluster().referee.commits();
  }
  EXPECT_GT(commits, 10'000);
  for (const char* path :
       {"unanimously", "from a snapshot", "disk is damaged", "learning:", "was removed", "no longer answers",
        "has begun", "vouches for the disk", "gone back in time", "takes over"}) {
    EXPECT_NE(notes.find(path), std::string::npos) << path;
  }
}

TEST(Storms, BringEarlierMembershipsBack) {
  int reached = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Storm storm(seed, Past::kOutgrown);
    storm.run();
    const auto went_back = [](const std::string& note) { return note.ends_with("earlier membership"); };
    reached += std::ranges::any_of(storm.cluster().notes, went_back) ? 1 : 0;
  }
  EXPECT_GT(reached, 30);
}

TEST(Storms, ForceResumesThatLeaveReplicasBehind) {
  int reached = 0;
  for (std::uint64_t seed = 0; seed < 100; ++seed) {
    Storm storm(seed, Past::kForced);
    storm.run();
    const auto left_behind = [](const std::string& note) {
      return note.contains("a resume was forced, and");
    };
    reached += std::ranges::any_of(storm.cluster().notes, left_behind) ? 1 : 0;
  }
  EXPECT_GT(reached, 20);
}

TEST(Storms, ConvergeThoughEmptyReplicasHaveFoundedLogsOfTheirOwn) {
  for (const std::uint64_t seed : {4097, 22956, 25280, 28909})
    EXPECT_EQ(Storm(seed, Past::kForced).run(), "") << seed;
}

TEST(Storms, ReplayExactlyFromTheirSeed) {
  Storm first(7);
  Storm second(7);
  EXPECT_EQ(first.run(), second.run());
  EXPECT_EQ(first.cluster().notes, second.cluster().notes);
  EXPECT_EQ(first.cluster().messages_sent, second.cluster().messages_sent);
}

}  // namespace
}  // namespace heliostat
