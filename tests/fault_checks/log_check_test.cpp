// What the fault simulation's log check takes a disk to hold.
#include "faults/checks/log_check.h"

#include <gtest/gtest.h>

#include "control/consensus/disk_format.h"
#include "faults/violation.h"
#include "support/driver.h"

namespace heliostat::faults {
namespace {

// Replica 0 leads term 1, and has sent its first entry.
class CheckedLog : public testing::Test {
 protected:
  CheckedLog() {
    boot(0, {});
    send(0, Append{.entries = first_entry_.entries});
  }

  void boot(std::uint32_t replica, const std::string& log) {
    lives_.at(replica) = {node_of(ReplicaId(replica)), Incarnation(++boots_)};
    check_.booted(kStart, lives_.at(replica), {{kLogFiles[0], log}});
  }
  void send(std::uint32_t replica, RaftMessage::Body body, Standing standing = Standing::kRestarted) {
    check_.sent(kStart, lives_.at(replica), NodeId(),
                RaftMessage{.term = Token(1), .standing = standing, .body = std::move(body)});
  }
  void commit_by_the_followers() {
    for (const std::uint32_t replica : {1, 2}) {
      boot(replica, log_with_entry_in_cycle(1));
      send(replica, AppendReply{.stored = 1});
    }
    send(0, Append{.previous = {Token(1), 1}, .commit = 1});
  }
  // The file begins in cycle 1. So with a later one, that cycle's own first record did not land.
  [[nodiscard]] std::string log_with_entry_in_cycle(std::uint64_t cycle) const {
    return write_frame(1, LogRecord{}) + write_frame(cycle, first_entry_);
  }

 private:
  const LogRecord first_entry_{.term = Token(1), .entries = {{.term = Token(1)}}};
  Site site_{tiny_fabric(), kTinyLayout};
  Coverage coverage_;
  History history_{site_};
  LogCheck check_{3, history_, coverage_};
  std::array<Life, 3> lives_;
  std::uint64_t boots_ = 0;
};

TEST_F(CheckedLog, ARecordBehindOneOfAnotherCycleMayNotBeAcknowledged) {
  boot(1, log_with_entry_in_cycle(3));
  EXPECT_THROW(send(1, AppendReply{.stored = 1}), Violation);
}

TEST_F(CheckedLog, ALeaderMayLoseSuchARecord) {
  commit_by_the_followers();
  boot(0, log_with_entry_in_cycle(3));
  boot(0, write_frame(4, LogRecord{}));
  EXPECT_NO_THROW(send(0, VoteReply{}, Standing::kTrusted));
}

TEST_F(CheckedLog, ALeaderMayNotLoseARecordOfItsLog) {
  commit_by_the_followers();
  boot(0, log_with_entry_in_cycle(1));
  boot(0, write_frame(4, LogRecord{}));
  EXPECT_THROW(send(0, VoteReply{}, Standing::kTrusted), Violation);
}

}  // namespace
}  // namespace heliostat::faults
