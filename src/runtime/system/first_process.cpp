#include "runtime/system/first_process.h"

#include <sys/wait.h>
#include <unistd.h>

#include <csignal>

#include "runtime/system/files.h"

namespace heliostat {
namespace {

[[noreturn]] void attend_to_child(pid_t child, const sigset_t& signals) {
  constexpr int kEndedBySignal = 128;  // Plus its number, as a shell reports it.
  for (;;) {
    siginfo_t signal{};
    if (sigwaitinfo(&signals, &signal) < 0) continue;
    // A terminal's keys reach the child by themselves.
    const bool typed = signal.si_code == SI_KERNEL && signal.si_signo != SIGHUP;
    if (signal.si_signo != SIGCHLD && !typed) kill(child, signal.si_signo);
    int status = 0;
    for (pid_t ended = 0; (ended = waitpid(-1, &status, WNOHANG)) > 0;) {
      if (ended == child) _exit(WIFEXITED(status) ? WEXITSTATUS(status) : kEndedBySignal + WTERMSIG(status));
    }
  }
}

}  // namespace

Result<> leave_first_process() {
  if (getpid() != 1) return {};
  sigset_t all;
  sigset_t before;
  sigfillset(&all);
  std::ignore = std::signal(SIGCHLD, SIG_DFL);  // If it were ignored, the child's status would be lost.
  sigprocmask(SIG_SETMASK, &all, &before);
  const pid_t child = fork();
  if (child > 0) attend_to_child(child, all);
  sigprocmask(SIG_SETMASK, &before, nullptr);
  return child == 0 ? Result<>() : system_failure("start", "a second process");
}

}  // namespace heliostat
