// One test for each kind of damage to a replica's files.
#include <gmock/gmock.h>
#include <xxhash.h>

#include "consensus/cluster_fixture.h"
#include "consensus/scripted_replica.h"
#include "control/consensus/disk_format.h"

namespace heliostat {
namespace {

using testing::HasSubstr;

// The disk holds entries 1 to 3, each in a record of its own.
class Damage : public ScriptedReplica {
 protected:
  Damage() { append(3); }

  void append(int count, std::size_t bytes = 10) {
    for (int i = 0; i < count; ++i, ++last_) {
      hear(1, 1, Append{at(last_ == 0 ? 0 : 1, last_), {entry(1, std::string(bytes, 'x'))}, last_ + 1});
      sync();
    }
  }
  // Ends with a snapshot at entry 4, and entries 5 and 6 in the second cycle.
  void take_snapshot() {
    append(1, 16 << 10);
    append(2);
    ASSERT_TRUE(disk.contains(kSnapshotFile));
  }

  std::vector<DiskFrame> frames(const char* file) { return find_frames(file, disk.at(file)).value(); }
  Result<Recovered> reopen() { return recover(disk, {ReplicaSet::first(3)}); }
  void expect_log_to_end_at(LogIndex index, std::string_view damage = "") {
    const Recovered found = reopen().value();
    EXPECT_EQ(found.log.last().index, index);
    EXPECT_EQ(found.damage.empty(), damage.empty()) << found.damage;
    EXPECT_THAT(found.damage, HasSubstr(std::string(damage)));
  }

  // Makes the first frame of a file a sound one of the next version.
  void raise_version(const char* name) {
    const std::size_t end = frames(name).front().end;
    std::string& file = disk[name];
    ++file[16];
    const std::uint64_t checksum = XXH3_64bits(&file[16], end - 16);
    std::memcpy(&file[8], &checksum, sizeof checksum);
  }

 private:
  LogIndex last_ = 0;
};

TEST_F(Damage, None) {
  expect_log_to_end_at(3);
  EXPECT_EQ(reopen()->term, Token(1));
  take_snapshot();
  expect_log_to_end_at(6);
  EXPECT_EQ(reopen()->snapshot.last, at(1, 4));
}

TEST_F(Damage, EmptyFolder) {
  disk.clear();
  expect_log_to_end_at(0);
}

TEST_F(Damage, LastRecordCutShortAtAnyByte) {
  const DiskFrame last = frames("log-0").back();
  for (std::size_t size = last.end - 1; size >= last.offset; --size) {
    disk["log-0"].resize(size);
    expect_log_to_end_at(2);
  }
}

TEST_F(Damage, GarbageAfterTheLastRecord) {
  disk["log-0"].replace(frames("log-0").back().end, 40, "HELIOLOG" + std::string(32, '\xff'));
  expect_log_to_end_at(3);
}

TEST_F(Damage, AnyByteFlippedInAMiddleRecord) {
  const DiskFrame second_entry = frames("log-0").at(2);
  for (std::size_t offset = second_entry.offset; offset < second_entry.end; ++offset) {
    disk["log-0"][offset] ^= 0x10;
    expect_log_to_end_at(1, "middle of the log");
    disk["log-0"][offset] ^= 0x10;
  }
}

TEST_F(Damage, EarlierOfTwoRecordsThatSharedASyncTorn) {
  for (const LogIndex last : {3, 4}) hear(1, 1, Append{at(1, last), {entry(1, "queued")}});
  ASSERT_EQ(writes.size(), 2);  // The second does not wait for the first.
  const DiskOp first = writes.front();
  sync();
  disk[first.file][first.offset + 40] ^= 1;
  expect_log_to_end_at(3);

  hear(1, 1, Append{at(1, 5), {entry(1, "written once both were durable")}});
  sync();
  expect_log_to_end_at(3, "middle of the log");
}

TEST_F(Damage, RecordWrittenInTheWrongPlace) {
  const std::vector<DiskFrame> all = frames("log-0");
  std::string& file = disk["log-0"];
  const std::size_t size = all[3].end - all[3].offset;
  file.replace(all[2].offset, size, file.substr(all[3].offset, size));
  expect_log_to_end_at(1, "middle of the log");
}

TEST_F(Damage, FirstRecordOfACycleTorn) {
  take_snapshot();
  disk["log-1"].resize(20);
  expect_log_to_end_at(4);
}

TEST_F(Damage, FirstRecordOfACycleCorruptWithMoreBehindIt) {
  take_snapshot();
  disk["log-1"][40] ^= 1;
  expect_log_to_end_at(4, "middle of the log");
}

TEST_F(Damage, RecordsLeftFromAnEarlierCycle) {
  const LogRecord first{.term = Token(1)};
  const LogRecord stale{.term = Token(1), .entries = {entry(1, "stale")}};
  disk["log-0"] = write_frame(3, first) + write_frame(1, stale);
  expect_log_to_end_at(0);
}

TEST_F(Damage, LogFilesZeroed) {
  std::ranges::fill(disk["log-0"], '\0');
  expect_log_to_end_at(0, "no log file");
}

TEST_F(Damage, LogFilesMissing) {
  take_snapshot();
  for (const char* file : kLogFiles) disk.erase(file);
  expect_log_to_end_at(4, "no log file");
  EXPECT_EQ(reopen()->term, Token(1));
}

TEST_F(Damage, SnapshotCorrupt) {
  take_snapshot();
  disk[kSnapshotFile].back() ^= 1;
  expect_log_to_end_at(0, "snapshot fails its checksum");
}

TEST_F(Damage, SnapshotMissing) {
  take_snapshot();
  disk.erase(kSnapshotFile);
  expect_log_to_end_at(0, "is missing");
}

TEST_F(Damage, SnapshotOlderThanTheLog) {
  take_snapshot();
  const std::string old = disk[kSnapshotFile];
  take_snapshot();
  disk[kSnapshotFile] = old;
  expect_log_to_end_at(4, "is missing");
}

TEST_F(Damage, PowerCutAfterALeadersSnapshotOvertookTheLog) {
  disk[kSnapshotFile] = write_frame(Token(2), {at(2, 2), {ReplicaSet::first(3)}, "0"});
  expect_log_to_end_at(2);
  EXPECT_EQ(reopen()->log.last(), at(2, 2));
}

TEST_F(Single, NoticesDamageToAnyByteOfTheRecordThatItHasJustCommitted) {
  ASSERT_TRUE(commit("the last"));
  const DiskImage sound = machine(0).disk;
  const std::vector<DiskFrame> frames = find_frames("", sound.at(kLogFiles[0])).value();
  ASSERT_TRUE(frames.back().body.contains("the last"));
  DiskImage disk;
  for (std::size_t at = frames.back().offset; at < frames.back().end; ++at) {
    disk = sound;
    disk[kLogFiles[0]][at] ^= 1;
    ASSERT_NE(recover(disk, {ReplicaSet::first(1)})->damage, "") << at;
  }
  restart_with(0, disk);
  EXPECT_FALSE(run_until([&] { return leader() >= 0; }, 1s));
  EXPECT_THAT(raft(0).why_unavailable(), HasSubstr("damage was found"));
}

TEST_F(Single, TakesNoTornWriteForDamage) {
  for (int cuts = 0; cuts < 100; ++cuts) {
    propose(0, "perhaps");
    run_for(cuts * 12us);
    restart(0);
    ASSERT_TRUE(settle()) << raft(0).why_unavailable();
  }
}

TEST_F(Damage, UnknownVersionOfTheLog) {
  raise_version("log-0");
  EXPECT_THAT(reopen().error().message, HasSubstr("log-0: the file has format version 9"));
}

TEST_F(Damage, UnknownVersionOfTheSnapshot) {
  take_snapshot();
  raise_version(kSnapshotFile);
  EXPECT_THAT(reopen().error().message, HasSubstr("snapshot: the file has format version 9"));
}

TEST_F(Damage, IsRememberedAcrossBootsUntilRepaired) {
  disk["log-0"][frames("log-0").at(2).offset] ^= 1;
  boot();
  boot();
  expect_log_to_end_at(1, "not been repaired");

  hear(1, 1, Append{.previous = at(1, 1), .entries = {entry(1, "y")}, .trust_at = 2});
  sync();
  EXPECT_TRUE(raft->trusted());
  expect_log_to_end_at(2);
}

}  // namespace
}  // namespace heliostat
