// Replicas, their disks and the network between them, in virtual time, under a Referee.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "base/random.h"
#include "consensus/referee.h"

namespace heliostat {

class Cluster {
 public:
  struct Process {
    Raft raft;
    Incarnation incarnation;
    History history;
    Time wake_at = kNever;
    Time paused_until;
    std::array<std::deque<DiskOp>, 2> lanes;
  };
  struct Machine {
    DiskImage disk;
    std::string memo;
    Duration sync = 500us;
    std::unique_ptr<Process> process;  // Null while it is down.
  };
  // The delays after which copies of a message arrive: none if it is lost.
  using Network = std::function<std::vector<Duration>(int from, int to, const RaftMessage&)>;

  // Starts the first `settings.replicas` machines, with empty disks.
  explicit Cluster(ConsensusSettings settings, std::uint64_t seed = 1);

  void start(int id);
  // Cuts the power, tearing any write in flight. Peers get no hint.
  void crash(int id);
  // Ends only the process, so its memo stays, and peers see the connections break.
  void kill(int id);
  // Both go through a power cut.
  void restart(int id);
  void restart_with(int id, DiskImage disk);
  void pause(int id, Duration span) { machine(id).process->paused_until = now_ + span; }
  void cut_one_way(int from, int to) { cut_[from].add(ReplicaId(to)); }
  // Cuts these off from all others, both ways.
  void isolate(const std::vector<int>& side);
  void heal() { cut_ = {}; }

  // Calls `action` on a replica as one turn of its owner.
  void with(int id, const std::function<void(Raft&)>& action);
  void propose(int id, std::string payload);
  void run_for(Duration span);
  // Returns whether it came true in time.
  bool run_until(const std::function<bool()>& condition, Duration limit = 5s);
  // Runs until there is a leader whose members, if they are up, are all trusted and have applied everything.
  bool settle(Duration limit = 5s);
  // Proposes at the leader and returns whether it is applied there in time.
  bool commit(const std::string& payload, Duration limit = 1s);

  // The replica that leads in the highest term, or -1.
  [[nodiscard]] int leader();
  [[nodiscard]] bool up(int id) { return machine(id).process != nullptr; }
  Machine& machine(int id) { return machines_.at(id); }
  Raft& raft(int id) { return machine(id).process->raft; }
  History& history(int id) { return machine(id).process->history; }
  [[nodiscard]] Time now() const { return now_; }

  Referee referee;
  std::size_t started_by_file = 0;
  ClusterId id_of_cluster;
  Duration hop = 100us;
  Network network;  // If empty, every message takes one hop.
  std::size_t messages_sent = 0;
  std::vector<std::string> notes;

 private:
  using Input = std::function<void(Process&)>;
  struct Event {
    int id;
    Incarnation only_for;  // 0 reaches any incarnation.
    Input input;
  };

  void step();
  void turn(int id);
  void send(int from, const RaftEnvelope& envelope);
  void start_write(int id, std::size_t lane);
  bool settled();

  ConsensusSettings settings_;
  Random random_;
  Time now_;
  bool founded_ = false;
  std::array<Machine, kMaxReplicas> machines_;
  std::array<ReplicaSet, kMaxReplicas> cut_;
  std::multimap<Time, Event> events_;
};

}  // namespace heliostat
