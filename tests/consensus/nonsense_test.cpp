// Messages that decode but that no correct peer would send.
#include "consensus/scripted_replica.h"

namespace heliostat {
namespace {

class Nonsense : public ScriptedReplica {
 protected:
  int small() { return static_cast<int>(random.below(7)); }
  LogIndex index() { return random.below(7); }
  Membership members() { return {ReplicaSet::first(1 + random.below(4))}; }

  RaftMessage::Body any_body() {
    switch (random.below(5)) {
      case 0:
        return VoteRequest{random.chance(0.5), at(small(), index())};
      case 1:
        return VoteReply{random.chance(0.5), raft->term(), Verdict::kGranted, {random.chance(0.2), {6}}};
      case 2:
        return AppendReply{index(), index(), index(), random.chance(0.5), index()};
      case 3:
        return SnapshotPiece{{at(small(), index()), members(), "0"}};
      default:
        return Append{
            at(small(), index()), {entry(small(), "x"), {Token(small()), members()}}, index(), index()};
    }
  }

  Random random{1};
};

TEST_F(Nonsense, NeverCrashesAReplicaOrMakesItsDiskUnreadable) {
  std::size_t applied = 0;
  for (int life = 0; life < 2000; ++life) {
    disk.clear();
    boot();
    if (life % 2 == 0) lead_term_2();
    for (int i = 0; i < 30; ++i) {
      hear(static_cast<int>(random.below(4)), static_cast<int>(raft->term().value) + small() / 6, any_body());
      if (random.chance(0.3)) sync();
      if (random.chance(0.1)) wait(40ms);
    }
    applied += raft->applied_index();
    ASSERT_EQ(recover(disk, members()).value().damage, "");
  }
  EXPECT_GT(applied, 2000);
}

}  // namespace
}  // namespace heliostat
