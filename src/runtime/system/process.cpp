#include "runtime/system/process.h"

#include <fcntl.h>
#include <sys/auxv.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>
#include <sstream>

#include "runtime/system/paths.h"

namespace heliostat {
namespace {

// Between vfork() and exec, so it only makes system calls. All signals are blocked on entry.
[[noreturn]] void become(char* const* argv, int input, int log, pid_t parent, const sigset_t& blocked) {
  constexpr int kCannotRun = 127;
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) != 0 || getppid() != parent) _exit(kCannotRun);
  // Linux shares a core between sessions before it does between processes. In one session, all the nodes
  // together would weigh as much as one busy program. Under `nice`, that is what the user wants.
  getpriority(PRIO_PROCESS, 0) > 0 ? setpgid(0, 0) : setsid();
  // A background process group that writes to a terminal may be stopped by SIGTTOU.
  std::signal(SIGTTOU, SIG_IGN);
  for (const int handled : {SIGINT, SIGTERM, SIGHUP, SIGCHLD}) std::signal(handled, SIG_DFL);
  dup2(input, STDIN_FILENO);
  dup2(log, STDOUT_FILENO);
  dup2(log, STDERR_FILENO);
  closefrom(STDERR_FILENO + 1);
  sigprocmask(SIG_SETMASK, &blocked, nullptr);
  execv(argv[0], argv);
  _exit(kCannotRun);
}

// glibc 2.36 declares neither sched_setattr() nor its argument.
struct SchedulingAttributes {
  std::uint32_t size = sizeof(SchedulingAttributes);
  std::uint32_t policy = SCHED_OTHER;
  std::uint64_t flags = 0;
  std::int32_t nice = 0;
  std::uint32_t priority = 0;
  std::uint64_t slice_ns = 0;
  std::uint64_t deadline_ns = 0;
  std::uint64_t period_ns = 0;
};

std::vector<char*> argv_of(const std::vector<std::string>& command) {
  std::vector<char*> argv;
  argv.reserve(command.size() + 1);
  for (const std::string& word : command) argv.push_back(const_cast<char*>(word.c_str()));
  argv.push_back(nullptr);
  return argv;
}

sigset_t real_time_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (int number = SIGRTMIN; number <= SIGRTMAX; ++number) sigaddset(&signals, number);
  return signals;
}

// A program that was started through the loader, or by a descriptor, has no such path of its own.
std::filesystem::path find_own_program() {
  namespace fs = std::filesystem;
  // NOLINTNEXTLINE(performance-no-int-to-ptr): the kernel gives the address of a string.
  const fs::path named = absolute_with_links(reinterpret_cast<const char*>(getauxval(AT_EXECFN)));
  std::error_code ignored;
  const bool lasts = !named.native().starts_with("/proc/") && !named.native().starts_with("/dev/fd/");
  return lasts && fs::equivalent(named, "/proc/self/exe", ignored)
             ? named
             : fs::read_symlink("/proc/self/exe", ignored);
}

const std::filesystem::path kOwnProgram = find_own_program();  // Before the working directory can change.

}  // namespace

void block_real_time_signals() {
  const sigset_t signals = real_time_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

void block_reload_signal() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGHUP);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

// fork() would make this process's other threads fault on every page that they write, in mid-run.
Result<ChildProcess> ChildProcess::start(const std::vector<std::string>& command, int log) {
  const std::vector<char*> argv = argv_of(command);
  const Descriptor input = HELIO_TRY(open_file("/dev/null", O_RDONLY));
  sigset_t all;
  const sigset_t real_time = real_time_signals();
  sigset_t before;
  sigfillset(&all);
  const pid_t parent = getpid();
  const int input_number = input.get();
  char* const* words = argv.data();

  pthread_sigmask(SIG_SETMASK, &all, &before);
  const pid_t pid = vfork();  // NOLINT(bugprone-unsafe-functions): posix_spawn() cannot set the death signal.
  if (pid == 0) become(words, input_number, log, parent, real_time);
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  if (pid < 0) return system_failure("start", command.front());
  ChildProcess child;
  child.pid_ = pid;
  return child;
}

std::optional<ChildProcess> ChildProcess::adopt(pid_t pid) {
  siginfo_t state{};
  if (pid <= 0 || waitid(P_PID, static_cast<id_t>(pid), &state, WEXITED | WNOHANG | WNOWAIT) != 0)
    return std::nullopt;
  ChildProcess child;
  child.pid_ = pid;
  return child;
}

ChildProcess::~ChildProcess() {
  signal(SIGKILL);
  if (pid_ != 0) TEMP_FAILURE_RETRY(waitpid(pid_, nullptr, 0));
}

void ChildProcess::signal(int number) const {
  if (pid_ != 0) kill(pid_, number);
}

std::optional<int> ChildProcess::reap() {
  int status = 0;
  if (pid_ == 0 || waitpid(pid_, &status, WNOHANG) != pid_) return std::nullopt;
  pid_ = 0;
  return status;
}

std::string describe_wait_status(int status) {
  if (WIFEXITED(status)) return fmt::format("exited with status {}", WEXITSTATUS(status));
  return fmt::format("was ended by signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)));
}

std::filesystem::path own_program() { return kOwnProgram; }

Result<std::vector<std::string>> own_arguments() {
  std::istringstream line(HELIO_TRY(read_whole_file("/proc/self/cmdline")));
  std::vector<std::string> words;
  line.ignore(std::numeric_limits<std::streamsize>::max(), '\0');
  for (std::string word; std::getline(line, word, '\0');) words.push_back(word);
  return words;
}

std::vector<int> open_descriptors() {
  std::vector<int> numbers;
  std::error_code ignored;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", ignored))
    numbers.push_back(std::stoi(entry.path().filename()));
  // The listing had one of its own.
  std::erase_if(numbers, [](int number) { return number <= STDERR_FILENO || fcntl(number, F_GETFD) < 0; });
  return numbers;
}

Result<> become_program(const std::vector<std::string>& arguments, std::span<const int> kept) {
  std::vector<std::string> command{own_program()};
  std::ranges::copy(arguments, std::back_inserter(command));
  // Asio's sockets would stay open, and a listener among them would keep its port from the new program.
  for (const int descriptor : open_descriptors())
    fcntl(descriptor, F_SETFD, std::ranges::count(kept, descriptor) > 0 ? 0 : FD_CLOEXEC);
  sigset_t before;
  pthread_sigmask(SIG_BLOCK, nullptr, &before);
  block_reload_signal();
  execv(command.front().c_str(), argv_of(command).data());
  Result<> failure = system_failure("start", command.front());
  pthread_sigmask(SIG_SETMASK, &before, nullptr);
  return failure;
}

std::vector<int> allowed_cores() {
  cpu_set_t set{};
  sched_getaffinity(0, sizeof set, &set);
  std::vector<int> cores;
  for (int core = 0; core < CPU_SETSIZE; ++core) {
    if (CPU_ISSET(core, &set)) cores.push_back(core);
  }
  return cores;
}

void keep_to_cores(std::span<const int> cores) {
  cpu_set_t set{};
  for (const int core : cores) CPU_SET(core, &set);
  sched_setaffinity(0, sizeof set, &set);  // An empty set is refused, and changes nothing.
}

void raise_descriptor_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) != 0) return;
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

std::size_t share_of_descriptors(std::size_t parts, std::size_t most) {
  rlimit limit{};
  return getrlimit(RLIMIT_NOFILE, &limit) == 0 ? std::clamp<std::size_t>(limit.rlim_cur / parts, 1, most)
                                               : most;
}

// Since Linux 6.12, a thread that asks for a shorter time slice preempts those with longer ones when it
// wakes. Its share of the processor stays the same, so bulk work is not starved. Older kernels ignore the
// request.
void set_urgency(Urgency urgency) {
  SchedulingAttributes attributes;
  attributes.nice = getpriority(PRIO_PROCESS, 0);
  attributes.policy = urgency == Urgency::kControl ? SCHED_OTHER : SCHED_BATCH;
  attributes.slice_ns = urgency == Urgency::kControl ? 300'000 : 0;
  syscall(SYS_sched_setattr, 0, &attributes, 0);
}

}  // namespace heliostat
