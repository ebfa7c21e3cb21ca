// The layer over system calls, against the cases that their manuals warn of.
#include <fcntl.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <csignal>

#include "live/live_fixture.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

// A listener that takes nobody in until a test says so, like one whose process is paused.
class AcceptTest : public testing::Test {
 protected:
  AcceptTest() {
    must(server_.listen(address_, [this](Descriptor socket) { accepted_.push_back(std::move(socket)); }));
  }

  Descriptor connect_and_send(char request) {
    std::optional<Descriptor> socket;
    client_.connect(address_, 60s, [&](Result<Descriptor> made) { socket = must(std::move(made)); });
    while (!socket) client_.wait(kNever);
    EXPECT_EQ(send(socket->get(), &request, 1, 0), 1);
    return *std::move(socket);
  }

  char first_request_taken() {
    while (accepted_.empty()) server_.wait(kNever);
    char request = 0;
    EXPECT_EQ(recv(accepted_.front().get(), &request, 1, 0), 1);
    return request;
  }

 private:
  ReservedPort port_ = must(reserve_port());
  Address address_{std::string(kLoopback), port_.port};
  EventLoop server_;
  EventLoop client_;
  std::vector<Descriptor> accepted_;
};

TEST_F(AcceptTest, SkipsThoseThatGaveUpInTheQueueButNotThoseThatStillWait) {
  connect_and_send('a');
  connect_and_send('b');
  const Descriptor patient = connect_and_send('c');
  std::this_thread::sleep_for(400ms);
  EXPECT_EQ(first_request_taken(), 'c');
}

using SystemTest = FolderTest;

TEST_F(SystemTest, ASignalDoesNotFailAnOpenThatIsWaiting) {
  const std::filesystem::path pipe = folder_ / "pipe";
  ASSERT_EQ(mkfifo(pipe.c_str(), kPrivateFile), 0);
  EventLoop loop;
  loop.on_signal(SIGUSR1, [] {});
  Result<Descriptor> opened;
  std::thread reader([&] { opened = open_file(pipe, O_RDONLY); });
  for (int i = 0; i < 20; ++i, std::this_thread::sleep_for(1ms))
    pthread_kill(reader.native_handle(), SIGUSR1);
  const Descriptor writer = must(open_file(pipe, O_RDWR));
  reader.join();
  EXPECT_EQ(error_of(opened), "no error");
}

[[noreturn]] void log_to_nobody() {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || close(ends[0]) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  log_line("test", "is anybody there?");
  flush_log();
  _exit(0);
}

[[noreturn]] void log_to_a_stuck_reader() {
  std::array<int, 2> ends{};
  if (pipe(ends.data()) != 0 || dup2(ends[1], STDERR_FILENO) < 0) _exit(1);
  alarm(60);
  for (int line = 0; line < 100'000; ++line) log_line("test", "one more line");
  flush_log();
  _exit(dropped_log_lines() > 50'000 ? 0 : 1);
}

TEST(LogDeathTest, LinesThatAStuckReaderHasNoRoomForAreDroppedAndCounted) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_to_a_stuck_reader(), testing::ExitedWithCode(0), "");
}

TEST(LogDeathTest, AProcessOutlivesTheReaderOfItsLog) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT(log_to_nobody(), testing::ExitedWithCode(0), "");
}

}  // namespace
}  // namespace heliostat
