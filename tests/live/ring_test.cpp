// Messages between two processes of one machine, through shared memory.
#include "runtime/net/ring.h"

#include <sys/mman.h>
#include <sys/resource.h>

#include <fstream>

#include "base/random.h"
#include "live/live_fixture.h"
#include "runtime/net/mesh.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

TEST(Ring, KeepsEveryByteInOrderWhateverThePiecesAre) {
  const Descriptor file = must(Ring::make_file());
  Ring writer = must(Ring::open(file));
  Ring reader = must(Ring::open(file));
  Random random(1);
  std::string sent(20 * Ring::kCapacity, '\0');
  for (std::size_t at = 0; at < sent.size(); ++at) sent[at] = static_cast<char>(at % 251);
  std::string received;
  std::string piece;
  for (std::string_view left = sent; received.size() < sent.size();) {
    left.remove_prefix(writer.write(left.substr(0, random.below(Ring::kCapacity))));
    ASSERT_LE(sent.size() - left.size() - received.size(), Ring::kCapacity);
    piece.resize(random.below(Ring::kCapacity));
    received.append(piece, 0, reader.read(piece));
  }
  EXPECT_TRUE(received == sent);
  EXPECT_FALSE(reader.has_bytes());
}

TEST(Ring, RefusesAFileThatIsShortOrCouldShrink) {
  EXPECT_THAT(error_of(Ring::open(must(SharedMemory::make_file(100)))),
              HasSubstr("other than shared memory"));
  const Descriptor unsealed(memfd_create("test", MFD_CLOEXEC));
  ASSERT_EQ(ftruncate(unsealed.get(), 100), 0);
  EXPECT_THAT(error_of(SharedMemory::map(unsealed, 100)), HasSubstr("other than shared memory"));
}

class RingTest : public NetworkTest {
 protected:
  // Both ends of each are in this process.
  static std::size_t mapped_rings() {
    std::size_t count = 0;
    std::ifstream maps("/proc/self/maps");
    for (std::string line; std::getline(maps, line);) {
      const std::size_t end = std::stoull(line.substr(line.find('-') + 1), nullptr, 16);
      count += line.contains("memfd:heliostat") && end - std::stoull(line, nullptr, 16) > Ring::kCapacity;
    }
    return count / 2;
  }
  static Record record_of(std::size_t bytes) { return {.faults = {std::string(bytes, 'x')}}; }

  // With no timer, so that only a doorbell or a socket can end a wait.
  void sleep_until(Endpoint& endpoint, const std::function<bool()>& holds) const {
    while (!holds()) {
      endpoint.transport->flush(clock_now());
      endpoint.loop.wait(deadline_);
      ASSERT_LT(clock_now(), deadline_) << "a wake-up was lost";
      endpoint.transport->serve_bulk(BulkShare::kAll);
    }
  }

  Time deadline_ = clock_now() + 60s;  // Only there to end a failing test.
};

TEST_F(RingTest, ProcessesShareMemoryButClientsDoNot) {
  Endpoint& spine = start(kSwitch);
  start(kClient).transport->send(kSwitch, RecordRequest{});
  ASSERT_TRUE(eventually([&] { return !spine.heard.empty(); }));
  spine.heard.clear();
  EXPECT_EQ(mapped_rings(), 0);
  Endpoint& host = start(kHost);
  connect(host, spine);
  EXPECT_EQ(mapped_rings(), 2);
  const std::uint64_t reads = spine.counters().reads;
  connect(host, spine);
  EXPECT_LE(spine.counters().reads, reads + 1) << "only to find the socket's end";

  kill(host);
  ASSERT_TRUE(eventually([&] { return !spine.lost.empty(); }));
  EXPECT_EQ(mapped_rings(), 0);
}

TEST_F(RingTest, WithoutSharedMemoryTheSocketCarriesAll) {
  rlimit usual{};
  getrlimit(RLIMIT_FSIZE, &usual);
  const rlimit small{Ring::kCapacity / 2, usual.rlim_max};
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  setrlimit(RLIMIT_FSIZE, &small);
  connect(host, spine);
  setrlimit(RLIMIT_FSIZE, &usual);
  EXPECT_EQ(mapped_rings(), 0);
}

TEST_F(RingTest, MessagesKeepTheirOrderWhileTheyMoveFromTheSocketToTheRing) {
  constexpr std::uint64_t kMessages = 60'000;
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  std::uint64_t sent = 0;
  ASSERT_TRUE(eventually([&] {
    for (int more = 3000; more > 0 && sent < kMessages; --more)
      host.transport->send(kSwitch, numbered<Uplink>(sent++));
    return spine.heard.size() == kMessages;
  }));
  EXPECT_EQ(spine.numbers_from<Uplink>(kHost), first_numbers(kMessages));
}

TEST_F(RingTest, ThePeersLastWordsAreHeardBeforeItsEnd) {
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  for (const std::uint64_t number : first_numbers(1000))
    host.transport->send(kSwitch, numbered<Uplink>(number));
  host.step();
  kill(host);
  ASSERT_TRUE(eventually([&] { return !spine.lost.empty(); }));
  EXPECT_EQ(spine.numbers_from<Uplink>(kHost), first_numbers(1000));
}

TEST_F(RingTest, APeerThatDoesNotReadIsCutOff) {
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  for (std::size_t offered = 0; host.lost.empty(); host.step()) {
    host.transport->send(kSwitch, record_of(1 << 20));
    ASSERT_LT(offered += 1 << 20, 2 * Mesh::kMostBacklog);
  }
  EXPECT_THAT(host.lost, ElementsAre(kSwitch));
}

TEST_F(RingTest, SleepersAreWokenByBytesAndByRoom) {
  constexpr std::size_t kRounds = 300;
  Endpoint& spine = start(kSwitch);
  Endpoint& host = start(kHost);
  connect(host, spine);
  const std::jthread answering([&] {
    for (std::size_t round = 1; round <= kRounds; ++round) {
      sleep_until(spine, [&] { return spine.heard.size() == round; });
      spine.transport->send(kHost, numbered<Downlink>(round));
    }
    spine.step();
  });
  for (std::size_t round = 1; round <= kRounds; ++round) {
    host.transport->send(kSwitch, record_of(round % 30 == 0 ? 4 * Ring::kCapacity : 1));
    sleep_until(host, [&] { return host.heard.size() == round; });
  }
  EXPECT_THAT(host.lost, IsEmpty());
}

}  // namespace
}  // namespace heliostat
