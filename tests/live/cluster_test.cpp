#include <boost/algorithm/string/replace.hpp>
#include <thread>

#include "live/live_fixture.h"
#include "runtime/cluster/credentials.h"
#include "runtime/net/link_rules.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::HasSubstr;

class ClusterFileTest : public NetworkTest {
 protected:
  std::string error_after_replacing(const std::string& text, const std::string& with) {
    write("cluster/cluster.toml", boost::replace_first_copy(original_, text, with));
    const Result<Cluster> loaded = load_cluster(cluster_.folder);
    EXPECT_TRUE(!loaded && loaded.error().kind == Error::Kind::kBadInput);
    return error_of(loaded);
  }

  std::string original_ = must(read_whole_file(cluster_.folder / "cluster.toml"));
};

TEST_F(ClusterFileTest, ARefreshedAddressBookHasReadTheFileThoughNobodyHasDialled) {
  const auto first_answer_is_fresh = [&] {
    const AddressBook book(cluster_.folder / "cluster.toml");
    std::this_thread::sleep_for(1s);
    book.refresh();
    return book.find(kSwitch).has_value();
  };
  // On a busy machine, the read may count as hung.
  EXPECT_TRUE(first_answer_is_fresh() || first_answer_is_fresh() || first_answer_is_fresh());
}

TEST_F(ClusterFileTest, LoadsWhatWasWrittenAndListensOnLoopback) {
  const Cluster loaded = must(load_cluster(cluster_.folder / "cluster.toml"));
  EXPECT_EQ(loaded.site->layout.hosts, 4);
  EXPECT_EQ(loaded.find(kSwitch)->address, placed_.roster.find(kSwitch)->address);
  EXPECT_EQ(loaded.find(kSwitch)->http_port, placed_.roster.find(kSwitch)->http_port);
  EXPECT_TRUE(loaded.find({Role::kController, 5})->spare);
  EXPECT_EQ(loaded.listen_address({.address = {"far.example", 9}}).text(), "127.0.0.1:9");
}

TEST_F(ClusterFileTest, KeysArePrivate) {
  std::vector keys{identity_file(cluster_.credentials(), kHost)};
  for (const Credential kind : kFolderCredentials)
    keys.push_back(identity_file(cluster_.credentials(), kind));
  for (const fs::path& key : keys)
    EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write) << key;
  EXPECT_THAT(must(read_whole_file(authority_file(cluster_.credentials()))),
              testing::Not(HasSubstr("PRIVATE")));
}

TEST_F(ClusterFileTest, IsNeverOverwritten) {
  EXPECT_THAT(error_of(create_cluster(cluster_.folder, small_fabric(), placed_.roster)),
              HasSubstr("already holds"));
}

TEST_F(ClusterFileTest, MistakesAreNamedByLine) {
  EXPECT_THAT(error_after_replacing("version = 1", "version = 2"), HasSubstr("cluster.toml:1: version"));
  EXPECT_THAT(error_after_replacing("packet_budget", "packets"), HasSubstr(":2: unknown key"));
  EXPECT_THAT(error_after_replacing("controller:1", "controller:0"),
              HasSubstr(":6: nodes: controller:0 is listed twice"));
  EXPECT_THAT(error_after_replacing("controller:1", "router:1"), HasSubstr(":6: nodes.name: must be a role"));
  EXPECT_THAT(error_after_replacing("tor:1", "tor:9"), HasSubstr("is missing"));
  EXPECT_THAT(error_after_replacing("switch:5", "gateway:0"),
              HasSubstr("has 5 of role switch, and the fabric needs 6"));
  const auto port = [&](NodeId id) { return fmt::format(" port = {},", cluster_.find(id)->address.port); };
  EXPECT_THAT(error_after_replacing(port(kOtherHost), port(kHost)), HasSubstr("is used twice"));
}

using MachineListTest = FolderTest;

TEST_F(MachineListTest, TakesCommentsAndAnyLineEnding) {
  EXPECT_THAT(must(load_machines(
                  write("hosts", "\xEF\xBB\xBF# rack 1\r\nAlpha \r\n\r\n10.0.0.2 # spare\r\nfd00::3"))),
              ElementsAre("alpha", "10.0.0.2", "fd00::3"));
}

TEST_F(MachineListTest, EachMachineHasOneSpelling) {
  EXPECT_THAT(must(load_machines(write("hosts", "rack1.net.\n[FD00:0::1]\n::ffff:10.0.0.1\n1a.7b\n"))),
              ElementsAre("rack1.net", "fd00::1", "10.0.0.1", "1a.7b"));
  for (const char* twice : {"rack1.net\nrack1.net.\n", "fd00::1\n[fd00:0:0::0001]\n"})
    EXPECT_THAT(error_of(load_machines(write("hosts", twice))), HasSubstr("is listed twice")) << twice;
}

TEST_F(MachineListTest, AnAddressThatCouldMeanAnotherIsRefused) {
  for (const char* line :
       {"10.0.0.010", "10.0.0.300", "10.1", "0x0a.0.0.1", "0xa000001", "167772161", "1.2.3.4.5"})
    EXPECT_THAT(error_of(load_machines(write("hosts", line))), HasSubstr("is not an IPv4 address")) << line;
  for (const char* line : {"..", "a..b", "-a", "[a]", "[fd00::1]:7400", "fd00:::1"})
    EXPECT_THAT(error_of(load_machines(write("hosts", line))), HasSubstr("hosts:1: not a host name")) << line;
}

TEST(ClusterFileHost, IsRefusedOnlyIfItsZerosWouldChangeTheAddress) {
  const auto parse = [](std::string_view host) {
    return parse_roster(
        fmt::format("version = 1\nnodes = [{{ name = 'tor:0', host = '{}', port = 1 }}]", host), "f");
  };
  for (const char* host : {"10.0.0.010", "010.0.0.1", "10.0.0.008"})
    EXPECT_THAT(error_of(parse(host)), HasSubstr("would be read as octal")) << host;
  for (const char* host : {"10.0.0.10", "10.000.00.007", "rack.010"}) EXPECT_TRUE(parse(host)) << host;
}

TEST_F(MachineListTest, MistakesAreNamedByLine) {
  EXPECT_THAT(error_of(load_machines(write("hosts", "a\nb\nA\n"))), HasSubstr("hosts:3: a is listed twice"));
  EXPECT_THAT(error_of(load_machines(write("hosts", "a\nb:7400\n"))), HasSubstr("hosts:2: not a host name"));
  EXPECT_THAT(error_of(load_machines(write("hosts", "a b\n"))), HasSubstr("hosts:1: not a host name"));
  EXPECT_THAT(error_of(load_machines(write("hosts", "# none\n"))), HasSubstr("lists no machines"));
}

TEST_F(MachineListTest, DistanceSlowsOnlyWhatTheFabricFileLeavesUnset) {
  Fabric fabric;
  must(allow_for_distance(fabric, write("fabric.toml", "[control]\nbatch_us = 200\n"), 2ms));
  EXPECT_EQ(fabric.control.batch, Fabric().control.batch);
  EXPECT_GT(fabric.consensus.election_timeout, Fabric().consensus.election_timeout);
}

std::vector<std::string> machines(std::size_t count) {
  std::vector<std::string> names;
  while (names.size() < count) names.push_back(fmt::format("m{}.example", names.size()));
  return names;
}

class PlacementTest : public testing::TestWithParam<std::size_t> {
 protected:
  PlacementTest() {
    fabric_.tors = 1024;
    static_cast<Roster&>(cluster_) = must(place_on_machines(fabric_, machines(GetParam()), {}));
    cluster_.site = std::make_shared<Site>(
        fabric_, Layout{1024, cluster_.count(Role::kTor), cluster_.count(Role::kCollector)});
  }

  Fabric fabric_;
  Cluster cluster_;
};

TEST_P(PlacementTest, SpreadsEachRoleEvenlyAndUsesEveryMachine) {
  for (const Role role : {Role::kController, Role::kCollector, Role::kSwitch, Role::kTor, Role::kGateway}) {
    const std::size_t workers = GetParam() >= 15 ? GetParam() - 5 : GetParam();
    for (const std::string& machine : machines(GetParam())) {
      const std::vector<NodeId> share = cluster_.working_nodes(machine);
      ASSERT_FALSE(share.empty());
      EXPECT_LE(std::ranges::count(share, role, &NodeId::role),
                (cluster_.count(role) + workers - 1) / workers);
    }
  }
  EXPECT_EQ(cluster_.listen, "::");
  for (const Member& member : cluster_.members) EXPECT_LT(member.http_port, 16384);
}

TEST_P(PlacementTest, EachHalfOfTheListHoldsAboutHalfOfEveryRole) {
  std::map<Role, double> first_half;
  for (const std::string& machine : machines(GetParam() / 2)) {
    for (const NodeId id : cluster_.working_nodes(machine)) ++first_half[id.role];
  }
  const std::size_t listed_first = GetParam() / 2;
  const double share = static_cast<double>(listed_first) / static_cast<double>(GetParam());
  for (const Role role : {Role::kCollector, Role::kSwitch, Role::kTor, Role::kGateway}) {
    const auto count = static_cast<double>(cluster_.count(role));
    EXPECT_NEAR(first_half[role], count * share, 1.5 + count / 20) << name_of(role);
  }
  EXPECT_NEAR(first_half[Role::kController], 5 * share, 1);
}

// In one second, on a connection that always has something to send.
std::size_t writes_allowed(Pace pace, bool urgent, std::int64_t packets_each = 1) {
  std::size_t writes = 0;
  constexpr std::size_t kUnpaced = 1'000'000;
  for (Time now(1h); writes < kUnpaced && (now = std::max(now, pace.due(urgent))) < Time(1h + 1s); ++writes)
    pace.wrote(now, packets_each);
  return writes;
}

TEST_P(PlacementTest, PacingKeepsTheBusiestRolesWithinTheBudget) {
  using enum Role;
  const auto writes = [&](Role one, Role other, bool urgent = true) {
    return writes_allowed(pace_between(cluster_, one, other), urgent);
  };
  const std::size_t hosts = cluster_.count(kTor);
  const std::size_t gateways = cluster_.count(kGateway);
  const Role below = gateways > 0 ? kGateway : kTor;
  EXPECT_LT(cluster_.count(below) * writes(kSwitch, below) + writes(kSwitch, kController), 25'000);
  EXPECT_GT(writes(kSwitch, below), 400);
  EXPECT_GE(writes(kController, kSwitch), 1s / write_gap(cluster_, fabric_, kController));
  EXPECT_GE(writes(kTor, kCollector), 1s / write_gap(cluster_, fabric_, kCollector));
  EXPECT_LT(hosts / cluster_.count(kCollector) * writes(kCollector, kTor), 25'000);
  if (gateways == 0) return;
  EXPECT_LT(2 * (hosts / gateways + 1) * writes(kGateway, kTor) + 16 * writes(kGateway, kSwitch) +
                48 * writes(kGateway, kSwitch, false),
            25'000);
}

TEST_P(PlacementTest, PacingHoldsBackOnlyStagesThatComeFasterThanTheBatch) {
  using enum Role;
  const Pace consensus = pace_between(cluster_, kController, kController);
  const std::size_t to_replica = writes_allowed(consensus, true);
  const std::size_t to_switch = writes_allowed(pace_between(cluster_, kController, kSwitch), true);
  EXPECT_LT(4 * to_replica + (16 + cluster_.count(kCollector)) * to_switch, 25'000);
  EXPECT_GT(to_replica, to_switch * 5 / 4);
}

TEST_P(PlacementTest, TheLeaderStaysWithinTheBudgetWhenEachWriteTakesSeveralPackets) {
  using enum Role;
  constexpr std::size_t kPackets = 2;
  const auto packets_from = [&](Role role) {
    return kPackets * writes_allowed(pace_between(cluster_, role, kController), true, kPackets);
  };
  EXPECT_LT((16 * packets_from(kSwitch)) + (cluster_.count(kCollector) * packets_from(kCollector)) +
                (4 * packets_from(kController)),
            25'000);
}

// Bug 408.
TEST_P(PlacementTest, ALowBudgetHasRoomForABareAcknowledgementOfEachWrite) {
  using enum Role;
  const Role below = cluster_.count(kGateway) > 0 ? kGateway : kTor;
  cluster_.packet_budget = 40 * static_cast<std::int64_t>(cluster_.count(below));
  const std::size_t writes = writes_allowed(pace_between(cluster_, kSwitch, below), true) - Pace::kBurst;
  EXPECT_LE(2 * writes * cluster_.count(below), cluster_.packet_budget);
}

TEST_P(PlacementTest, NoBudgetIsLowEnoughToHoldUpHeartbeats) {
  cluster_.packet_budget = 1;
  const Pace consensus = pace_between(cluster_, Role::kController, Role::kController);
  EXPECT_GT(writes_allowed(consensus, true), 6 * (1s / fabric_.consensus.election_timeout));
}

INSTANTIATE_TEST_SUITE_P(Sizes, PlacementTest, testing::Values(3, 5, 32, 128, 1000));

TEST(Placement, KeepsTheControlPathApartFromHostsAndAddsGatewaysLast) {
  const Fabric fabric;
  for (const std::size_t count : {80, 128, 145, 160, 300}) {
    SCOPED_TRACE(count);
    const Roster roster = must(place_on_machines(fabric, machines(count), {}));
    EXPECT_EQ(roster.count(Role::kGateway) > 0, count >= 160);
    for (const std::string& machine : machines(count)) {
      const std::vector<NodeId> share = roster.working_nodes(machine);
      const auto steers = [&](NodeId id) {
        return id.role == Role::kCollector ||
               (id.role == Role::kSwitch && fabric.kind_of(SpineId(id.index)) == SpineKind::kDemandAware);
      };
      EXPECT_THAT(share, testing::Not(testing::IsEmpty()));
      EXPECT_TRUE(share.size() == 1 || count < 128);
      EXPECT_FALSE(std::ranges::any_of(share, steers) &&
                   std::ranges::count(share, Role::kTor, &NodeId::role) > 0);
    }
  }
}

TEST(Placement, HostsThatOutnumberTheMachinesShareOnlyWithEachOther) {
  Fabric fabric;
  fabric.tors = 4096;
  const Roster roster =
      must(place_on_machines(fabric, machines(500), {.tor_hosts = 4096, .control_only = true}));
  for (const std::string& machine : machines(500)) {
    const std::vector<NodeId> share = roster.working_nodes(machine);
    const auto hosts = std::ranges::count(share, Role::kTor, &NodeId::role);
    EXPECT_TRUE(share.size() == 1 || (hosts == std::ssize(share) && hosts <= 13)) << machine;
  }
}

TEST(Placement, RefusesWhatOneLostMachineWouldBreak) {
  Fabric fabric = small_fabric();
  EXPECT_THAT(error_of(place_on_machines(fabric, machines(2), {})), HasSubstr("their majority"));
  EXPECT_THAT(error_of(place_on_machines(fabric, machines(9), {.collectors = 1})), HasSubstr("no collector"));
  EXPECT_THAT(error_of(place_on_machines(fabric, machines(9), {.gateways = 1})), HasSubstr("no gateway"));
  for (const std::size_t replicas : {1, 2}) {
    Fabric few = fabric;
    few.consensus.replicas = replicas;
    EXPECT_THAT(error_of(place_on_machines(few, machines(9), {})), HasSubstr("consensus.replicas"));
  }
  fabric.statics.spines = 1;
  fabric.rotors.spines = 0;
  EXPECT_THAT(error_of(place_on_machines(fabric, machines(5), {})), HasSubstr("no static or rotor path"));
}

TEST(Placement, PutsAnyNumberOfDemandAwareSwitchesOnThreeMachines) {
  Fabric fabric;
  for (const std::size_t spines : {1, 2, 3, 4, 5, 6}) {
    fabric.demand_aware.spines = spines;
    EXPECT_TRUE(place_on_machines(fabric, machines(3), {})) << spines;
  }
}

TEST(Placement, SpreadsSparesAndTheReplicasOfAClone) {
  Fabric fabric;
  fabric.consensus.replicas = 3;
  const std::vector<std::string> hosts = must(place_on_machines(fabric, machines(4), {})).replica_machines();
  EXPECT_THAT((std::set{hosts[2], hosts[3], hosts[4]}), testing::SizeIs(3));

  const Roster on_three = must(place_on_machines(fabric, machines(3), {}));
  EXPECT_THAT(error_of(with_replicas(on_three, 4)), HasSubstr("their majority"));
  for (const std::size_t replicas : {1, 2, 3, 5, 6, 7}) EXPECT_TRUE(with_replicas(on_three, replicas));
}

}  // namespace
}  // namespace heliostat
