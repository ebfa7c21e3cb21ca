// A whole cluster in virtual time, and an operator's means of commanding it.
#pragma once

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "control/operator/forced_resume.h"
#include "control/operator/operator_call.h"
#include "control/operator/survey.h"
#include "emulation/roles/make_node.h"
#include "experiment/sim/simulator.h"
#include "fabric/absent_tors.h"
#include "support/driver.h"

namespace heliostat::operating {

inline constexpr Duration kPatience = 3s;

inline Circuit circuit(int spine, int src, int dst) { return {SpineId(spine), TorId(src), TorId(dst)}; }
inline NodeId replica(int id) { return node_of(ReplicaId(id)); }
inline NodeId spine(int id) { return node_of(SpineId(id)); }

inline ApplySchedule connect(Circuit only, bool staged = false) {
  return {{staged, {{.stage = {{{only.spine, only.src, only.dst}}}}}}};
}

inline Fabric fabric_with(std::size_t replicas, std::size_t demand_aware_spines = 2) {
  Fabric fabric = tiny_fabric();
  fabric.consensus.replicas = replicas;
  fabric.demand_aware.spines = demand_aware_spines;
  return fabric;
}

// Nothing passes between `side` and the other controllers, or the switches too. Clients reach everyone.
class Partition : public Conditions {
 public:
  using Conditions::Conditions;

  Delays carry(Time /*now*/, NodeId from, NodeId to, const Message* /*message*/) override {
    if (cut.contains({from, to})) return {};
    ConnectionState& state = connections_[std::minmax(from, to)];
    const std::uint32_t copies = resending.contains({from, to}) ? 1 : 0;
    state = {state.packets + 1 + copies, state.resent + copies};
    const bool with_client = from.role == Role::kClient || to.role == Role::kClient;
    if ((lossy.contains(from) || lossy.contains(to)) && !with_client && losses_.chance(0.2)) return {};
    if (const auto link = slow.find({from, to}); link != slow.end()) return {link->second};
    const auto beyond = [&](NodeId id) {
      return !side.contains(id) &&
             (id.role == Role::kController || (from_switches && id.role == Role::kSwitch));
    };
    return (side.contains(from) && beyond(to)) || (side.contains(to) && beyond(from)) ? Delays()
                                                                                      : Delays{0ns};
  }

  [[nodiscard]] std::optional<ConnectionState> connection(NodeId from, NodeId to) const override {
    const auto found = connections_.find(std::minmax(from, to));
    return found != connections_.end() ? std::optional(found->second) : std::nullopt;
  }

  Duration sync_time(Time now, NodeId node) override {
    return hung_disks.contains(node) ? 1h : Conditions::sync_time(now, node);
  }

  std::set<NodeId> hung_disks;
  std::set<NodeId> side;
  bool from_switches = false;
  std::set<std::pair<NodeId, NodeId>> cut;  // Single links besides, each from a sender to a receiver.
  std::map<std::pair<NodeId, NodeId>, Duration> slow;
  std::set<NodeId> lossy;                         // Their links lose a fifth of the messages, each way.
  std::set<std::pair<NodeId, NodeId>> resending;  // Each message on these counts as sent twice.

 private:
  std::map<std::pair<NodeId, NodeId>, ConnectionState> connections_;
  Random losses_{1};
};

class Operating : public testing::Test {
 protected:
  explicit Operating(const Fabric& fabric = fabric_with(3), std::size_t hosts = kTinyLayout.hosts)
      : site_(fabric, {.tors = fabric.tors, .hosts = hosts, .collectors = kTinyLayout.collectors}) {
    site_.virtual_time = true;
    for (std::size_t id = 0; id < site_.fabric.consensus.replicas; ++id)
      replicas_.push_back(node_of(ReplicaId(id)));
    for (const NodeId id : replicas_) boot(id);
    for (std::uint32_t id = 0; id < site_.layout.collectors; ++id) boot({Role::kCollector, id});
    for (std::size_t id = 0; id < site_.fabric.spine_count(); ++id) boot(node_of(SpineId(id)));
    for (const HostId host : site_.layout.all_hosts()) {
      boot(node_of(host));
      if (absent_tors_of(site_.fabric).has({.tor = site_.layout.first_tor(host)}))
        simulator_.kill(node_of(host));
    }
    wait(2s);
  }

  void boot(NodeId id) {
    simulator_.add(id, [this, id](const Boot& boot) {
      return impostors_.contains(id) ? impostors_[id](boot) : make_node(site_, id, boot);
    });
  }
  // Starts those of the first so many that have never run.
  void start_controllers(std::size_t controllers) {
    while (replicas_.size() < controllers) boot(replicas_.emplace_back(node_of(ReplicaId(replicas_.size()))));
  }
  void wait(Duration span) { simulator_.run_until(simulator_.now() + span); }

  template <class Client>
  const Client& start(const Client& client) {
    const NodeId id{Role::kClient, ++clients_};
    simulator_.add(id, [client](const Boot&) { return std::make_unique<Client>(client); });
    return dynamic_cast<const Client&>(*simulator_.node(id));
  }
  const OperatorCall& begin(decltype(OperatorRequest::body) body) {
    return start(OperatorCall(replicas_, {RequestId(clients_ + 1), std::move(body)}, kPatience));
  }
  OperatorReply end(const OperatorCall& call) {
    while (!call.result()) wait(1ms);
    return call.result().value();
  }
  Outcome outcome_of(decltype(OperatorRequest::body) body) { return end(begin(std::move(body))).outcome; }

  template <class Answer>
  Answer ask(NodeId node, Message question) {
    Survey draft;
    draft.ask(node, std::move(question));
    const Survey& survey = start(draft);
    while (!survey.finished()) wait(1ms);
    const auto* answer = survey.answer<Answer>(node);
    if (answer == nullptr) throw std::runtime_error(node.name() + " did not answer");
    return *answer;
  }
  std::vector<Circuit> lit(int id) { return ask<OpticsView>(spine(id), ReadOptics{}).lit; }

  // As `heliostat replica force-resume` does. Returns the refusal, or nothing.
  std::string force_resume(const std::vector<ReplicaId>& gone = {}, bool destroyed = false) {
    Survey draft;
    ask_before_resume(site_, replicas_, draft);
    const Survey& survey = start(draft);
    while (!survey.finished()) wait(1ms);
    const auto plan =
        plan_resume(site_, replicas_, ReplicaSet::first(replicas_.size()), {gone, destroyed}, survey);
    if (!plan) return plan.error().message;
    return ask<OperatorReply>(plan->replica, OperatorRequest{.body = plan->request}).text;
  }

  // Leaves replica 0 to resume alone, with a log that has 0->1 on spine 2 but lacks 4->5.
  void force_a_resume_that_loses_an_epoch() {
    ASSERT_EQ(outcome_of(connect(circuit(2, 0, 1))), Outcome::kDone);
    simulator_.kill(replica(0));
    ASSERT_EQ(outcome_of(connect(circuit(2, 4, 5))), Outcome::kDone);
    simulator_.kill(replica(1));
    simulator_.kill(replica(2));
    simulator_.restart(replica(0));
    ASSERT_EQ(outcome_of(connect(circuit(3, 2, 3))), Outcome::kRefused);
    const OperatorRequest force{.body = ForceResume{{ReplicaId(1), ReplicaId(2)}}};
    ASSERT_EQ(ask<OperatorReply>(replica(0), force).outcome, Outcome::kDone);
    wait(2s);
  }

  Site site_;
  Partition conditions_{site_.fabric.rehearsal};
  std::map<NodeId, NodeFactory> impostors_;  // Run in a node's place, from its next boot.
  Simulator simulator_{conditions_, 1};
  std::vector<NodeId> replicas_;
  std::uint32_t clients_ = 0;
};

}  // namespace heliostat::operating
