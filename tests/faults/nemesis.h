#pragma once

#include <functional>
#include <map>

#include "faults/checks/log_check.h"
#include "faults/cluster.h"

namespace heliostat::faults {

enum class Harm : std::uint8_t {
  kKill,
  kLoseDisk,
  kPause,
  kIsolate,
  kOneWay,
  kSplit,
  kBadLinks,
  kClockJump,
  kDiskError,
  kSlowDisk,
  kMajority,
  kPowerCut,
  kLateCommands,
  kUnseenRestart,
  kStop
};
constexpr auto enum_names(Harm) {
  return std::to_array<std::string_view>(
      {"kill", "lose disk", "pause", "isolate", "one-way cut", "split", "bad links", "clock jump",
       "disk error", "slow disk", "kill a majority", "power cut", "late commands", "unseen restart", "stop"});
}

// The text of every disk error that the nemesis causes starts with this.
inline constexpr std::string_view kInjectedError = "injected";

// Draws the faults of one seed, and undoes each after a while. Half strike at a random time, and half wait
// for a named point. A seed uses only some of the harms and roles, so that no one of them always hides the
// others.
//
// It keeps within what the promises assume: at most a minority of the replicas has lost data at a time.
class Nemesis : public Witness {
 public:
  Nemesis(Cluster& cluster, const LogCheck& log, Random& random, Coverage& coverage, Time heal_at);

  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

  // Before the cluster boots. Now and then restarts the voters of an earlier membership together, and sends
  // as many of them back to it as may lose their data.
  void hunt_earlier_memberships();

  // Soon cuts a few links between a switch and a host, one way or both, until the healing.
  void cut_single_links();

  // Soon makes the leader's links slow, lossy, cut or flapping, or moves every replica away from the fabric,
  // until the healing.
  void spoil_leaders_links();

  // Keeps taking a voter away for long enough that a spare replaces it, and hunts earlier memberships.
  void silence_voters();

  // Until the healing, keeps stalling a node of each role for a short while, as a machine that loses its
  // processor does. Also keeps holding all that passes between some hosts and the switches, as their gateways
  // would if all of them stalled at once.
  void keep_stalling();

  // Before the cluster boots. In place of all other faults, keeps stalling any set of nodes, and of the
  // hosts' gateways, for up to six tenths of a lease.
  void only_stall();

  void spare_disks() { spares_disks_ = true; }

  // Does what is due, and returns when more is. By `heal_at` everything has been undone.
  Time act();
  [[nodiscard]] const std::vector<Note>& diary() const { return diary_; }

 private:
  struct Tripwire {
    Point point;
    Harm harm;
  };

  // The disks of a membership's voters, as they were while it lasted.
  using Era = std::map<NodeId, DiskImage>;

  void draw_fault();
  void hunt();
  void silence_a_voter();
  void flap(const NodeSet& one, const NodeSet& other, Duration half_period, bool hold);
  // `begin` is given the time at which its stall ends.
  void stall_in_turns(const std::function<void(Time)>& begin, Duration longest);
  void stall_many();
  void send_back(const Era& era);
  // Counts these as without their data, unless that would make more than a minority.
  bool may_lose_data(const NodeSet& victims);
  void watch(Time now, NodeId from, NodeId to, const Message& message);
  void trip(Time now, const Tripwire& wire, NodeId from, NodeId to);
  void strike(Harm harm, NodeId victim);
  void kill(NodeId victim, Time until);
  void lose_disk(NodeId victim, Time until);
  void split(NodeId victim, Time until, bool hold);
  void cut(const NodeSet& from, const NodeSet& to, Time until, bool hold);
  void spoil_links(NodeId victim, Time until);
  void kill_many(Harm harm, Time until);
  void delay_commands(NodeId leader, Time until);
  void restart_unseen(NodeId victim, Time until);

  NodeId draw_victim();
  NodeId draw_replica(NodeId preferred);
  Time draw_end();
  // Every node and feeder that the test accepts.
  NodeSet all_where(const std::function<bool(NodeId)>& test) const;
  [[nodiscard]] NodeSet all_of(Role role) const {
    return all_where([role](NodeId id) { return id.role == role; });
  }
  void at(Time time, std::function<void()> action) {
    agenda_.emplace(std::min(time, heal_at_), std::move(action));
  }
  [[nodiscard]] Time now() const { return cluster_.simulator().now(); }

  Cluster& cluster_;
  const LogCheck& log_;
  Random& random_;
  Coverage& coverage_;
  Time heal_at_;
  std::vector<Harm> harms_;
  std::vector<Role> roles_;
  Duration longest_gap_;
  std::multimap<Time, std::function<void()>> agenda_;
  std::vector<Tripwire> tripwires_;
  std::map<NodeId, std::vector<DiskImage>> old_disks_;
  // Replicas that have lost data, each with the first entry that was not committed at the time.
  std::map<NodeId, LogIndex> amnesiacs_;
  std::map<std::uint16_t, Era> eras_;  // By the bits of their voters.
  std::vector<Note> diary_;
  bool spares_disks_ = false;
};

}  // namespace heliostat::faults
