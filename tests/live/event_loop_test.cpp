#include "runtime/system/event_loop.h"

#include <linux/filter.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <unistd.h>

#include <csignal>
#include <filesystem>
#include <latch>

#include "live/live_fixture.h"
#include "runtime/net/local_socket.h"

namespace heliostat {
namespace {

class EventLoopTest : public testing::Test {
 protected:
  // One end of a new connection, with a byte to read.
  Descriptor readable_socket() {
    std::array<int, 2> ends{};
    EXPECT_EQ(socketpair(AF_UNIX, SOCK_STREAM | SOCK_NONBLOCK, 0, ends.data()), 0);
    EXPECT_EQ(send(far_ends_.emplace_back(ends[1]).get(), "x", 1, 0), 1);
    return Descriptor(ends[0]);
  }

  EventLoop loop_;
  std::vector<Descriptor> far_ends_;
  int calls_ = 0;
};

TEST_F(EventLoopTest, CallsBackOnceATurnWhileThereIsInput) {
  const EventLoop::Watch watch(loop_, readable_socket(), [&] { ++calls_; });
  for (int turn = 0; turn < 3; ++turn) loop_.wait(kNever);
  EXPECT_EQ(calls_, 3);
}

TEST_F(EventLoopTest, LooksOnceAPeriodWhileInputIsFrequentAndKeepsItsDeadlines) {
  const EventLoop::Watch watch(loop_, readable_socket(), [&] { ++calls_; });
  const auto wait_for = [&](Duration patience) {
    const Time before = loop_.woke_at();
    loop_.wait(clock_now() + patience);
    return loop_.woke_at() - before;
  };
  loop_.moderate(1h);
  wait_for(2h);  // These two show that input is frequent, and so return at once.
  wait_for(2h);
  EXPECT_GE(wait_for(20ms), 20ms);
  loop_.moderate(30ms);
  EXPECT_GE(wait_for(2h), 30ms);
  EXPECT_EQ(calls_, 4);
}

TEST_F(EventLoopTest, ADozingLoopTakesInputOnlyOnceAPeriodButDoesNotPutOffWorkInHand) {
  const EventLoop::Watch watch(loop_, readable_socket(), [&] { ++calls_; });
  loop_.doze(30ms);
  loop_.start_turn();
  const Time began = loop_.woke_at();
  loop_.wait(kNever);
  EXPECT_GE(loop_.woke_at(), began + 30ms);
  loop_.doze(1h);
  loop_.wait(began);
  EXPECT_EQ(calls_, 2);
}

TEST_F(EventLoopTest, InAHurryItLooksAgainWithoutBeingWoken) {
  loop_.hurry_until(clock_now() + 1h);
  const Time patience = clock_now() + 60s;
  loop_.wait(patience);
  EXPECT_LT(loop_.woke_at(), patience);
  loop_.hurry_until(clock_now());
  const Time due = clock_now() + 20ms;
  loop_.wait(due);
  EXPECT_GE(loop_.woke_at(), due);
}

TEST_F(EventLoopTest, SkipsAWatchThatWasDestroyedInTheSameTurn) {
  std::list<EventLoop::Watch> watches;
  for (int i = 0; i < 2; ++i) {
    watches.emplace_back(loop_, readable_socket(), [&] {
      watches.clear();
      ++calls_;
    });
  }
  loop_.wait(kNever);
  EXPECT_EQ(calls_, 1);
}

TEST_F(EventLoopTest, TellsOfRoomOnce) {
  Descriptor socket = readable_socket();
  char byte = 0;
  ASSERT_EQ(recv(socket.get(), &byte, 1, 0), 1);
  EventLoop::Watch watch(loop_, std::move(socket), [&] { ++calls_; });
  watch.await_room();
  for (int turn = 0; turn < 3; ++turn) loop_.wait(Time());
  EXPECT_EQ(calls_, 1);
}

TEST_F(EventLoopTest, RunsWorkFromOtherThreadsInOrder) {
  constexpr std::uint64_t kCount = 10'000;
  std::vector<std::uint64_t> order;
  const std::jthread poster([&] {
    for (const std::uint64_t number : first_numbers(kCount))
      loop_.post([&, number] { order.push_back(number); });
  });
  while (order.size() < kCount) loop_.wait(kNever);
  EXPECT_EQ(order, first_numbers(kCount));
}

TEST_F(EventLoopTest, HandlesASignalOnItsOwnThread) {
  std::optional<std::thread::id> handled_on;
  loop_.on_signal(SIGUSR1, [&] { handled_on = std::this_thread::get_id(); });
  ASSERT_EQ(raise(SIGUSR1), 0);
  while (!handled_on) loop_.wait(kNever);
  EXPECT_EQ(handled_on, std::this_thread::get_id());
}

TEST_F(EventLoopTest, AcceptsAgainAfterRunningOutOfDescriptors) {
  const std::string name = random_local_name();
  ASSERT_TRUE(loop_.listen_locally(name, [&](Descriptor) { ++calls_; }));
  const std::optional<Descriptor> dialled = connect_locally(name);
  ASSERT_TRUE(dialled);

  rlimit limit{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &limit), 0);
  const rlimit none{0, limit.rlim_max};
  setrlimit(RLIMIT_NOFILE, &none);
  loop_.wait(kNever);
  setrlimit(RLIMIT_NOFILE, &limit);
  EXPECT_EQ(calls_, 0);
  while (calls_ == 0) loop_.wait(kNever);
}

TEST_F(EventLoopTest, BothEndsOfAConnectionResendSoonFromTheStart) {
  const ReservedPort port = must(reserve_port());
  const Address address{std::string(kLoopback), port.port};
  must(loop_.listen(address, [&](Descriptor socket) { far_ends_.push_back(std::move(socket)); }));
  loop_.connect(address, 60s,
                [&](Result<Descriptor> socket) { far_ends_.push_back(must(std::move(socket))); });
  while (far_ends_.size() < 2) loop_.wait(kNever);
  for (const Descriptor& socket : far_ends_) {
    int linear = 0;
    socklen_t size = sizeof linear;
    ASSERT_EQ(getsockopt(socket.get(), IPPROTO_TCP, TCP_THIN_LINEAR_TIMEOUTS, &linear, &size), 0);
    EXPECT_EQ(linear, 1);
  }
}

TEST_F(EventLoopTest, ADialThatIsNeverAnsweredFailsOnce) {
  const ReservedPort port = must(reserve_port());
  const Address address{std::string(kLoopback), port.port};
  ASSERT_EQ(listen(port.holder.get(), 0), 0);  // Queues one connection, and then ignores all.
  std::vector<Result<Descriptor>> outcomes;
  for (const Duration patience : {Duration(60s), Duration(150ms)}) {
    const std::size_t before = outcomes.size();
    loop_.connect(address, patience,
                  [&](Result<Descriptor> socket) { outcomes.push_back(std::move(socket)); });
    while (outcomes.size() == before) loop_.wait(kNever);
  }
  loop_.wait(clock_now() + 50ms);
  ASSERT_EQ(outcomes.size(), 2);
  EXPECT_TRUE(outcomes[0]);
  EXPECT_THAT(error_of(outcomes[1]), testing::HasSubstr("timed out"));
}

std::ptrdiff_t open_descriptors() {
  return std::distance(std::filesystem::directory_iterator("/proc/self/fd"), {});
}

// Begins dials together that nobody answers, and counts the sockets of the others as the first gives up.
std::ptrdiff_t sockets_of_other_dials(int dials, Duration patience) {
  const ReservedPort port = must(reserve_port());
  const Address address{std::string(kLoopback), port.port};
  sock_filter drop_all = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop_all};
  EXPECT_EQ(setsockopt(port.holder.get(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter), 0);
  EXPECT_EQ(listen(port.holder.get(), dials), 0);
  std::vector<std::ptrdiff_t> counts;
  std::latch ended(dials);
  SideThread dialler;
  dialler.post([&] {
    for (int dial = 0; dial < dials; ++dial) {
      dialler.dial(address, patience, [&](const Result<Descriptor>& socket) {
        EXPECT_FALSE(socket);
        counts.push_back(open_descriptors());
        ended.count_down();
      });
    }
  });
  ended.wait();
  return counts.front() - counts.back();
}

TEST(DialTest, AFewThatAreUnansweredOpenFurtherSockets) {
  EXPECT_GE(sockets_of_other_dials(4, 500ms), 3 * 2);
}

// Bug 4963.
TEST(DialTest, ManyThatAreUnansweredOpenOneSocketEach) { EXPECT_EQ(sockets_of_other_dials(20, 500ms), 19); }

}  // namespace
}  // namespace heliostat
