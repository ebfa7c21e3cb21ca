// Starting other processes, and adjusting this one.
#pragma once

#include <sys/types.h>

#include <csignal>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "runtime/system/files.h"

namespace heliostat {

// These cut a node off from all but clients, and join it again, as a partition would.
inline int isolate_signal() { return SIGRTMIN + 1; }
inline int heal_signal() { return SIGRTMIN + 2; }
// Keeps them for EventLoop::on_signal(). Call it before any thread starts.
void block_real_time_signals();
// Likewise for SIGHUP, which would otherwise end the process.
void block_reload_signal();

// A process that cannot outlive this object, nor the thread that started it, even if it is paused and this
// process is killed.
class ChildProcess {
 public:
  // `command` starts with the program's path. Its output goes to `log`. It starts with real-time signals
  // blocked, so that they wait for its handlers, and in a session of its own, out of reach of Ctrl-C.
  // Under `nice` it gets only a process group.
  static Result<ChildProcess> start(const std::vector<std::string>& command, int log);

  // A child that this process had before become_program(). Empty if it has no such child.
  static std::optional<ChildProcess> adopt(pid_t pid);

  ChildProcess() = default;
  ChildProcess(ChildProcess&& other) noexcept : pid_(std::exchange(other.pid_, 0)) {}
  ChildProcess& operator=(ChildProcess&& other) noexcept {
    std::swap(pid_, other.pid_);
    return *this;
  }
  // Kills it and waits.
  ~ChildProcess();

  // 0 once it is known to have ended.
  [[nodiscard]] pid_t pid() const { return pid_; }
  void signal(int number) const;
  // The wait status, once, if it has ended.
  std::optional<int> reap();

 private:
  pid_t pid_ = 0;
};

// Such as "exited with status 1".
std::string describe_wait_status(int status);

// The path by which this program was started. Links stay in it, so after an upgrade it leads to the new file.
std::filesystem::path own_program();
// The words that it was started with, after the program's name.
Result<std::vector<std::string>> own_arguments();
// Those above the standard streams.
std::vector<int> open_descriptors();
// Runs the file at own_program() in place of this one, and returns only if it cannot. The process keeps its
// children and the descriptors `kept`. Call it from the thread that started the children.
Result<> become_program(const std::vector<std::string>& arguments, std::span<const int> kept);
// The cores that this process may run on.
std::vector<int> allowed_cores();
// Keeps the calling thread to these cores. An empty list changes nothing.
void keep_to_cores(std::span<const int> cores);
// To the most that the system allows.
void raise_descriptor_limit();
// The limit on open files divided by `parts`, but `most` at most. Each kind of client gets such a share, so
// that the log and the peers always find a descriptor.
std::size_t share_of_descriptors(std::size_t parts, std::size_t most = SIZE_MAX);

// How soon the calling thread, and those that it starts, should run when cores are short. Needs no privilege.
enum class Urgency {
  kControl,  // A retarget waits on it.
  kBulk,
};
void set_urgency(Urgency urgency);

}  // namespace heliostat
