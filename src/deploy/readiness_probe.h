#pragma once

#include <map>
#include <set>

#include "runtime/net/transport.h"

namespace heliostat {

using Boots = std::map<NodeId, Incarnation>;

// A client that asks nodes until each is ready, in a boot other than the one named for it.
//
// The leader's word outranks the cluster file. If any controller is awaited, so is every member, and all must
// count towards a majority at the same time. A controller that is no member, or a drained node, need not
// serve, nor answer unless a boot is named for it. But such a boot of a drained switch must serve, or say
// what keeps it from that, since its undrain may come next.
class ReadinessProbe : public Node {
 public:
  // `replicas` are all that may lead. The layout outlives the probe.
  ReadinessProbe(const Site& site, const std::vector<NodeId>& replicas, const Boots& excluded);

  // From now on, a host is ready only if it reaches every switch that is not drained by each of its gateways.
  void await_all_routes() { awaits_routes_ = true; }
  // From now on, a member is ready only once it has stored a new entry. An idle disk may hang unnoticed.
  // `id` tells the answers from those to an earlier probe.
  void try_disks(RequestId id) { trial_id_ = id; }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  Time tick(Time now, Outbox& out) override;

  [[nodiscard]] bool finished() const;
  [[nodiscard]] const Boots& answered() const { return answered_; }
  [[nodiscard]] Boots ready() const;
  [[nodiscard]] const LogMark& committed() const { return committed_; }
  // Names those that are not ready, with the transport's reason if it has one. If no leader has answered, it
  // adds what the replicas wait for.
  [[nodiscard]] std::string laggards(const Transport& transport) const;

 private:
  struct Awaited {
    Incarnation excluded;
    Time ask_at;
    bool said_ready = false;
    bool starting = false;             // A switch that does not serve yet, and names no reason.
    std::vector<SpineId> unconnected;  // As in its last Record.
  };

  // Terms order the leaders of one log and generation. Among others, the switches' choice comes first.
  struct Standing {
    Token term;
    Origin origin;
    bool fenced = false;   // Too few switches accept it.
    bool refused = false;  // And one obeys another.

    [[nodiscard]] bool is_below(const Standing& other) const;
  };

  void take(NodeId leader, const ControllerStatus& status, const Standing& standing);
  [[nodiscard]] bool is_ready(NodeId id, const Awaited& node) const;

  const Site& site_;
  std::map<NodeId, Time> status_due_;  // Of each replica.
  std::map<NodeId, Awaited> awaited_;
  bool awaits_members_ = false;
  bool awaits_routes_ = false;
  std::optional<RequestId> trial_id_;
  LogPosition trial_;  // The entry that a leader has logged for that.
  LogMark committed_;
  Boots answered_;
  std::set<NodeId> hung_;                   // Replicas whose disks do not finish their writes.
  std::map<NodeId, std::string> refusals_;  // Why each replica takes no request, if it gave a reason.
  // By the leader of the best standing that has answered.
  std::optional<Standing> believed_;
  std::set<NodeId> members_;
  std::set<NodeId> out_of_step_;  // Members that it does not hear, or that are catching up.
  std::set<NodeId> drained_;
  std::optional<NodeId> ready_but_for_drains_;  // That leader, if every switch that is not drained serves.
};

}  // namespace heliostat
