#include "runtime/system/log.h"

#include <fmt/chrono.h>
#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <csignal>
#include <deque>
#include <mutex>
#include <thread>

#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostQueuedLogBytes = 256 << 10;
constexpr Duration kLongestFlush = 250ms;

std::string stamped(std::string_view source, std::string_view text) {
  const Duration now = date_now().time_since_epoch();
  return fmt::format("{:%FT%T}.{:06}Z {}: {}\n", fmt::gmtime(std::time_t{now / 1s}), whole_us(now % 1s),
                     source, text);
}

bool write_line(std::string_view rest) {
  while (!rest.empty()) {
    const ssize_t count = TEMP_FAILURE_RETRY(write(STDERR_FILENO, rest.data(), rest.size()));
    if (count <= 0) return false;
    rest.remove_prefix(static_cast<std::size_t>(count));
  }
  return true;
}

// Never destroyed, as its thread may be stuck in a write when the process ends. A process must not fork once
// it has logged.
class LogWriter {
 public:
  static LogWriter& get() {
    static auto* const writer = new LogWriter;
    return *writer;
  }

  void add(std::string_view source, std::string_view text) {
    std::string line = stamped(source, text);
    const std::scoped_lock lock(mutex_);
    if (queued_bytes_ > kMostQueuedLogBytes || !start()) {
      ++dropped;
      ++gap_;
      return;
    }
    if (gap_ > 0) line.insert(0, stamped(source, fmt::format("{} lines of the log were dropped", gap_)));
    gap_ = 0;
    queued_bytes_ += line.size();
    lines_.push_back(std::move(line));
    changed_.notify_all();
  }

  void flush() {
    std::unique_lock lock(mutex_);
    changed_.wait_for(lock, kLongestFlush, [&] { return queued_bytes_ == 0; });
  }

  std::atomic<std::uint64_t> dropped = 0;

 private:
  // The thread takes no signal. That includes SIGPIPE, with which all who share a log would follow its
  // reader.
  bool start() {
    if (started_) return true;
    sigset_t all;
    sigset_t before;
    sigfillset(&all);
    pthread_sigmask(SIG_SETMASK, &all, &before);
    try {
      std::thread([this] { write_for_ever(); }).detach();
      started_ = true;
      std::atexit(flush_log);
    } catch (const std::system_error&) {
      started_ = false;  // The next line tries again.
    }
    pthread_sigmask(SIG_SETMASK, &before, nullptr);
    return started_;
  }

  [[noreturn]] void write_for_ever() {
    std::unique_lock lock(mutex_);
    for (;;) {
      changed_.wait(lock, [&] { return !lines_.empty(); });
      const std::string line = std::move(lines_.front());
      lines_.pop_front();
      lock.unlock();
      if (!write_line(line)) ++dropped;
      lock.lock();
      queued_bytes_ -= line.size();
      changed_.notify_all();
    }
  }

  std::mutex mutex_;
  std::condition_variable changed_;
  std::deque<std::string> lines_;
  std::size_t queued_bytes_ = 0;  // With the line that is being written.
  std::uint64_t gap_ = 0;         // Lines dropped since the last that was queued.
  bool started_ = false;
};

}  // namespace

void log_line(std::string_view source, std::string_view text) { LogWriter::get().add(source, text); }
void flush_log() { LogWriter::get().flush(); }
std::uint64_t dropped_log_lines() { return LogWriter::get().dropped; }

}  // namespace heliostat
