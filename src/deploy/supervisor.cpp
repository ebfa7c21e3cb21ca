#include "deploy/supervisor.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <future>
#include <thread>

#include "deploy/foreign_data.h"
#include "deploy/log_limit.h"
#include "deploy/node_pool.h"
#include "deploy/spare_watch.h"
#include "drivers/gnmi/devices_file.h"
#include "runtime/installed_program.h"
#include "runtime/system/clock.h"
#include "runtime/system/event_loop.h"
#include "runtime/system/log.h"
#include "runtime/system/process.h"
#include "runtime/system/sockets.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

// A POSIX lock names its holder and dies with it, so there is never a stale pid.
fs::path lock_file(const fs::path& state_folder) { return state_folder / "supervisor.lock"; }
constexpr struct flock kWholeFile{.l_type = F_WRLCK, .l_whence = SEEK_SET};

Result<Descriptor> take_lock(const fs::path& state_folder) {
  HELIO_TRY(make_private_folder(state_folder));
  Descriptor file = HELIO_TRY(open_file(lock_file(state_folder), O_RDWR | O_CREAT));
  if (fcntl(file.get(), F_SETLK, &kWholeFile) != 0)
    return failed("{}: another supervisor is using this folder", state_folder.string());
  return file;
}

// No command could then find the supervisor, and another cluster may take the folder's name.
bool is_removed(const Descriptor& lock) {
  struct stat status{};
  return fstat(lock.get(), &status) == 0 && status.st_nlink == 0;
}

fs::path call_mark_in(const fs::path& state_folder, NodeId spare) {
  return state_folder / fmt::format("called-spare-{}", spare.index);
}

void say(std::string_view text) { log_line("supervisor", text); }

class Supervisor {
 public:
  Supervisor(Cluster cluster, const SupervisorOptions& options, const Descriptor& lock)
      : cluster_(std::move(cluster)),
        options_(options),
        lock_(lock),
        pool_(cluster_, options.state_folder, STDERR_FILENO) {}

  void run() {
    for (const int signal : {SIGINT, SIGTERM}) loop_.on_signal(signal, [this] { stopping_ = true; });
    loop_.on_signal(SIGCHLD, [this] { bury(); });
    loop_.on_signal(SIGHUP, [this] { reload(); });
    take_over();
    while (!stopping_ && !is_removed(lock_)) {
      const Time next_start = start_due();
      if (std::exchange(started_one_, false) || slots_.empty()) follow_installed_release();
      loop_.wait(std::min(next_start, clock_now() + kLookAgain));
      if (const Result<> limited = options_.log ? limit_log(*options_.log) : Result<>(); !limited)
        say(limited.error().message);
    }
    say(stopping_ ? "stopping" : "stopping, as its folder has been removed");
    end_looks_.request_stop();
    retire_nodes();
  }

 private:
  // A node that keeps dying young waits twice as long each time.
  static constexpr Duration kFirstPause = 50ms;
  static constexpr Duration kLongestPause = 5s;
  static constexpr Duration kLookAgain = 250ms;
  static constexpr Duration kTimeToHandOver = 500ms;

  struct Slot {
    Time start_at;  // kNever while it runs, or is left dead.
    Time started_at;
    Duration pause{};
  };

  // Nodes run already if this process was a supervisor of another release until now.
  void take_over() {
    const std::vector<NodeId> adopted = pool_.adopt();
    for (const NodeId id : adopted) slots_[id] = {.start_at = kNever, .started_at = clock_now()};
    follow_cluster_file();
    if (!adopted.empty() && !options_.revive) {
      for (Slot& slot : slots_ | std::views::values) slot.start_at = kNever;
    }
    bury();
  }

  // Waiting for a node's start keeps this to one machine at a time, so a release that cannot supervise stops
  // a rolling restart, and not the whole cluster.
  void follow_installed_release() {
    constexpr Duration kBetweenQuestions = 5s;
    if (!program_was_replaced() || (slots_.empty() && clock_now() < release_asked_at_ + kBetweenQuestions))
      return;
    release_asked_at_ = clock_now();
    const Result<Release> installed = installed_release();
    if (!installed || installed->name == release_name() || !load_cluster(cluster_.folder)) return;
    // The other release knows the nodes only by this file.
    if (!pool_.publish(options_.state_folder)) return;
    say(fmt::format("going on as Heliostat {}", installed->name));
    flush_log();
    std::vector<int> kept = options_.kept_descriptors;
    kept.push_back(lock_.get());
    for (const ReservedPort& port : ports_) kept.push_back(port.holder.get());
    if (const Result<> became = become_program(options_.arguments, kept); !became)
      say(became.error().message);
  }

  void follow_cluster_file() {
    watches_.clear();
    std::vector<NodeId> nodes = cluster_.working_nodes(options_.host);
    for (const Member& member : cluster_.members) {
      if (!member.spare || !cluster_.places(member.id, options_.host)) continue;
      // One that was marked while it ran may be a voter, so it is for the leader to say when it can stop.
      if (pool_.running(member.id) && !called_.contains(member.id)) note_call(member.id);
      if (called_.contains(member.id)) nodes.push_back(member.id);
      watch_spare(member.id);
    }
    std::ranges::sort(nodes);
    std::erase_if(called_,
                  [&](NodeId id) { return cluster_.find(id) == nullptr || !cluster_.find(id)->spare; });
    want(nodes);
  }

  [[nodiscard]] fs::path call_mark(NodeId spare) const { return call_mark_in(options_.state_folder, spare); }

  void note_call(NodeId id) {
    if (const Result<> marked = save_whole_file(call_mark(id), "", kPublicFile); !marked)
      say(marked.error().message);
    called_.insert(id);
  }

  void call_spare(NodeId id) {
    if (cluster_.find(id) == nullptr || slots_.contains(id)) return;
    say(fmt::format("starting the spare {}, which the replicas need", id.name()));
    note_call(id);
    slots_[id] = {};
  }

  // `cluster restart` passes over a spare that is no member, so one that ran on would keep old settings.
  void dismiss_spare(NodeId id) {
    unlink(call_mark(id).c_str());
    if (called_.erase(id) == 0) return;
    say(fmt::format("stopping the spare {}, which the replicas no longer need here", id.name()));
    pool_.stop(id);
    slots_.erase(id);
    changed_ = true;
  }

  void watch_spare(NodeId id) {
    std::error_code ignored;
    watches_.emplace_back(cluster_.folder, pool_.data_folder(id), id, options_.host,
                          called_.contains(id) || exists(call_mark(id), ignored), [this, id](bool needed) {
                            loop_.post([this, id, needed] { needed ? call_spare(id) : dismiss_spare(id); });
                          });
  }

  void want(const std::vector<NodeId>& nodes) {
    std::erase_if(slots_, [&](const auto& slot) {
      if (std::ranges::binary_search(nodes, slot.first)) return false;
      pool_.stop(slot.first);
      return true;
    });
    for (const NodeId id : nodes) {
      if (!pool_.running(id)) slots_[id] = {};
    }
    changed_ = true;
  }

  // Before everything is killed, a leader hands over if the rest of the cluster goes on, and switch agents
  // leave their devices in good order.
  void retire_nodes() {
    const bool with_devices = has_devices(cluster_.folder);
    auto retiring = slots_ | std::views::keys | std::views::filter([&](NodeId id) {
                      return id.role == Role::kController ? options_.host.has_value()
                                                          : id.role == Role::kSwitch && with_devices;
                    });
    for (const NodeId id : retiring) pool_.signal(id, SIGTERM);
    const Time deadline = clock_now() + kTimeToHandOver;
    while (clock_now() < deadline &&
           std::ranges::any_of(retiring, [&](NodeId id) { return pool_.running(id); }))
      loop_.wait(deadline);
  }

  void reload() {
    Result<Cluster> reloaded = load_cluster(cluster_.folder);
    if (!reloaded) return say(reloaded.error().message);
    // Nobody who has the new file could reach such a node to ask for a restart.
    for (const NodeId id : slots_ | std::views::keys) {
      const Member* member = reloaded->find(id);
      if (member != nullptr && member->address != cluster_.find(id)->address) pool_.stop(id);
    }
    if (!options_.host) reserve_ports_of_new_members(*reloaded);
    cluster_ = *std::move(reloaded);
    follow_cluster_file();
  }

  // As `up` does for the first ones, so that no outgoing connection is given the port of a node that
  // restarts.
  void reserve_ports_of_new_members(const Roster& roster) {
    for (const Member& member : roster.members) {
      if (cluster_.find(member.id) != nullptr) continue;
      for (const std::uint16_t port : {member.address.port, member.http_port}) {
        if (auto reserved = reserve_port({member.address.host, port})) ports_.push_back(*std::move(reserved));
      }
    }
  }

  void bury() {
    for (const NodePool::Exit& exit : pool_.reap()) {
      say(exit.text());
      changed_ = true;
      if (exit.wait_status == 0) {
        slots_[exit.node] = {};  // An operator asked for a restart.
      } else if (options_.revive) {
        back_off(slots_[exit.node]);
        if (exit.node.role == Role::kController && WIFEXITED(exit.wait_status)) look_at_folder(exit.node);
      }
    }
  }

  // That takes the folder's lock, so it waits until the pauses between the controller's starts are long.
  void look_at_folder(NodeId id) {
    constexpr Duration kLeastPause = 800ms;
    std::future<Result<>>& look = looks_[id];
    if (slots_[id].pause < kLeastPause || (look.valid() && look.wait_for(0s) != std::future_status::ready))
      return;
    look = std::async(std::launch::async, set_foreign_data_aside_unless_voter, cluster_.folder, id,
                      pool_.data_folder(id), end_looks_.get_token());
  }

  static void back_off(Slot& slot) {
    const Time now = clock_now();
    slot.pause = now - slot.started_at > kLongestPause
                     ? kFirstPause
                     : std::clamp(2 * slot.pause, kFirstPause, kLongestPause);
    slot.start_at = now + slot.pause;
  }

  // A node reads the files as they are when it starts. If they have given it to another machine since the
  // last reload, it would run on both.
  void give_up_moved(Time now) {
    const auto is_due = [&](const auto& slot) { return slot.second.start_at <= now; };
    if (!options_.host || std::ranges::none_of(slots_, is_due)) return;
    const Result<Roster> present = load_roster(cluster_.folder);
    std::erase_if(slots_, [&](const auto& slot) {
      const NodeId id = slot.first;
      if (!is_due(slot) || !present || present->places(id, options_.host)) return false;
      say(fmt::format("not starting {}, which the cluster file no longer gives to this machine", id.name()));
      called_.erase(id);
      return true;
    });
  }

  Time start_due() {
    Time next = kNever;
    const Time now = clock_now();
    give_up_moved(now);
    for (auto& [id, slot] : slots_) {
      if (slot.start_at <= now) start(id, slot);
      next = std::min(next, slot.start_at);
    }
    if (std::exchange(changed_, false)) {
      if (const Result<> published = pool_.publish(options_.state_folder); !published)
        say(published.error().message);
    }
    return next;
  }

  void start(NodeId id, Slot& slot) {
    slot.started_at = clock_now();
    slot.start_at = kNever;
    changed_ = started_one_ = true;
    if (const Result<> started = pool_.start(id); !started) {
      say(started.error().message);
      back_off(slot);
    }
  }

  Cluster cluster_;  // As it was last read.
  const SupervisorOptions& options_;
  const Descriptor& lock_;
  EventLoop loop_;
  NodePool pool_;
  std::map<NodeId, Slot> slots_;
  std::vector<ReservedPort> ports_;
  bool changed_ = false;      // Since nodes.json was written.
  bool started_one_ = false;  // In this turn.
  Time release_asked_at_;
  bool stopping_ = false;
  std::stop_source end_looks_;
  std::map<NodeId, std::future<Result<>>> looks_;
  std::set<NodeId> called_;          // The spares that it runs.
  std::vector<SpareWatch> watches_;  // Of all its spares. Last, as they post to the loop.
};

}  // namespace

Result<> supervise(const Cluster& cluster, const SupervisorOptions& options) {
  block_reload_signal();  // Whoever finds the lock may send it.
  const Descriptor lock = HELIO_TRY(take_lock(options.state_folder));
  Supervisor(cluster, options, lock).run();
  if (!is_removed(lock)) unlink((options.state_folder / "nodes.json").c_str());
  return {};
}

ReplicaSet called_spares(const fs::path& state_folder) {
  ReplicaSet called;
  for (const ReplicaId id : ReplicaSet::first(kMaxReplicas).ids()) {
    if (std::error_code ignored; exists(call_mark_in(state_folder, node_of(id)), ignored)) called.add(id);
  }
  return called;
}

std::optional<pid_t> find_supervisor(const fs::path& state_folder) {
  const Result<Descriptor> file = open_file(lock_file(state_folder), O_RDONLY);
  struct flock holder = kWholeFile;
  if (!file || fcntl(file->get(), F_GETLK, &holder) != 0 || holder.l_type == F_UNLCK) return std::nullopt;
  return holder.l_pid;
}

Result<> reload_supervisor(const fs::path& state_folder) {
  const Time deadline = clock_now() + 30s;
  std::optional<pid_t> pid = find_supervisor(state_folder);
  for (; !pid; pid = find_supervisor(state_folder)) {
    if (clock_now() > deadline) return failed("no supervisor runs from {}", state_folder.string());
    std::this_thread::sleep_for(10ms);
  }
  if (*pid <= 0)
    return failed("the supervisor runs in another container, or on another machine; reload it there");
  return kill(*pid, SIGHUP) == 0 ? Result<>() : system_failure("reload process", std::to_string(*pid));
}

Result<> stop_supervisor(const fs::path& state_folder) {
  const std::optional<pid_t> pid = find_supervisor(state_folder);
  if (!pid) return {};
  if (*pid <= 0)
    return failed("the supervisor runs in another container, or on another machine; stop it there");
  if (kill(*pid, SIGTERM) != 0) return system_failure("stop process", std::to_string(*pid));
  kill(*pid, SIGCONT);
  const Time deadline = clock_now() + 60s;
  while (find_supervisor(state_folder) == pid) {
    if (clock_now() > deadline) return failed("the supervisor, process {}, has not stopped", *pid);
    std::this_thread::sleep_for(10ms);
  }
  return {};
}

}  // namespace heliostat
