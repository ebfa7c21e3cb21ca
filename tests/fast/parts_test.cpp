// The parts of the fast engine that stand in for real code. tests/e2e/test_fast_engine.py compares the whole.
#include <gmock/gmock.h>

#include "experiment/fast/log_disk.h"
#include "experiment/fast/switches.h"

namespace heliostat::fast {
namespace {

using testing::ElementsAre;

TEST(FastVolume, KeepsEveryFractionOfAByte) {
  RunningVolume volume;
  volume.change(kTraceStart + 4s, BitRate(-3));
  volume.change(kTraceStart, BitRate(3));
  EXPECT_EQ(volume.take(kTraceStart + 5s), Bytes(1));
  volume.change(kTraceStart + 6s, BitRate(1));
  EXPECT_EQ(volume.take(kTraceStart + 10s - 1ns), Bytes(0));
  EXPECT_EQ(volume.take(kTraceStart + 10s), Bytes(1));
}

TEST(FastLogDisk, WritesThatComeDuringASyncShareTheNext) {
  LogDisk disk(500us, false);
  for (const int epoch : {1, 2, 3}) disk.write(kTraceStart + 100us * epoch, epoch);
  EXPECT_EQ(disk.advance(kTraceStart + 599us), 0U);
  EXPECT_EQ(disk.advance(kTraceStart + 1099us), 1U);
  EXPECT_EQ(disk.advance(kTraceStart + 1100us), 3U);
  EXPECT_EQ(disk.next_due(), kNever);
}

TEST(FastLogDisk, ALoneReplicaWaitsForItsSealBehindLaterWrites) {
  LogDisk disk(500us, true);
  disk.write(kTraceStart, 1U);
  disk.write(kTraceStart + 100us, 2U);
  EXPECT_EQ(disk.advance(kTraceStart + 1499us), 0U);
  EXPECT_EQ(disk.advance(kTraceStart + 1500us), 1U);
  EXPECT_EQ(disk.advance(kTraceStart + 2000us), 2U);
  EXPECT_EQ(disk.next_due(), kNever);
}

// Messages cost nothing but their hop of 100 µs, and a move takes 10 ms.
class FastSwitches : public testing::Test {
 protected:
  explicit FastSwitches(std::size_t ports = 0) : site_(fabric(ports), Layout{8, 1}) {}

  static Fabric fabric(std::size_t ports) {
    Fabric settings{.tors = 8};
    settings.demand_aware.ports = ports;
    settings.demand_aware.cabling.pattern = CablingPattern::kTwoStage;
    settings.rehearsal.message = 0us;
    return settings;
  }

  void connect(Duration at, int src, int dst) { change(at, {{SpineId(48), TorId(src), TorId(dst)}}); }

  // The command comes 700 µs after the prepare.
  void change(Duration at, const std::vector<Change>& changes) {
    run_until(at);
    std::vector<Circuit> circuits;
    for (const auto& [spine, src, dst] : changes) {
      if (dst != kNoTor) circuits.push_back({spine, src, dst});
    }
    switches_.prepare(kTraceStart + at, circuits);
    command(at, changes);
  }
  void command(Duration at, const std::vector<Change>& changes) {
    run_until(at + 700us);
    switches_.command(kTraceStart + at + 700us, kTraceStart + at, SpineId(48),
                      {.stamp = {.epoch = epoch_ = epoch_.next()}, .changes = changes});
  }

  // Three circuits that share a bundle, and no port.
  [[nodiscard]] std::vector<std::pair<int, int>> rivals_for_fibres() const {
    const auto bundle = [&](int src, int dst) {
      return site_.cabling.bundle(SpineId(48), TorId(src), TorId(dst));
    };
    std::vector<std::pair<int, int>> found;
    for (int pair = 0; pair < 64; ++pair) {
      const int src = pair / 8;
      const int dst = pair % 8;
      const auto shares_port = [&](const auto& other) { return other.first == src || other.second == dst; };
      if (src != dst && bundle(src, dst) == bundle(0, 1) && std::ranges::none_of(found, shares_port))
        found.emplace_back(src, dst);
    }
    return found;
  }

  void run_until(Duration end) {
    while (switches_.next_due() < kTraceStart + end) switches_.step();
  }

  std::vector<std::string> changes() {
    run_until(1s);
    std::vector<std::string> all;
    std::vector<CircuitChange> taken;
    switches_.take_changes(kNever, HostId(0), taken);
    all.reserve(taken.size());
    for (const CircuitChange& change : taken) {
      all.push_back(fmt::format("{}->{} {} at {}", change.circuit.src, change.circuit.dst,
                                change.up ? "up" : "down", whole_us(change.at - kTraceStart)));
    }
    return all;
  }

 private:
  Site site_;
  Switches switches_{site_, 1};
  Epoch epoch_;
};

TEST_F(FastSwitches, FreePortsTurnAtThePrepareAndTakenOnesAtTheCommand) {
  connect(0ms, 0, 1);
  connect(20ms, 2, 1);
  EXPECT_THAT(changes(), ElementsAre("0->1 up at 10100", "0->1 down at 20100", "2->1 up at 30800"));
}

TEST_F(FastSwitches, ACircuitThatIsEvictedWhileDarkNeverComesUp) {
  connect(0ms, 0, 1);
  connect(5ms, 0, 2);
  EXPECT_THAT(changes(), ElementsAre("0->2 up at 15800"));
}

// Each bundle has two fibres.
class FastCabledSwitches : public FastSwitches {
 protected:
  FastCabledSwitches() : FastSwitches(4) {}
};

TEST_F(FastCabledSwitches, AMoveWaitsUntilAFibreHasBeenReleased) {
  const auto rivals = rivals_for_fibres();
  connect(0ms, rivals.at(0).first, rivals.at(0).second);
  connect(1ms, rivals.at(1).first, rivals.at(1).second);
  change(20ms, {{SpineId(48), TorId(rivals.at(0).first), kNoTor},
                {SpineId(48), TorId(rivals.at(2).first), TorId(rivals.at(2).second)}});
  EXPECT_THAT(changes().back(), testing::EndsWith("up at 31000"));
}

TEST_F(FastCabledSwitches, AMoveThatIsCalledOffPassesOnItsWaitForAFibre) {
  const auto rivals = rivals_for_fibres();
  connect(0ms, rivals.at(0).first, rivals.at(0).second);
  connect(1ms, rivals.at(1).first, rivals.at(1).second);
  const Change third{SpineId(48), TorId(rivals.at(2).first), TorId(rivals.at(2).second)};
  change(20ms, {{SpineId(48), TorId(rivals.at(0).first), kNoTor}, third});
  command(20ms + 50us, {{third.spine, third.src, kNoTor}, third});
  EXPECT_THAT(changes().back(), testing::EndsWith("up at 31000"));
}

}  // namespace
}  // namespace heliostat::fast
