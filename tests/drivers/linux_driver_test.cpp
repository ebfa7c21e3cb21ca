// The Linux driver against the kernel, in a network namespace of the test's own.
#include "drivers/linux/linux_driver.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>
#include <libmnl/libmnl.h>
#include <linux/filter.h>
#include <linux/if_tun.h>
#include <linux/rtnetlink.h>
#include <linux/seccomp.h>
#include <linux/xfrm.h>
#include <net/if.h>
#include <netdb.h>
#include <netpacket/packet.h>
#include <poll.h>
#include <sched.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <sys/syscall.h>

#include <atomic>
#include <latch>
#include <numeric>
#include <set>
#include <thread>

#include "base/files.h"
#include "drivers/linux/neighbours.h"
#include "runtime/system/process.h"
#include "support/driver.h"

namespace heliostat {
namespace {

// For this thread and those that it starts, as a kernel does that was booted with nohz_full.
bool refuse_barriers() {
  std::array<sock_filter, 4> steps{{{BPF_LD | BPF_W | BPF_ABS, 0, 0, offsetof(seccomp_data, nr)},
                                    {BPF_JMP | BPF_JEQ | BPF_K, 0, 1, SYS_membarrier},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ERRNO | EINVAL},
                                    {BPF_RET | BPF_K, 0, 0, SECCOMP_RET_ALLOW}}};
  const sock_fprog filter{steps.size(), steps.data()};
  return prctl(PR_SET_SECCOMP, SECCOMP_MODE_FILTER, &filter) == 0;
}

// The kernel acts on a change of carrier some time later, in a thread of its own. Only then does it start or
// stop the link's queue, and forget its neighbours with the packets that wait for them. Since Linux 6.8,
// asking for the link brings that forward. Before, it is over once the link is "running" just if it has a
// carrier.
bool links_have_settled() {
  constexpr unsigned kLowerUp = 1U << 16;  // IFF_LOWER_UP, whose header clashes with <net/if.h>.
  struct Request {
    nlmsghdr header{sizeof(Request), RTM_GETLINK, NLM_F_REQUEST | NLM_F_ACK};
    ifinfomsg link{};
  };
  Netlink route = Netlink::open(NETLINK_ROUTE).value();
  bool settled = true;
  const LinkStates links = read_links(route).value();
  for (const auto& [name, link] : links) {
    const Request request{.link = {.ifi_index = static_cast<int>(link.index)}};
    EXPECT_TRUE(route.dump(request.header, [&](const nlmsghdr& message) {
      const unsigned flags = static_cast<const ifinfomsg*>(mnl_nlmsg_get_payload(&message))->ifi_flags;
      settled = settled && ((flags & kLowerUp) != 0) == ((flags & IFF_RUNNING) != 0);
    })) << name;
  }
  return settled;
}

class LinuxDriverTest : public testing::Test, public ArrivalListener {
 protected:
  static constexpr std::array kLinks{"static", "first", "second"};
  static constexpr Circuit kFirst{SpineId(2), TorId(0), TorId(1)};
  static constexpr Circuit kSecond{SpineId(3), TorId(0), TorId(1)};
  static constexpr std::size_t kPayload = 1000;

  void SetUp() override {
    home_ = open_file("/proc/thread-self/ns/net", O_RDONLY).value();
    if (unshare(CLONE_NEWNET) != 0) GTEST_SKIP() << "network namespaces cannot be had here";
    shell("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.default.rp_filter=0");
    for (const char* link : kLinks) add_link(link);
    add_addresses("static");
    for (const TorId tor : tors_.ids())
      tors_[tor].prefixes = {fmt::format("10.{}.0.0/16", tor), fmt::format("fd00:{}::/32", tor)};
    restart();
  }
  void TearDown() override { setns(home_.get(), CLONE_NEWNET); }

  // Returns once the kernel has finished with any link that the command changed.
  static void shell(const std::string& command) {
    ASSERT_EQ(std::system(command.c_str()), 0) << command;  // NOLINT(cert-env33-c,concurrency-mt-unsafe)
    for (int tries = 0; !links_have_settled(); ++tries) {
      ASSERT_LT(tries, 60'000) << command;
      std::this_thread::sleep_for(1ms);
    }
  }
  void add_link(const std::string& link) {
    shell(
        fmt::format("ip link add name {0} address 02:00:00:00:00:00 type veth peer name {0}-far && for end "
                    "in {0} {0}-far; do "
                    "ip link set $end arp off addrgenmode none && ip link set $end up; done",
                    link));
    listen(link, link + "-far");
  }
  // Replaces the link with one that has no Ethernet header, as WireGuard, IPIP and GRE have none.
  void make_tunnel(const std::string& link, int kind = IFF_TUN) {
    shell(fmt::format("ip link delete {}", link));
    tunnel_ = open_file("/dev/net/tun", O_RDWR).value();
    ifreq request{};
    request.ifr_flags = static_cast<std::int16_t>(kind | IFF_NO_PI);
    link.copy(request.ifr_name, link.size());
    ASSERT_EQ(ioctl(tunnel_.get(), TUNSETIFF, &request), 0);
    shell(fmt::format("ip link set {0} addrgenmode none && ip link set {0} up", link));
    listen(link, link);
  }
  static void add_addresses(std::string_view link) {
    shell(fmt::format("ip address add 10.0.0.1/8 dev {0} && ip address add fd00::1/16 dev {0} nodad", link));
  }
  void listen(const std::string& link, const std::string& at) {
    const sockaddr_ll far{AF_PACKET, htons(3), static_cast<int>(interface_index(at).value())};
    Descriptor& tap = taps_.at(std::ranges::find(kLinks, link) - kLinks.begin());
    tap = Descriptor(socket(AF_PACKET, SOCK_DGRAM, 0));
    ASSERT_EQ(bind(tap.get(), reinterpret_cast<const sockaddr*>(&far), sizeof(far)), 0);
  }
  Result<StartLinuxDriver> open() {
    return open_linux_driver(*site_, tors_, TorId(0),
                             {[this] { return now_; }, [this] { return read_date() + date_error_; },
                              counter_life_, [this] { return grace_period(); }});
  }
  std::shared_future<void> grace_period() {
    std::promise<void>& begun = grace_periods_.emplace_back();
    if (!core_stopped_) begun.set_value();
    return begun.get_future().share();
  }
  void restart() {
    const Result<StartLinuxDriver> start = open();
    ASSERT_TRUE(start) << start.error().message;
    driver_ = (*start)(*this);
  }
  [[nodiscard]] std::vector<std::string> faults() const {
    std::vector<std::string> all = driver_->faults();
    for (const UplinkFault& fault : driver_->uplink_faults()) all.push_back(fault.clause);
    return all;
  }

  void light(const Circuit& circuit, Duration lease = 1h, Intake receiver = {}) {
    driver_->expect_receiver(circuit, receiver);
    driver_->extend_lease(circuit.spine, now_ + lease, 1s);
    driver_->circuit_up(now_, circuit, GrantId(1));
  }
  void pass(Duration span) {
    Outbox out;
    for (const Time end = now_ + span; now_ < end;) now_ = std::min(end, driver_->advance(now_, out));
    driver_->advance(now_, out);
  }

  // Each is a flow of its own.
  static void send(const char* address, std::size_t bytes = kPayload) {
    const addrinfo hints{.ai_flags = AI_NUMERICHOST, .ai_socktype = SOCK_DGRAM};
    addrinfo* found = nullptr;
    ASSERT_EQ(getaddrinfo(address, "9", &hints, &found), 0);
    const Descriptor sender(socket(found->ai_family, SOCK_DGRAM, 0));
    const std::vector<char> payload(bytes);
    EXPECT_GT(sendto(sender.get(), payload.data(), payload.size(), 0, found->ai_addr, found->ai_addrlen), 0);
    freeaddrinfo(found);
  }
  // The link by which a packet leaves.
  std::string link_to(const char* address, std::size_t bytes = kPayload) {
    send(address, bytes);
    return next_link();
  }
  std::string next_link() {
    std::vector<pollfd> taps;
    taps.reserve(taps_.size());
    for (const Descriptor& tap : taps_) taps.push_back({tap.get(), POLLIN});
    while (poll(taps.data(), taps.size(), 10'000) > 0) {
      const auto tap = std::ranges::find_if(taps, &pollfd::revents);
      if (std::cmp_greater(recv(tap->fd, nullptr, 0, MSG_TRUNC), kPayload)) return kLinks[tap - taps.begin()];
    }
    return "none";
  }
  std::set<std::string> links_to(const char* address) {
    std::set<std::string> links;
    for (int flow = 0; flow < 100; ++flow) links.insert(link_to(address));
    return links;
  }

  // Since the last call.
  int packets_on(const std::string& link) {
    const Descriptor& tap = taps_.at(std::ranges::find(kLinks, link) - kLinks.begin());
    int count = 0;
    for (ssize_t size = 0; (size = recv(tap.get(), nullptr, 0, MSG_TRUNC | MSG_DONTWAIT)) >= 0;)
      count += std::cmp_greater(size, kPayload) ? 1 : 0;
    return count;
  }

  // The links by which many flows leave at once. A veth passes a packet on within the call that sends it.
  std::set<std::string> links_of_burst(const char* address) {
    const auto used_links = [&] {
      std::set<std::string> links;
      for (std::size_t link = 0; link < taps_.size(); ++link) {
        for (ssize_t size = 0; (size = recv(taps_[link].get(), nullptr, 0, MSG_TRUNC | MSG_DONTWAIT)) >= 0;) {
          if (std::cmp_greater(size, kPayload)) links.insert(kLinks[link]);
        }
      }
      return links;
    };
    used_links();
    for (int flow = 0; flow < 50; ++flow) send(address);
    return used_links();
  }
  // The link by which a packet from ToR 5 leaves, that came by the first circuit interface unless `by` says
  // otherwise.
  std::string link_of_transit(std::uint16_t dst, const std::string& by = "first", std::uint16_t src = 5,
                              std::uint16_t hops = 64, std::uint16_t port = 0) {
    bring(dst, by, src, hops, port);
    return next_link();
  }
  void bring(std::uint16_t dst, const std::string& by, std::uint16_t src = 5, std::uint16_t hops = 64,
             std::uint16_t port = 0) {
    std::array<std::uint16_t, (kPayload / 2) + 10> words{0x4500,
                                                         kPayload + 20,
                                                         0,
                                                         0,
                                                         static_cast<std::uint16_t>((hops * 256) + 0xfd),
                                                         0,
                                                         static_cast<std::uint16_t>(0x0a00 + src),
                                                         2,
                                                         static_cast<std::uint16_t>(0x0a00 + dst),
                                                         1};
    words[5] = static_cast<std::uint16_t>(~std::reduce(words.begin(), words.end()));  // The checksum.
    words[10] = port;
    std::ranges::transform(words, words.begin(), [](std::uint16_t word) { return htons(word); });
    const sockaddr_ll to{
        AF_PACKET, htons(0x0800), static_cast<int>(interface_index(by + "-far").value()), 0, 0, 6, {2}};
    const Descriptor& tap = taps_.at(std::ranges::find(kLinks, by) - kLinks.begin());
    EXPECT_GT(
        sendto(tap.get(), words.data(), sizeof(words), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to)),
        0);
  }
  // Sends the ToR's own address a packet each period, by the first circuit interface while it takes them.
  // Returns how many went that way.
  int bring_for(Duration span) {
    int by_circuit = 0;
    for (const Time end = now_ + span; now_ < end; pass(100ms)) {
      const bool takes = driver_->intake(kFirst.spine).ipv4;
      by_circuit += takes ? 1 : 0;
      bring(0, takes ? "first" : "static");
    }
    return by_circuit;
  }
  // Nothing answers for these gateways.
  static void route_by_gateway() {
    shell(
        "ip link set static arp on && ip link set static-far arp on && for tor in 1 2; do "
        "ip route add 10.$tor.0.0/16 via 10.200.0.1 && ip route add fd00:$tor::/32 via fd00:200::1; done");
  }

  // Keeps a queue for ToR 2 on the static link for long enough that all its flows go to any relay.
  void crowd_static_link() {
    shell("tc qdisc add dev static root tbf rate 8bit burst 1100 limit 10000000");
    for (int window = 0; window < 12; ++window) {
      send("10.2.0.1");
      pass(50ms);
    }
    shell("tc qdisc delete dev static root");
  }
  void start_relaying() {
    tors_[TorId(0)].relay = true;
    shell("sysctl -qw net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1");
    restart();
    pass(1ms);
  }
  // On the link's way out.
  static void add_firewall(std::string_view link, std::string_view rule, int priority = 0) {
    shell(
        fmt::format("echo 'table netdev firewall {{ chain out {{ type filter hook egress device \"{}\" "
                    "priority {}; {}; }}; }}' | nft -f -",
                    link, priority, rule));
  }
  // Routes by a bridge that has the static link and one more as its ports, and knows no address.
  static void bridge_static_link() {
    shell(
        "ip address flush dev static && ip link add more up type veth peer name more-far && ip link set "
        "more-far up && ip link add over up arp off type bridge && ip link set static master over && ip link "
        "set more master over");
    add_addresses("over");
    shell("ip neighbour add 10.1.0.1 lladdr 02:00:00:00:00:09 dev over");
  }

  void arrived(TorId /*src*/, Time /*start*/, Time /*end*/, std::span<const ArrivalRun> runs) override {
    for (const ArrivalRun& run : runs) counted_[run.dst] += run.bytes;
  }

  static Fabric fabric_with(int threshold_percent) {
    Fabric fabric = tiny_fabric();
    fabric.planner.threshold_percent = threshold_percent;
    return fabric;
  }

  static constexpr Layout kLayout{.tors = 8, .hosts = 8};
  std::optional<Site> site_{std::in_place, fabric_with(0), kLayout};  // So one packet earns a counter.
  RealTors tors_{8, {.static_interfaces = {"static"}, .circuit_interfaces = {"first", "second"}}};
  Time now_ = kStart;
  Duration date_error_{};  // So the kernel, by its own date, gets each write this much too early.
  Duration counter_life_ = 1h;
  bool core_stopped_ = false;
  std::vector<std::promise<void>> grace_periods_;
  Descriptor home_;
  Descriptor tunnel_;
  std::array<Descriptor, kLinks.size()> taps_;
  std::unique_ptr<TorDriver> driver_;
  std::map<TorId, Bytes> counted_;
};

TEST_F(LinuxDriverTest, DivertsOnlyTheCircuitsDestinationAndOnlyWhileItIsUp) {
  EXPECT_EQ(link_to("10.1.2.3"), "static");
  light(kSecond);
  EXPECT_EQ(link_to("10.1.2.3"), "second");
  EXPECT_EQ(link_to("fd00:1::3"), "second");
  EXPECT_EQ(link_to("10.2.2.3"), "static");
  EXPECT_EQ(link_to("10.99.2.3"), "static");
  driver_->circuit_down(now_, kSecond);
  EXPECT_EQ(link_to("10.1.2.3"), "static");
  EXPECT_EQ(link_to("fd00:1::3"), "static");
}

TEST_F(LinuxDriverTest, ATorThatLacksSpinesSteersByThoseThatItHas) {
  for (const bool has_second : {true, false}) {
    driver_.reset();
    Fabric fabric = fabric_with(0);
    fabric.classes.add({.name = "small",
                        .tors = {{TorId(0), TorId(0)}},
                        .ports = has_second ? PortSet::only(1) : PortSet()});
    site_.emplace(fabric, kLayout);
    tors_[TorId(0)].circuit_interfaces.assign(has_second ? 1 : 0, "second");
    restart();
    light(kFirst);
    EXPECT_EQ(link_to("10.1.2.3"), "static");
    light(kSecond);
    pass(10ms);
    EXPECT_EQ(link_to("10.1.2.3"), has_second ? "second" : "static");
    EXPECT_THAT(faults(), testing::IsEmpty());
  }
}

TEST_F(LinuxDriverTest, SpreadsFlowsOverAPairsCircuits) {
  light(kFirst);
  light(kSecond);
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("first", "second"));
  driver_->circuit_down(now_, kFirst);
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("second"));
}

TEST_F(LinuxDriverTest, CountsBytesByDestinationOnEveryPath) {
  light(kFirst);
  pass(10ms);
  for (const char* address : {"10.1.0.1", "10.1.0.2", "fd00:5::1", "10.99.0.1"}) link_to(address);
  pass(10ms);
  EXPECT_THAT(counted_, testing::ElementsAre(testing::Pair(TorId(1), Bytes(2 * (kPayload + 42))),
                                             testing::Pair(TorId(5), Bytes(kPayload + 62))));
}

TEST_F(LinuxDriverTest, LightDestinationsShareACounterAndAHeavyOneEarnsItsOwn) {
  constexpr int kPackets = 1000;
  driver_.reset();
  site_.emplace(fabric_with(50), kLayout);
  restart();
  pass(10ms);
  for (const char* address : {"10.2.0.1", "10.3.0.1", "10.4.0.1"}) send(address);
  pass(10ms);
  EXPECT_THAT(counted_, testing::ElementsAre(testing::Pair(kAllTors, Bytes(3 * (kPayload + 42)))));
  counted_.clear();
  for (int packet = 0; packet < kPackets; ++packet) send("10.1.0.1");
  pass(20ms);
  EXPECT_THAT(counted_, testing::ElementsAre(testing::Key(TorId(1)), testing::Key(kAllTors)));
  EXPECT_EQ(counted_[TorId(1)] + counted_[kAllTors], Bytes(kPackets * (kPayload + 42)));
}

TEST_F(LinuxDriverTest, TheKernelEndsALeaseWithNoAgent) {
  light(kFirst, 1s);
  light({SpineId(3), TorId(0), TorId(2)});
  driver_.reset();
  std::this_thread::sleep_for(1s);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  EXPECT_EQ(link_to("10.2.0.1"), "second");
}

TEST_F(LinuxDriverTest, ARenewalKeepsTheCircuit) {
  light(kFirst, 200ms);
  driver_->extend_lease(kFirst.spine, now_ + 1h, 1s);
  std::this_thread::sleep_for(200ms);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

// As after a freeze between reading the clock and writing, or a suspend, during which timeouts stand still.
TEST_F(LinuxDriverTest, ALeaseEndsByTheDateThoughItsTimeoutHasNotRun) {
  date_error_ = -2h;
  light(kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  date_error_ = {};
  driver_->extend_lease(kFirst.spine, now_ + 1h, 1s);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

// As when the date is set back.
TEST_F(LinuxDriverTest, ALeaseEndsByItsTimeoutThoughItsDateHasNotCome) {
  date_error_ = 1s;
  light(kFirst, 1s);
  std::this_thread::sleep_for(1100ms);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
}

TEST_F(LinuxDriverTest, TheNextRenewalAfterTheDateIsSetBackRestoresTheCircuit) {
  date_error_ = 2h;
  light(kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  date_error_ = {};
  driver_->extend_lease(kFirst.spine, now_ + 1h, 1s);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

TEST_F(LinuxDriverTest, SavedRulesDivertNothingAndTheAgentReplacesThem) {
  for (const std::string_view flush : {"flush ruleset", ""}) {
    const std::string saved = testing::TempDir() + fmt::format("rules-{}.nft", getpid());
    light(kFirst);
    link_to("10.1.0.1");  // So that counters are saved too.
    shell(fmt::format("(echo {}; nft list ruleset) > {}", flush, saved));
    driver_->circuit_down(now_, kFirst);
    const Circuit moved{kFirst.spine, TorId(0), TorId(2)};
    light(moved);
    shell(fmt::format("nft -f {0} && rm {0}", saved));
    EXPECT_EQ(link_to("10.1.0.1"), "static");
    pass(1ms);
    EXPECT_EQ(link_to("10.1.0.1"), "static");
    EXPECT_EQ(link_to("10.2.0.1"), "first");
    driver_->circuit_down(now_, moved);
  }
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, RestoresItsRulesWhateverIsDoneToThem) {
  light(kFirst);
  for (const char* command :
       {"flush table netdev heliostat_tor0", "flush ruleset", "flush map netdev heliostat_tor0 circuits"}) {
    shell(fmt::format("nft {}", command));
    EXPECT_EQ(link_to("10.1.0.1"), "static");
    pass(10ms);
    counted_.clear();
    EXPECT_EQ(link_to("10.1.0.1"), "first") << command;
    pass(10ms);
    EXPECT_EQ(counted_[TorId(1)], Bytes(kPayload + 42)) << command;
  }
}

TEST_F(LinuxDriverTest, LeavesItsRulesAloneWhenAnotherTableChanges) {
  shell("nft add table netdev other");
  Outbox out;
  driver_->advance(now_ += 1ms, out);
  EXPECT_THAT(out.notes, testing::IsEmpty());
}

TEST_F(LinuxDriverTest, GoesAroundACircuitInterfaceThatIsDownAndNamesIt) {
  light(kFirst);
  light(kSecond);
  shell("ip link set first down");
  pass(1ms);
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("second"));
  shell("ip link delete second");
  pass(1ms);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  EXPECT_THAT(faults(), testing::ElementsAre("circuit interface first of ToR 0 is down",
                                             "circuit interface second of ToR 0 is missing"));
  shell("ip link set first up");
  add_link("second");
  pass(1ms);
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("first", "second"));
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, CountsADestinationAgainAfterItsCounterHasGone) {
  counter_life_ = 500ms;
  restart();
  pass(10ms);
  for (int round = 0; round < 2; ++round) {
    link_to("10.1.0.1");
    pass(10ms);
    std::this_thread::sleep_for(counter_life_ + 50ms);
    pass(counter_life_);
  }
  EXPECT_EQ(counted_[TorId(1)], Bytes(2 * (kPayload + 42)));
}

TEST(LinuxKernel, EndsGracePeriodsThatOverlap) {
  for (const auto& period : {start_grace_period(), start_grace_period(), start_grace_period()})
    EXPECT_EQ(period.wait_for(5min), std::future_status::ready);
}

// No virtual interface can be made to count one.
TEST_F(LinuxDriverTest, ReadsTheKernelsCountOfBadPackets) {
  Netlink route = Netlink::open(NETLINK_ROUTE).value();
  EXPECT_EQ(read_bad_packets(route, interface_index("first").value()), 0);
  EXPECT_EQ(read_bad_packets(route, 0), std::nullopt);
}

TEST(LinuxKernel, MustHaveASoundEgressHook) {
  EXPECT_THAT(check_kernel("5.18.19-arch1").error().message, testing::HasSubstr("needs Linux 5.19"));
  EXPECT_TRUE(check_kernel("5.19.0"));
  EXPECT_TRUE(check_kernel("6.1.0-13-amd64"));
}

TEST_F(LinuxDriverTest, ANewAgentStopsTheOldOnesCircuits) {
  light(kFirst);
  restart();
  EXPECT_EQ(link_to("10.1.0.1"), "static");
}

TEST_F(LinuxDriverTest, DrainsUntilTheQueueHasBeenEmptyForTheDrainTime) {
  shell("tc qdisc add dev first root tbf rate 8bit burst 1100 limit 10000");
  light(kFirst);
  for (int packet = 0; packet < 3; ++packet) send("10.1.0.1");
  driver_->circuit_down(now_, kFirst);
  pass(50ms);
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));
  EXPECT_FALSE(driver_->draining(kSecond.spine, TorId(0)));
  EXPECT_EQ(driver_->free_buffer(TorId(0)), site_->fabric.buffer - Bytes(2 * (kPayload + 42)));
  shell("tc qdisc delete dev first root");
  pass(900us);
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));
  pass(1ms);
  EXPECT_FALSE(driver_->draining(kFirst.spine, TorId(0)));
}

TEST_F(LinuxDriverTest, DrainsUntilACoreThatWasStoppedHasSentItsPacket) {
  shell("tc qdisc add dev first root pfifo && ip route add 10.99.0.0/16 dev first");
  light(kFirst);
  core_stopped_ = true;
  driver_->circuit_down(now_, kFirst);
  pass(50ms);
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));

  EXPECT_EQ(link_to("10.99.0.1"), "first");  // It might now be held up on its way from the queue to the card.
  grace_periods_.at(0).set_value();
  pass(50ms);
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));
  grace_periods_.at(1).set_value();
  pass(900us);
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));
  pass(1ms);
  EXPECT_FALSE(driver_->draining(kFirst.spine, TorId(0)));
}

TEST_F(LinuxDriverTest, ReportsNoStopAndTakesNothingUntilItCanRestoreItsRules) {
  light(kFirst);
  light({kSecond.spine, TorId(0), TorId(2)});
  shell("nft delete table netdev heliostat_tor0");
  const std::string path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  setenv("PATH", "/nowhere", 1);                 // NOLINT(concurrency-mt-unsafe)
  driver_->circuit_down(now_, kFirst);
  pass(50ms);
  setenv("PATH", path.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_THAT(faults(), testing::ElementsAre(testing::HasSubstr("nft, of the nftables package")));
  EXPECT_TRUE(driver_->draining(kFirst.spine, TorId(0)));
  EXPECT_FALSE(driver_->intake(kSecond.spine).any());

  pass(1s);
  EXPECT_THAT(faults(), testing::IsEmpty());
  EXPECT_FALSE(driver_->draining(kFirst.spine, TorId(0)));
  EXPECT_TRUE(driver_->intake(kSecond.spine).any());
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  EXPECT_EQ(link_to("10.2.0.1"), "second");
}

TEST_F(LinuxDriverTest, KeepsTheLastRatesWhileItHasNoCounters) {
  pass(10ms);
  link_to("10.1.0.1");
  while (counted_.empty()) pass(250us);
  const Bytes in_a_ms = counted_[TorId(1)];
  shell("nft delete table netdev heliostat_tor0");
  const std::string path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  setenv("PATH", "/nowhere", 1);                 // NOLINT(concurrency-mt-unsafe)
  pass(400ms);
  setenv("PATH", path.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_GT(counted_[TorId(1)], in_a_ms * ((400ms - longest_counter_gap(site_->fabric)) / 1ms));

  pass(1s);
  counted_.clear();
  pass(100ms);
  EXPECT_THAT(counted_, testing::IsEmpty());
}

TEST_F(LinuxDriverTest, SendsOverAnotherPairsCircuitWhileItsOwnPathHasAQueue) {
  tors_[TorId(0)].relay = true;
  restart();
  shell("tc qdisc add dev static root tbf rate 8bit burst 1100 limit 10000000");
  light(kFirst, 1h, {.transit = true});
  light({kSecond.spine, TorId(0), TorId(3)});
  const auto links_after = [&](int windows) {
    for (int window = 0; window < windows; ++window) {
      send("10.2.0.1");
      pass(50ms);
    }
    return links_of_burst("10.2.0.1");
  };
  EXPECT_THAT(links_after(12), testing::ElementsAre("first"));
  EXPECT_THAT(counted_, testing::ElementsAre(testing::Key(TorId(2))));

  HostOrders orders;
  orders.drains.set({.tor = kFirst.dst}, true);
  driver_->follow(orders);
  EXPECT_THAT(links_after(1), testing::IsEmpty());
  driver_->follow({});
  EXPECT_THAT(links_after(12), testing::ElementsAre("first"));
  driver_->circuit_down(now_, kFirst);
  EXPECT_THAT(links_after(0), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, RelaysByTheDestinationsOwnCircuitOrTheStaticPathAndCountsNothing) {
  tors_[TorId(0)].relay = true;
  shell("sysctl -qw net.ipv4.conf.all.forwarding=0");
  restart();
  EXPECT_FALSE(driver_->intake(kFirst.spine).transit);
  EXPECT_THAT(driver_->limits(), testing::Contains(testing::HasSubstr("relays nothing")));
  shell("sysctl -qw net.ipv4.conf.all.forwarding=1 net.ipv6.conf.all.forwarding=1");
  pass(200ms);
  EXPECT_TRUE(driver_->intake(kFirst.spine).transit);

  light(kSecond);
  EXPECT_EQ(link_of_transit(1), "second");
  EXPECT_EQ(link_of_transit(2), "static");
  pass(10ms);
  EXPECT_THAT(counted_, testing::IsEmpty());

  // Its own packets for that ToR now all take a first hop, but transit gets no second.
  light({kFirst.spine, TorId(0), TorId(3)}, 1h, {.transit = true});
  crowd_static_link();
  EXPECT_THAT(links_of_burst("10.2.0.1"), testing::ElementsAre("first"));
  EXPECT_EQ(link_of_transit(2), "static");
}

TEST_F(LinuxDriverTest, OutlastsFlushesAtAnyMoment) {
  light(kFirst);
  std::atomic<bool> flushing = true;
  const std::jthread firewall([&] {
    shell("for round in $(seq 60); do nft flush ruleset; done");
    flushing = false;
  });
  while (flushing) pass(1ms);
  pass(1s);
  EXPECT_THAT(faults(), testing::IsEmpty());
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

TEST_F(LinuxDriverTest, StartsWithoutAMissingInterfaceAndNamesIt) {
  tors_[TorId(0)].circuit_interfaces[1] = "third";
  restart();
  EXPECT_THAT(faults(), testing::ElementsAre("circuit interface third of ToR 0 is missing"));
  light(kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

TEST_F(LinuxDriverTest, KnowsAnInterfaceByAnyOfItsNames) {
  shell("ip link property add dev static altname enp1s0 && ip link property add dev first altname enp2s0");
  tors_[TorId(0)].static_interfaces = {"enp1s0"};
  tors_[TorId(0)].circuit_interfaces[0] = "enp2s0";
  restart();
  light(kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
  shell("ip link property del dev static altname enp1s0");
  pass(100ms);
  EXPECT_THAT(faults(), testing::ElementsAre("static interface enp1s0 of ToR 0 is missing"));
}

TEST_F(LinuxDriverTest, RefusesAMachineThatHasNoneOfItsInterfaces) {
  tors_[TorId(0)].static_interfaces = {"third"};
  tors_[TorId(0)].circuit_interfaces = {"fourth", "fifth"};
  EXPECT_THAT(open().error().message, testing::HasSubstr("no network interface \"third\""));
}

TEST_F(LinuxDriverTest, KeepsAFamilyThatTheReceiverRefusesOffThatCircuit) {
  light(kFirst, 1h, {.ipv6 = false});
  light({kSecond.spine, TorId(0), TorId(2)}, 1h, {.ipv4 = false});
  for (const char* command : {"true", "nft flush ruleset", "nft list ruleset | nft -f -"}) {
    shell(command);
    pass(1ms);
    EXPECT_EQ(link_to("10.1.0.1"), "first") << command;
    EXPECT_EQ(link_to("fd00:1::1"), "static") << command;
    EXPECT_EQ(link_to("10.2.0.1"), "static") << command;
    EXPECT_EQ(link_to("fd00:2::1"), "second") << command;
  }
  driver_->circuit_down(now_, kFirst);
  light(kFirst);
  EXPECT_EQ(link_to("fd00:1::1"), "first");
}

TEST_F(LinuxDriverTest, KeepsPacketsThatAreTooLargeForEitherEndOffTheCircuit) {
  constexpr std::size_t kHeaders = 28;
  light(kFirst, 1h, {.mtu = 1400});
  EXPECT_EQ(link_to("10.1.0.1", 1400 - kHeaders), "first");
  EXPECT_EQ(link_to("10.1.0.1", 1401 - kHeaders), "static");
  shell("ip link set first mtu 1300");
  pass(1ms);
  EXPECT_EQ(link_to("10.1.0.1", 1300 - kHeaders), "first");
  EXPECT_EQ(link_to("10.1.0.1", 1301 - kHeaders), "static");
  shell("nft list ruleset | nft -f -");
}

TEST_F(LinuxDriverTest, GivesWhatOneOfAPairsCircuitsRefusesToAnother) {
  light(kFirst, 1h, {.mtu = 900});
  light(kSecond, 1h, {.ipv6 = false});
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("second"));
  light(kFirst);
  EXPECT_THAT(links_to("fd00:1::1"), testing::ElementsAre("first"));
  EXPECT_THAT(links_to("10.1.0.1"), testing::ElementsAre("first", "second"));
  driver_->circuit_down(now_, kFirst);
  EXPECT_THAT(links_to("fd00:1::1"), testing::ElementsAre("static"));
}

TEST_F(LinuxDriverTest, IsNarrowWhereItRefusesSomeOfWhatItsRackIsSent) {
  EXPECT_FALSE(driver_->intake(kFirst.spine).narrow);
  shell("ip link set first mtu 1400 && sysctl -qw net.ipv6.conf.second.disable_ipv6=1");
  pass(100ms);
  EXPECT_TRUE(driver_->intake(kFirst.spine).narrow);
  EXPECT_TRUE(driver_->intake(kSecond.spine).narrow);
}

TEST_F(LinuxDriverTest, ANewReceiversLimitsHoldForPacketsThatAreAlreadyPassingTheRules) {
  constexpr Circuit kUnlimited{kFirst.spine, TorId(0), TorId(2)};
  for (int move = 0; move < 60; ++move) {
    light(kUnlimited);
    driver_->circuit_down(now_, kUnlimited);
    std::latch sending(1);
    const std::jthread flood([&](const std::stop_token& stop) {
      const Descriptor sender(socket(AF_INET, SOCK_DGRAM, 0));
      const sockaddr_in to{AF_INET, htons(9), {htonl(0x0a01'0001)}};
      const std::array<char, 1400> payload{};
      for (sending.count_down(); !stop.stop_requested();)
        sendto(sender.get(), &payload, payload.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to));
    });
    sending.wait();
    light(kFirst, 1h, move % 2 == 0 ? Intake{.mtu = 1300} : Intake{.ipv4 = false});
    driver_->circuit_down(now_, kFirst);
    ASSERT_LT(recv(taps_[1].get(), nullptr, 0, MSG_TRUNC | MSG_DONTWAIT), 1400) << "in move " << move;
  }
}

TEST_F(LinuxDriverTest, SaysWhatEachInterfaceCanReceiveAndWhy) {
  const auto after = [&](const std::string& command) {
    shell(command);
    pass(100ms);
    return driver_->intake(kFirst.spine);
  };
  const auto says = [](const char* why) { return testing::Contains(testing::EndsWith(why)); };
  EXPECT_EQ(after("true"), Intake{.mtu = 1500});
  EXPECT_THAT(driver_->limits(), testing::IsEmpty());
  EXPECT_EQ(after("ip link set first mtu 1400"), (Intake{.mtu = 1400, .narrow = true}));
  EXPECT_THAT(driver_->limits(), says("first of ToR 0 has an MTU of 1400, not 1500"));
  EXPECT_FALSE(after("sysctl -qw net.ipv4.conf.all.rp_filter=2").ipv4);
  EXPECT_THAT(driver_->limits(), says("first of ToR 0 has rp_filter on"));
  EXPECT_TRUE(after("sysctl -qw net.ipv4.conf.all.rp_filter=0 net.ipv4.conf.all.forwarding=1").ipv4);
  EXPECT_FALSE(after("sysctl -qw net.ipv4.conf.first.forwarding=0 net.ipv4.conf.static.forwarding=1").ipv4);
  EXPECT_EQ(after("sysctl -qw net.ipv4.conf.first.forwarding=1 net.ipv6.conf.first.disable_ipv6=1"),
            (Intake{.mtu = 1400, .ipv6 = false, .narrow = true}));
  EXPECT_THAT(driver_->limits(), says("first of ToR 0 has IPv6 off"));
  EXPECT_EQ(after("sysctl -qw net.ipv4.conf.first.rp_filter=1"), Intake::nothing(InterfaceState::kUp));
  shell("sysctl -qw net.ipv4.conf.first.rp_filter=0");
  EXPECT_EQ(after("ip link set first-far down"), Intake::nothing(InterfaceState::kNoCarrier));
  EXPECT_TRUE(after("ip link set first-far up").any());
  EXPECT_EQ(after("ip link set first down"), Intake::nothing(InterfaceState::kDown));
  EXPECT_EQ(driver_->intake(kSecond.spine), Intake{.mtu = 1500});
}

TEST_F(LinuxDriverTest, SteersFromATunnelAsFromEthernetIfItMay) {
  tors_[TorId(0)].bypass_tunnels = true;
  restart();
  make_tunnel("static");
  add_addresses("static");
  pass(1ms);
  light(kFirst, 1h, {.mtu = 1400});
  for (const char* command : {"true", "nft list ruleset | nft -f -"}) {
    shell(command);
    pass(1ms);
    EXPECT_EQ(link_to("10.1.0.1", 1400 - 28), "first");
    EXPECT_EQ(link_to("10.1.0.1", 1401 - 28), "static");
    EXPECT_EQ(link_to("fd00:1::1"), "first");
    EXPECT_EQ(link_to("10.2.0.1"), "static");
  }
  pass(10ms);
  EXPECT_GT(counted_[TorId(1)], Bytes());
  EXPECT_THAT(driver_->limits(), testing::IsEmpty());
  driver_->circuit_down(now_, kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  date_error_ = -2h;
  light(kSecond);
  EXPECT_EQ(link_to("10.1.0.1"), "static") << "without a lease";
  EXPECT_EQ(link_to("fd00:1::1"), "static") << "without a lease";
}

// The kernel takes one from the hop limit as it adds the header.
TEST_F(LinuxDriverTest, LeavesInATunnelThePacketsThatCannotSpareAHop) {
  tors_[TorId(0)].bypass_tunnels = true;
  restart();
  make_tunnel("static");
  add_addresses("static");
  pass(1ms);
  light(kFirst);
  for (const auto& [hops, link] : {std::pair(1, "static"), {2, "static"}, {3, "first"}, {255, "static"}}) {
    shell(fmt::format("sysctl -qw net.ipv4.ip_default_ttl={0} net.ipv6.conf.static.hop_limit={0}", hops));
    EXPECT_EQ(link_to("10.1.0.1"), link) << hops;
    EXPECT_EQ(link_to("fd00:1::1"), link) << hops;
  }
}

TEST_F(LinuxDriverTest, DoesNotUseACircuitInterfaceThatIsNotEthernetAndNamesIt) {
  make_tunnel("first");
  pass(1ms);
  light(kFirst);
  EXPECT_EQ(link_to("10.1.0.1"), "static");
  EXPECT_FALSE(driver_->intake(kFirst.spine).any());
  EXPECT_THAT(faults(), testing::ElementsAre("circuit interface first of ToR 0 is not Ethernet"));
}

// The tag would cross the circuit too, and the receiver would discard the frame.
TEST_F(LinuxDriverTest, LeavesTaggedFramesOnTheirStaticInterface) {
  shell(
      "ip link add rack up type veth peer name rack-far && ip link set rack-far up && ip link add bridge up "
      "type bridge && ip link set rack master bridge && ip link set static master bridge");
  light(kFirst);
  const auto link_of = [&](std::vector<std::uint8_t> tag) {
    std::vector<std::uint8_t> frame{2, 0, 0, 0, 0, 1, 2, 0, 0, 0, 0, 2};
    frame.insert(frame.end(), tag.begin(), tag.end());
    frame.insert(frame.end(),
                 {8, 0, 0x45, 0, 4, 0, 0, 0, 0, 0, 64, 17, 0x62, 0xea, 10, 0, 0, 2, 10, 1, 0, 1});
    frame.resize(frame.size() + 1004);
    const sockaddr_ll to{AF_PACKET, 0, static_cast<int>(interface_index("rack-far").value())};
    const Descriptor sender(socket(AF_PACKET, SOCK_RAW, 0));
    sendto(sender.get(), frame.data(), frame.size(), 0, reinterpret_cast<const sockaddr*>(&to), sizeof(to));
    return next_link();
  };
  EXPECT_EQ(link_of({}), "first");
  EXPECT_EQ(link_of({0x81, 0, 0, 7}), "static");
}

TEST_F(LinuxDriverTest, SaysWhenTheRouteToACircuitsEndMissesTheStaticInterfaces) {
  const auto limits_after = [&](const std::string& command) {
    shell(command);
    pass(100ms);
    return driver_->limits();
  };
  tors_[TorId(1)].prefixes = {"10.1.0.0/16"};
  restart();
  light(kFirst);
  light(kSecond);
  EXPECT_THAT(limits_after("ip link add other up type bridge && ip route add 10.1.0.0/16 dev other"),
              testing::ElementsAre(
                  "ToR 0 routes 10.1.0.0/16, of ToR 1, by other, which is not among its static interfaces"));
  EXPECT_THAT(limits_after("ip link set static master other"), testing::IsEmpty());
  EXPECT_THAT(limits_after("ip route replace unreachable 10.1.0.0/16"),
              testing::ElementsAre("ToR 0 has no route to 10.1.0.0/16, of ToR 1"));
  EXPECT_THAT(limits_after("ip route delete 10.1.0.0/16"), testing::IsEmpty());
}

// A sender may have read a later tors.toml.
TEST_F(LinuxDriverTest, RefusesAFamilyThatItWouldDiscardEvenIfItHasNoPrefixOfIt) {
  shell("sysctl -qw net.ipv6.conf.first.disable_ipv6=1 net.ipv4.conf.second.rp_filter=1");
  tors_[TorId(0)].prefixes = {"10.0.0.0/16"};
  restart();
  EXPECT_EQ(driver_->intake(kFirst.spine), (Intake{.mtu = 1500, .ipv6 = false}));
  EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::EndsWith("has rp_filter on")));
  tors_[TorId(0)].prefixes = {"fd00::/32"};
  restart();
  EXPECT_EQ(driver_->intake(kSecond.spine), (Intake{.mtu = 1500, .ipv4 = false}));
  EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::EndsWith("has IPv6 off")));
}

TEST_F(LinuxDriverTest, LeavesATunnelsPacketsInItAndSaysWhy) {
  light(kFirst);
  for (const int kind : {IFF_TUN, IFF_TAP}) {
    make_tunnel("static", kind);
    add_addresses("static");
    shell("ip link set static arp off");
    pass(1ms);
    EXPECT_EQ(link_to("10.1.0.1"), "static");
    EXPECT_EQ(link_to("fd00:1::1"), "static");
    EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::HasSubstr("bypass the tunnel static")));
  }
  pass(10ms);
  EXPECT_THAT(counted_, testing::ElementsAre(testing::Key(kAllTors)));
}

TEST_F(LinuxDriverTest, NeitherCountsNorDivertsWhatTheHostsFirewallDrops) {
  for (const int priority : {0, 1000}) {
    add_firewall("static", "ip daddr 10.1.0.9 drop", priority);
    restart();
    light(kFirst);
    pass(10ms);
    send("10.1.0.9");
    pass(10ms);
    EXPECT_THAT(counted_, testing::IsEmpty());
    EXPECT_LT(recv(taps_[1].get(), nullptr, 0, MSG_DONTWAIT), 0);
    EXPECT_EQ(link_to("10.1.0.1"), "first");
    shell("nft delete table netdev firewall");
  }
}

TEST_F(LinuxDriverTest, DivertsNothingPastATcFilterUnlessItMay) {
  light(kFirst);
  const auto link_after = [&](const std::string& command) {
    shell(command);
    pass(1ms);
    return link_to("10.1.0.1");
  };
  const std::string filter = " protocol ip u32 match ip dport 7 0xffff flowid 1:1";
  EXPECT_EQ(link_after("tc qdisc add dev static clsact && tc filter add dev static ingress" + filter),
            "first");
  EXPECT_EQ(link_after("tc filter add dev static egress" + filter), "static");
  EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::HasSubstr("bypass a tc filter on static")));
  EXPECT_EQ(link_after("tc filter delete dev static egress"), "first");
  tors_[TorId(0)].bypass_filters = true;
  restart();
  light(kFirst);
  EXPECT_EQ(link_after("tc filter add dev static egress" + filter), "first");
}

TEST_F(LinuxDriverTest, DivertsNothingPastWhatLiesBeneathAStaticInterface) {
  bridge_static_link();
  tors_[TorId(0)].static_interfaces = {"over"};
  restart();
  light(kFirst);
  const auto expect_kept_off_until = [&](const char* why, const char* undoing) {
    pass(100ms);
    EXPECT_EQ(link_to("10.1.0.1"), "static") << why;
    EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::HasSubstr(why)));
    shell(undoing);
    pass(100ms);
    EXPECT_EQ(link_to("10.1.0.1"), "first") << why;
  };
  add_firewall("more", "udp dport 7 drop");
  expect_kept_off_until("table firewall on more", "nft delete table netdev firewall");
  shell("echo 'table bridge walls { chain out { type filter hook output priority 0; }; }' | nft -f -");
  expect_kept_off_until("table walls on over", "nft delete table bridge walls");
  shell("ip tuntap add dev secret mode tap && ip link set secret master over");
  expect_kept_off_until("the tunnel secret", "ip link delete secret");
}

TEST_F(LinuxDriverTest, CountsAndDivertsOnceWhatABridgeWouldFlood) {
  bridge_static_link();
  tors_[TorId(0)].static_interfaces = {"static", "more"};
  restart();
  light(kFirst);
  pass(10ms);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
  EXPECT_LT(recv(taps_[1].get(), nullptr, 0, MSG_DONTWAIT), 0);
  pass(10ms);
  EXPECT_EQ(counted_[TorId(1)], Bytes(kPayload + 42));
}

TEST_F(LinuxDriverTest, LeavesEveryPacketsMarkAlone) {
  shell(
      "echo 'table inet marks { chain out { type filter hook postrouting priority 0; meta mark set 77; }; }' "
      "| nft -f -");
  light(kFirst);
  for (const auto& [address, link] : {std::pair("10.1.0.1", "first"), {"10.2.0.1", "static"}}) {
    shell(
        fmt::format("echo 'table netdev far {{ chain in {{ type filter hook ingress device \"{}-far\" "
                    "priority 0; meta mark 77 counter; }}; }}' | nft -f -",
                    link));
    EXPECT_EQ(link_to(address), link);
    shell("nft list table netdev far | grep -q 'packets [1-9]' && nft delete table netdev far");
  }
}

TEST_F(LinuxDriverTest, NeitherCountsNorDivertsWhatItOnlyPassesAlongTheStaticNetwork) {
  shell(
      "sysctl -qw net.ipv4.conf.all.forwarding=1 net.ipv4.conf.all.send_redirects=0 "
      "net.ipv4.conf.static.send_redirects=0");
  light(kFirst);
  pass(10ms);
  EXPECT_EQ(link_of_transit(1, "static"), "static");
  EXPECT_EQ(link_of_transit(1, "static", 99), "static") << "from beyond the racks";
  pass(10ms);
  EXPECT_THAT(counted_, testing::IsEmpty());
  EXPECT_EQ(link_of_transit(1, "static", 0), "first") << "from a server of its own on that link";
}

TEST_F(LinuxDriverTest, StopsLendingToARelayThatSendsItsPacketsBack) {
  start_relaying();
  light(kFirst, 1h, {.transit = true});
  crowd_static_link();
  EXPECT_THAT(links_of_burst("10.2.0.1"), testing::ElementsAre("first"));
  for (int packet = 0; packet < 3; ++packet) EXPECT_EQ(link_of_transit(2, "static", 0), "first");
  EXPECT_EQ(link_of_transit(2, "static", 0, 62), "static");  // It has passed this ToR and the relay.
  EXPECT_EQ(link_of_transit(2, "static", 0), "static");
  shell("nft list ruleset | nft -f -");
}

TEST_F(LinuxDriverTest, GoesOnLendingWhenAServerOnAStaticLinkChangesItsHopLimit) {
  start_relaying();
  light(kFirst, 1h, {.transit = true});
  crowd_static_link();
  ASSERT_THAT(links_of_burst("10.2.0.1"), testing::ElementsAre("first"));
  ASSERT_EQ(link_of_transit(2, "static", 0), "first");
  for (int packet = 0; packet < 2; ++packet) {
    EXPECT_EQ(link_of_transit(2, "static", 0, 128), "first");
    EXPECT_EQ(link_of_transit(2, "static", 0, 60, 7), "first") << "a lower one, in another flow";
  }
  EXPECT_EQ(link_of_transit(2, "static", 0, 126), "static") << "a true return";
}

TEST_F(LinuxDriverTest, ARelaySaysWhichRacksItHasNoRouteToAndIsLentNothingForThose) {
  start_relaying();
  EXPECT_EQ(driver_->intake(kFirst.spine).unrouted, 0);
  shell("ip route add unreachable 10.2.0.0/16");
  pass(1ms);
  const Intake relay = driver_->intake(kFirst.spine);
  EXPECT_EQ(relay.unrouted, Intake::bit_of(TorId(2)));
  shell("ip route delete 10.2.0.0/16");
  light(kFirst, 1h, relay);
  crowd_static_link();
  EXPECT_THAT(links_of_burst("10.2.0.1"), testing::ElementsAre("static"));
  EXPECT_EQ(driver_->intake(kFirst.spine).unrouted, 0);
}

TEST_F(LinuxDriverTest, KeepsTheClustersOwnConnectionsOffCircuits) {
  tors_[TorId(0)].cluster_endpoints = {{"10.1.0.9", 9339}, {"10.0.0.1", 7400}, {"", 7401}};
  std::set<Address> moved;
  tors_[TorId(0)].new_endpoints = [&] { return std::exchange(moved, {}); };
  restart();
  light(kFirst);
  const auto takes_circuit = [&](std::uint16_t from, std::uint32_t host, std::uint16_t port) {
    const Descriptor sender(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0));
    const sockaddr_in near{AF_INET, htons(from)};
    const sockaddr_in far{AF_INET, htons(port), {htonl(0x0a01'0000 + host)}};
    EXPECT_EQ(bind(sender.get(), reinterpret_cast<const sockaddr*>(&near), sizeof(near)), 0);
    std::ignore = connect(sender.get(), reinterpret_cast<const sockaddr*>(&far), sizeof(far));
    std::array<pollfd, 2> taps{{{taps_[0].get(), POLLIN}, {taps_[1].get(), POLLIN}}};
    EXPECT_GT(poll(taps.data(), taps.size(), 10'000), 0);
    std::ignore = recv(taps[0].fd, nullptr, 0, MSG_DONTWAIT);
    return recv(taps[1].fd, nullptr, 0, MSG_DONTWAIT) == 0;
  };
  EXPECT_FALSE(takes_circuit(0, 9, 9339));
  EXPECT_FALSE(takes_circuit(7400, 8, 80));
  EXPECT_FALSE(takes_circuit(0, 8, 7401));
  EXPECT_TRUE(takes_circuit(0, 8, 9339));
  EXPECT_TRUE(takes_circuit(0, 9, 80));
  moved = {{"10.1.0.8", 9339}};
  pass(100ms);
  EXPECT_FALSE(takes_circuit(0, 8, 9339));
  EXPECT_FALSE(takes_circuit(0, 9, 9339));
  EXPECT_TRUE(takes_circuit(0, 9, 80));
}

// Expected to fail (bug 74): nothing checks the lease of a packet that has passed the rules. A queue holds it
// here, as a stopped core would.
TEST_F(LinuxDriverTest, SendsNothingThatWasHeldUpBeyondTheLeaseOfADeadAgent) {
  shell("tc qdisc add dev first root tbf rate 8bit burst 1100 limit 10000");
  light(kFirst);
  ASSERT_EQ(link_to("10.1.0.1"), "first");
  send("10.1.0.1");
  shell("nft flush set netdev heliostat_tor0 leases");
  ASSERT_EQ(link_to("10.1.0.1"), "static");
  shell("tc qdisc change dev first root tbf rate 1gbit burst 10000 limit 10000");
  shell("ip route add 192.0.2.0/24 dev first");
  send("192.0.2.1", 1);  // It wakes the queue.
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(next_link(), "first") << "it was sent late", "it was sent late");
}

TEST_F(LinuxDriverTest, TakesNoCircuitWhosePacketsItsFirewallDrops) {
  for (const auto& [family, hook] :
       {std::pair{"inet", "prerouting"}, {"ip", "input"}, {"netdev", "ingress device first"}}) {
    restart();
    shell(
        fmt::format("echo 'table {} walls {{ chain in {{ type filter hook {} priority 0; iifname first drop; "
                    "}}; }}' | nft -f -",
                    family, hook));
    EXPECT_LE(bring_for(3s), 5) << hook;
    EXPECT_FALSE(driver_->intake(kFirst.spine).any());
    EXPECT_TRUE(driver_->intake(kSecond.spine).ipv4);
    EXPECT_THAT(
        faults(),
        testing::ElementsAre("circuit interface first of ToR 0 brings IPv4 packets that the firewall drops"));
    shell(fmt::format("nft delete table {} walls", family));
  }
  bring_for(4s);
  EXPECT_EQ(bring_for(1s), 10);
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, KeepsACircuitWhosePacketsItsFirewallDropsFromAnywhere) {
  shell(
      "echo 'table inet walls { chain in { type filter hook input priority 0; policy drop; }; }' | nft -f -");
  EXPECT_GE(bring_for(3s), 28);
  EXPECT_THAT(faults(), testing::IsEmpty());
  EXPECT_THAT(driver_->limits(), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, KeepsACircuitWhosePacketsAreDroppedAsTheyEnterAnyInterface) {
  shell(
      "echo 'table netdev walls { chain in { type filter hook ingress devices = { static, first } priority "
      "0; policy drop; }; }' | nft -f -");
  EXPECT_GE(bring_for(3s), 28);
}

TEST_F(LinuxDriverTest, BlamesNoCircuitForRareDropsWhileOtherTrafficPasses) {
  shell(
      "echo 'table inet walls { chain in { type filter hook input priority 0; ip saddr 10.5.0.2 drop; }; }' "
      "| nft -f -");
  int closed = 0;
  for (int period = 0; period < 600; ++period) {
    const bool takes = driver_->intake(kFirst.spine).ipv4;
    closed += takes ? 0 : 1;
    if (period % 55 == 0) bring(0, takes ? "first" : "static");
    bring(0, "static", 6);
    pass(100ms);
    ASSERT_THAT(faults(), testing::IsEmpty());
  }
  EXPECT_LE(closed, 21);
}

TEST_F(LinuxDriverTest, RelaysNothingThatItsFirewallWouldDropEvenAfterAFlush) {
  start_relaying();
  shell(
      "echo 'flush ruleset; table inet walls { chain on { type filter hook forward priority 0; policy drop; "
      "}; }' | nft -f -");
  pass(300ms);
  for (int packet = 0; packet < 4; ++packet) {
    bring(2, "first");
    pass(100ms);
  }
  EXPECT_FALSE(driver_->intake(kFirst.spine).transit);
  EXPECT_TRUE(driver_->intake(kFirst.spine).ipv4);
}

TEST_F(LinuxDriverTest, ShowsWhatItsQueuesDropOnEveryPath) {
  light(kFirst);
  shell("for link in static first; do tc qdisc add dev $link root tbf rate 8bit burst 1100 limit 1100; done");
  pass(100ms);
  for (const char* address : {"10.1.0.1", "10.2.0.1"}) {
    const ByteCounter before = driver_->overflow().dropped;
    for (int packet = 0; packet < 2; ++packet) send(address);  // One leaves, and one waits.
    pass(100ms);
    EXPECT_EQ(driver_->overflow().dropped, before);
    for (int packet = 0; packet < 5; ++packet) send(address);
    pass(100ms);
    EXPECT_EQ(driver_->overflow().dropped - before, Bytes(5 * 1500));
  }
  const ByteCounter before = driver_->overflow().dropped;
  shell("tc qdisc delete dev first root");
  pass(100ms);
  EXPECT_EQ(driver_->overflow().dropped, before) << "a new queue counts from zero";
}

TEST_F(LinuxDriverTest, SeesTheQueuesOfTheCardsBeneathItsInterfaces) {
  bridge_static_link();
  shell("ip link add upper up arp off link first type macvlan");
  tors_[TorId(0)].static_interfaces = {"over"};
  tors_[TorId(0)].circuit_interfaces = {"upper", "second"};
  restart();
  shell("for link in static first; do tc qdisc add dev $link root tbf rate 8bit burst 1100 limit 1100; done");
  pass(100ms);
  for (int packet = 0; packet < 7; ++packet) send("10.1.0.1");
  pass(100ms);
  EXPECT_GE(driver_->overflow().dropped - ByteCounter(), Bytes(5 * 1500));
  EXPECT_GT(driver_->overflow().queued, Bytes());
  light(kFirst);
  for (int packet = 0; packet < 2; ++packet) send("10.1.0.1");
  driver_->circuit_down(now_, kFirst);
  pass(100ms);
  EXPECT_TRUE(driver_->draining(kFirst.spine, kFirst.src));
}

TEST_F(LinuxDriverTest, DrainsTheCardBeneathACircuitInterfaceThatIsATunnel) {
  shell(
      "ip link set first mtu 1600 && ip address add 192.0.2.1/24 dev first && "
      "ip link add upper up arp off type vxlan id 1 remote 192.0.2.2 dev first dstport 4789");
  tors_[TorId(0)].circuit_interfaces = {"upper", "second"};
  restart();
  light(kFirst);
  ASSERT_EQ(link_to("10.1.0.1"), "first");
  shell("tc qdisc add dev first root tbf rate 8bit burst 1200 limit 10000");
  for (int packet = 0; packet < 3; ++packet) send("10.1.0.1");
  driver_->circuit_down(now_, kFirst);
  pass(200ms);
  EXPECT_TRUE(driver_->draining(kFirst.spine, kFirst.src));
  shell("tc qdisc delete dev first root");
  pass(2ms);
  EXPECT_FALSE(driver_->draining(kFirst.spine, kFirst.src));
}

TEST_F(LinuxDriverTest, GivesACardThatItCannotSeeAnEighthOfALeaseToDrain) {
  shell("ip link add unbound up type vxlan id 1 remote 192.0.2.2 dstport 4789");
  const Descriptor ours = open_file("/proc/thread-self/ns/net", O_RDONLY).value();
  ASSERT_EQ(unshare(CLONE_NEWNET), 0);
  const Descriptor other = open_file("/proc/thread-self/ns/net", O_RDONLY).value();
  shell(
      fmt::format("ip link add card up type veth peer name card-far && ip link set card-far up && "
                  "ip link add upper link card type macvlan && ip link set upper netns /proc/{}/fd/{}",
                  getpid(), ours.get()));
  ASSERT_EQ(setns(ours.get(), CLONE_NEWNET), 0);
  shell("ip link set upper addrgenmode none && ip link set upper up");
  tors_[TorId(0)].circuit_interfaces = {"upper", "unbound"};
  restart();
  for (const Circuit& circuit : {kFirst, kSecond}) {
    light(circuit);
    driver_->circuit_down(now_, circuit);
    pass(124ms);
    EXPECT_TRUE(driver_->draining(circuit.spine, circuit.src));
    pass(3ms);
    EXPECT_FALSE(driver_->draining(circuit.spine, circuit.src));
  }
}

// The firewall beneath `upper` has so many rules that it holds a core up, after the tap has seen the packet.
TEST_F(LinuxDriverTest, AGracePeriodOutlastsAPacketThoughTheKernelRefusesItsBarrier) {
  std::vector<int> cores = allowed_cores();
  if (cores.size() < 2) GTEST_SKIP() << "one core cannot hold a packet up and run the agent";
  const int senders_core = cores.back();
  cores.pop_back();
  shell(
      "ip link add upper up arp off link first type macvlan && ip route add 10.9.0.0/16 dev upper && "
      "many() { yes \"$1\" | head -n $2; } && (echo 'table netdev slow { chain c {'; many 'mark 1' 300; "
      "echo '}; chain b {'; many 'jump c' 200; echo '}; chain a { type filter hook egress device first "
      "priority 0; meta length < 1000 accept'; many 'jump b' 200; echo '}; }') | nft -f -");
  listen("second", "upper");
  std::jthread sender;
  std::jthread([&] {
    sender = std::jthread([&] {
      keep_to_cores(std::span(&senders_core, 1));
      send("10.9.0.1");
    });
    keep_to_cores(cores);
    ASSERT_TRUE(refuse_barriers());
    ASSERT_EQ(next_link(), "second");
    start_grace_period().wait();
    EXPECT_EQ(packets_on("first"), 1);
  }).join();
}

// Expected to fail (bug 2414).
TEST_F(LinuxDriverTest, ACircuitCarriesWhatHasNoStaticRoute) {
  light(kFirst);
  ASSERT_EQ(link_to("10.1.0.1"), "first");
  shell("ip address delete 10.0.0.1/8 dev static && ip address add 10.0.0.1/16 dev static");
  pass(1s);
  EXPECT_NONFATAL_FAILURE(send("10.1.0.1"), "sendto");
}

TEST_F(LinuxDriverTest, ACircuitCarriesWhatIsRoutedToAGroupOfDeadNextHops) {
  shell(
      "ip link set static arp on && ip nexthop add id 1 via 10.200.0.1 dev static && "
      "ip nexthop add id 2 via 10.200.0.2 dev static && ip nexthop add id 3 group 1/2 && "
      "ip route add 10.1.0.0/16 nhid 3");
  light(kFirst);
  send("10.1.0.1");
  pass(1s);
  EXPECT_EQ(packets_on("first"), 1);
  EXPECT_THAT(links_of_burst("10.1.0.1"), testing::ElementsAre("first"));

  shell("ip neighbour replace 10.200.0.2 lladdr 02:00:00:00:00:09 dev static");
  pass(200ms);
  shell("! ip neighbour show 10.200.0.1 | grep lladdr");
  shell("ip neighbour show 10.200.0.2 | grep -q PERMANENT");
}

// Expected to fail (bug 2819).
TEST_F(LinuxDriverTest, NoticesAFirewallThatDropsASmallPartOfWhatACircuitBrings) {
  shell(
      "echo 'table inet walls { chain in { type filter hook input priority 0; iifname first ip saddr "
      "10.5.0.2 drop; }; }' | nft -f -");
  for (int period = 0; period < 10; ++period) {
    for (const std::uint16_t src : {5, 6, 7}) bring(0, "first", src);
    pass(100ms);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(driver_->intake(kFirst.spine).ipv4) << "it goes unseen",
                          "it goes unseen");
}

// Expected to fail (bug 3057).
TEST_F(LinuxDriverTest, GoesOnLendingWhenAFlowLowersItsHopLimit) {
  start_relaying();
  light(kFirst, 1h, {.transit = true});
  crowd_static_link();
  ASSERT_THAT(links_of_burst("10.2.0.1"), testing::ElementsAre("first"));
  ASSERT_EQ(link_of_transit(2, "static", 0), "first");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(link_of_transit(2, "static", 0, 40), "first") << "no relay", "no relay");
}

// No virtual interface does IPsec itself, so the kernel's word on the card is made up here.
TEST_F(LinuxDriverTest, DivertsNothingPastACardThatDoesIpsecItself) {
  bridge_static_link();
  const xfrm_user_offload offload{.ifindex = static_cast<int>(interface_index("more").value())};
  Netlink route = Netlink::open(NETLINK_ROUTE).value();
  EgressFilters filters = EgressFilters::open().value();
  for (const auto& [type, size] : {std::pair{XFRM_MSG_NEWSA, sizeof(xfrm_usersa_info)},
                                   {XFRM_MSG_NEWPOLICY, sizeof(xfrm_userpolicy_info)}}) {
    alignas(nlmsghdr) std::array<char, 512> bytes{};
    nlmsghdr* message = mnl_nlmsg_put_header(bytes.data());
    message->nlmsg_type = type;
    mnl_nlmsg_put_extra_header(message, size);
    EXPECT_EQ(offloading_card(*message), 0);
    mnl_attr_put(message, XFRMA_OFFLOAD_DEV, sizeof(offload), &offload);
    const StaticExits exits = choose_exits({.static_interfaces = {"over"}}, TorId(0),
                                           read_links(route).value(), {offloading_card(*message)}, filters)
                                  .value();
    EXPECT_THAT(exits.names, testing::IsEmpty());
    EXPECT_THAT(exits.limits, testing::ElementsAre(testing::HasSubstr("IPsec that more does itself")));
  }
}

TEST_F(LinuxDriverTest, KeepsItsCircuitsBesideIpsecThatTheKernelDoes) {
  if (!Netlink::open(NETLINK_XFRM)) GTEST_SKIP() << "this kernel has no IPsec";
  IpsecOffloads offloads = IpsecOffloads::open().value();
  EXPECT_THAT(offloads.cards().value(), testing::IsEmpty());
  EXPECT_FALSE(offloads.changed());
  light(kFirst);
  shell("ip xfrm policy add dst 10.1.0.0/16 dir out");
  EXPECT_TRUE(offloads.changed());
  pass(1ms);
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

TEST_F(LinuxDriverTest, NamesAStaticLinkThatIsBrokenAndCountsItsSpinesAsLost) {
  EXPECT_THAT(driver_->lost_spines(), testing::IsEmpty());
  shell("ip link set static-far down");
  pass(100ms);
  EXPECT_THAT(faults(), testing::ElementsAre("static interface static of ToR 0 has no carrier"));
  EXPECT_THAT(driver_->lost_spines(), testing::ElementsAre(SpineId(0), SpineId(1)));
}

TEST_F(LinuxDriverTest, NamesADeadNextHopToACircuitsEnd) {
  shell("ip link set static arp on && ip route add 10.1.0.0/16 via 10.200.0.1");
  light(kFirst);
  send("10.1.0.1");
  pass(1s);
  EXPECT_THAT(faults(), testing::ElementsAre(testing::HasSubstr("next hop on static to 10.1.0.0/16")));
  shell("ip neighbour replace 10.200.0.1 lladdr 02:00:00:00:00:09 dev static");
  pass(100ms);
  EXPECT_THAT(faults(), testing::IsEmpty());
}

TEST_F(LinuxDriverTest, ACircuitCarriesWhatIsRoutedToAStaticLinkWithNoCarrier) {
  light(kFirst);
  add_firewall("static", "ip daddr 10.1.0.9 drop");
  shell("ip link set static arp on && ip link set static-far down");
  for (const char* address : {"10.1.0.9", "10.1.0.1", "fd00:1::1"}) send(address);
  pass(200ms);
  EXPECT_EQ(packets_on("first"), 2) << "all but the forbidden one";
  pass(2s);
  send("10.1.0.1");
  EXPECT_EQ(packets_on("first"), 1);
  shell("ip link set static-far up");
  pass(200ms);
  shell("! ip neighbour | grep lladdr");
}

TEST_F(LinuxDriverTest, ACircuitCarriesWhatIsRoutedToADeadNextHopUntilThatAnswers) {
  route_by_gateway();
  light(kFirst);
  for (const char* address : {"10.1.0.1", "fd00:1::1", "10.2.0.1", "fd00:2::1"}) send(address);
  pass(3s);
  EXPECT_EQ(packets_on("first"), 2);
  EXPECT_EQ(packets_on("static"), 0) << "a switch would flood them";
  EXPECT_THAT(faults(), testing::ElementsAre(testing::HasSubstr("next hop")));

  // An answer to ARP, which the kernel would ignore just now.
  constexpr auto kAnswer = std::to_array<std::uint8_t>(
      {0, 1, 8, 0, 6, 4, 0, 2, 2, 0, 0, 0, 0, 9, 10, 200, 0, 1, 2, 0, 0, 0, 0, 0, 10, 0, 0, 1});
  const sockaddr_ll to{
      AF_PACKET, htons(0x0806), static_cast<int>(interface_index("static-far").value()), 0, 0, 6, {2}};
  const auto resolved = [] {
    Netlink route = Netlink::open(NETLINK_ROUTE).value();
    return !retry_unresolved_gateway(route, find_route(route, "10.2.0.0/16"));
  };
  for (int tries = 0; tries < 4 && !resolved(); ++tries) {
    sendto(taps_[0].get(), kAnswer.data(), kAnswer.size(), 0, reinterpret_cast<const sockaddr*>(&to),
           sizeof(to));
    pass(100ms);
  }
  ASSERT_TRUE(resolved());
  EXPECT_EQ(link_to("10.2.0.1"), "static");
}

TEST_F(LinuxDriverTest, HidesNoDeadNextHopThatTheKernelWouldAvoid) {
  shell(
      "ip link set static arp on && ip neighbour add 10.200.0.2 lladdr 02:00:00:00:00:09 dev static && "
      "ip route add 10.2.0.0/16 nexthop via 10.200.0.1 nexthop via 10.200.0.2 && "
      "ip route add 10.1.0.0/16 via 10.200.0.1 && sysctl -qw net.ipv4.fib_multipath_use_neigh=1");
  send("10.1.0.1");
  pass(1s);
  shell("! ip neighbour show 10.200.0.1 | grep lladdr");
}

TEST_F(LinuxDriverTest, HidesNoDeadMemberOfAGroupOfNextHops) {
  shell(
      "ip link set static arp on && ip neighbour add 10.200.0.2 lladdr 02:00:00:00:00:09 dev static && "
      "ip nexthop add id 1 via 10.200.0.1 dev static && "
      "ip nexthop add id 2 via 10.200.0.2 dev static && ip nexthop add id 3 group 1/2 && "
      "ip route add 10.2.0.0/16 nhid 3 && ip route add 10.1.0.0/16 nhid 1");
  send("10.1.0.1");
  pass(1s);
  shell("! ip neighbour show 10.200.0.1 | grep lladdr");
}

TEST_F(LinuxDriverTest, AsksTheBridgeOfAStaticPortWhetherTheToRForwards) {
  bridge_static_link();
  shell("sysctl -qw net.ipv4.conf.all.forwarding=0 net.ipv4.conf.over.forwarding=1");
  pass(100ms);
  EXPECT_FALSE(driver_->intake(kFirst.spine).ipv4);
}

TEST_F(LinuxDriverTest, RefusesIpv6ThatOnlyItsStaticInterfaceWouldForward) {
  if (!std::filesystem::exists("/proc/sys/net/ipv6/conf/all/force_forwarding"))
    GTEST_SKIP() << "Linux forwards IPv6 by interface only since 6.17";
  shell("sysctl -qw net.ipv6.conf.static.force_forwarding=1 net.ipv6.conf.second.force_forwarding=1");
  pass(100ms);
  EXPECT_FALSE(driver_->intake(kFirst.spine).ipv6);
  EXPECT_TRUE(driver_->intake(kSecond.spine).ipv6);
  EXPECT_THAT(driver_->limits(), testing::ElementsAre(testing::EndsWith("does not forward IPv6")));
}

TEST_F(LinuxDriverTest, TakesInWhatCircuitsBringBeforeItsTableHasLoadedAgain) {
  shell("sysctl -qw net.ipv4.conf.all.forwarding=1 && nft flush ruleset");
  const std::string path = std::getenv("PATH");  // NOLINT(concurrency-mt-unsafe)
  setenv("PATH", "/nowhere", 1);                 // NOLINT(concurrency-mt-unsafe)
  pass(1ms);
  setenv("PATH", path.c_str(), 1);  // NOLINT(concurrency-mt-unsafe)
  EXPECT_EQ(link_of_transit(2), "static");
}

TEST_F(LinuxDriverTest, TellsALargeChangeToAnotherTableFromOneThatHidesAChangeToItsOwn) {
  const auto reloads_after = [&](std::string_view last_line) {
    shell(
        fmt::format("(echo 'table inet other {{ set many {{ type mark; }}; }}; flush set inet other many'; "
                    "echo add element inet other many {{ $(seq -s, 5000) }}; echo {}) | nft -f -",
                    last_line));
    Outbox out;
    driver_->advance(now_ += 1ms, out);
    return !out.notes.empty();
  };
  light(kFirst);
  EXPECT_FALSE(reloads_after(""));
  EXPECT_TRUE(reloads_after("flush map netdev heliostat_tor0 circuits"));
  EXPECT_TRUE(reloads_after("flush chain netdev heliostat_tor0 send_0"));
  EXPECT_EQ(link_to("10.1.0.1"), "first");
}

}  // namespace
}  // namespace heliostat
