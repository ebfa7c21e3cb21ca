// A collector that its hosts can reach and the replicas cannot, in a whole cluster in virtual time.
#include <gmock/gmock.h>

#include "control/operator/survey.h"
#include "emulation/roles/make_node.h"
#include "experiment/sim/simulator.h"
#include "support/driver.h"

namespace heliostat {
namespace {

constexpr Layout kSixHosts{.tors = 12, .hosts = 6, .collectors = 3};

// Loses messages between replicas and collectors, and notes where each host last sent its rows.
class CutLinks : public Conditions {
 public:
  using Conditions::Conditions;

  Delays carry(Time /*now*/, NodeId from, NodeId to, const Message* message) override {
    const auto* reports = std::get_if<Reports>(message);
    if (reports != nullptr && !reports->rows.empty()) {
      if (std::exchange(collector_of.at(from.index), to.index) != to.index) ++moves;
    }
    const bool lost = (from.role == Role::kController && to.role == Role::kCollector && to.index < deaf) ||
                      (from.role == Role::kCollector && to.role == Role::kController && from.index < mute);
    return lost ? Delays{} : Delays{0ns};
  }

  std::uint32_t deaf = 0;  // Collectors below this number hear no replica.
  std::uint32_t mute = 0;  // Those below this one reach none.
  std::vector<std::uint32_t> collector_of{0, 1, 2, 0, 1, 2};
  int moves = 0;
};

class CollectorCutOff : public testing::Test {
 protected:
  CollectorCutOff() {
    site_.virtual_time = true;
    const auto boot = [&](Role role, std::size_t count) {
      for (std::uint32_t index = 0; index < count; ++index) {
        const NodeId id{role, index};
        simulator_.add(id, [this, id](const Boot& fresh) { return make_node(site_, id, fresh); });
      }
    };
    boot(Role::kController, site_.fabric.consensus.replicas);
    boot(Role::kCollector, kSixHosts.collectors);
    boot(Role::kSwitch, site_.fabric.spine_count());
    boot(Role::kTor, kSixHosts.hosts);
    wait(2s);
  }

  static Fabric twelve_tors() {
    Fabric fabric = tiny_fabric();
    fabric.tors = kSixHosts.tors;
    return fabric;
  }
  void wait(Duration span) { simulator_.run_until(simulator_.now() + span); }

  std::size_t stale_at_leader() {
    const std::vector<NodeId> replicas = first_replicas(site_.fabric.consensus.replicas);
    Survey draft;
    for (const NodeId replica : replicas) draft.ask(replica, OperatorRequest{.body = ShowStatus{}});
    const NodeId client{Role::kClient, ++clients_};
    simulator_.add(client, [draft](const Boot&) { return std::make_unique<Survey>(draft); });
    const auto& survey = dynamic_cast<const Survey&>(*simulator_.node(client));
    while (!survey.finished()) wait(1ms);
    for (const NodeId replica : replicas) {
      const ControllerStatus status = survey.answer<OperatorReply>(replica)->status.value();
      if (status.leading) return status.stale_hosts.size();
    }
    throw std::runtime_error("no replica leads");
  }

  Site site_{twelve_tors(), kSixHosts};
  CutLinks links_{site_.fabric.rehearsal};
  Simulator simulator_{links_, 1};
  std::uint32_t clients_ = 0;
};

TEST_F(CollectorCutOff, ItsHostsMoveOnceAndReturnWhenItIsMended) {
  links_.deaf = links_.mute = 1;
  wait(100ms);
  EXPECT_EQ(stale_at_leader(), 2);
  wait(300ms);
  EXPECT_EQ(stale_at_leader(), 0);
  wait(5s);
  EXPECT_THAT(links_.collector_of, testing::ElementsAre(1, 1, 2, 2, 1, 2));
  EXPECT_EQ(links_.moves, 2);

  links_.deaf = links_.mute = 0;
  wait(1200ms);
  EXPECT_THAT(links_.collector_of, testing::ElementsAre(0, 1, 2, 0, 1, 2));
  EXPECT_EQ(stale_at_leader(), 0);
}

TEST_F(CollectorCutOff, HostsLeaveOneThatHearsTheLeaderButIsNotHeard) {
  links_.mute = 1;
  wait(500ms);
  EXPECT_EQ(stale_at_leader(), 0);
}

TEST_F(CollectorCutOff, HostsLeaveOneThatNoLongerHearsTheLeaderBeforeItStopsSending) {
  links_.deaf = 1;
  for (int tenth = 0; tenth < 20; ++tenth) {
    wait(100ms);
    EXPECT_EQ(stale_at_leader(), 0);
  }
}

TEST_F(CollectorCutOff, HostsPassOverAnotherThatIsCutOffToo) {
  links_.deaf = links_.mute = 2;
  wait(500ms);
  EXPECT_THAT(links_.collector_of, testing::Each(2));
  EXPECT_EQ(stale_at_leader(), 0);
}

TEST_F(CollectorCutOff, ARestartDoesNotDrawItsHostsBack) {
  links_.deaf = links_.mute = 1;
  wait(1s);
  for (int restarts = 0; restarts < 10; ++restarts) {
    simulator_.restart({Role::kCollector, 0});
    wait(410ms);
  }
  EXPECT_EQ(links_.moves, 2);
}

TEST_F(CollectorCutOff, NoHostMovesForWantOfAnyLeader) {
  const std::vector<NodeId> replicas = first_replicas(site_.fabric.consensus.replicas);
  for (Duration outage = 300ms; outage < 1s; outage += 37ms) {
    for (const NodeId replica : replicas) simulator_.kill(replica);
    wait(outage);
    for (const NodeId replica : replicas) simulator_.restart(replica);
    wait(1s);
  }
  EXPECT_EQ(stale_at_leader(), 0);
  EXPECT_EQ(links_.moves, 0);
}

}  // namespace
}  // namespace heliostat
