// The bytes here are version 1 of api/tor.proto. Agents depend on them, so they must not change.
#include "drivers/outside/outside_driver.h"

#include <gmock/gmock.h>
#include <sys/socket.h>
#include <sys/un.h>

#include <boost/algorithm/hex.hpp>

#include "support/driver.h"

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class OutsideDriverTest : public testing::Test, public ArrivalListener {
 protected:
  static constexpr Circuit kCircuit{SpineId(3), TorId(2), TorId(6)};
  static constexpr const char* kHello = "0A020801";
  static constexpr const char* kWelcome =
      "0A0D08021008180220A08D0628FA01";  // ToR 2 of 8, 2 ports, 100 Gb/s, 250 us.
  static constexpr const char* kIdleAt5s = "120508C096B102";
  static constexpr const char* kConfirmation = "1A06080110061801";  // Port 1 to ToR 6, circuit 1.
  static constexpr const char* kRequest = "220408011001";
  static constexpr const char* kRelease = "1A0408011001";

  void SetUp() override { connect_agent(); }
  void TearDown() override { std::filesystem::remove(path_); }

  void connect_agent() {
    agent_ = Descriptor(socket(AF_UNIX, SOCK_SEQPACKET | SOCK_NONBLOCK, 0));
    sockaddr_un address{.sun_family = AF_UNIX};
    path_.copy(address.sun_path, sizeof(address.sun_path) - 1);
    ASSERT_EQ(connect(agent_.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)), 0);
    pass(0s);
  }
  void pass(Duration span) {
    now_ += span;
    for (int tick = 0; tick < 2; ++tick) driver_->advance(now_, out_);
  }
  void say(const std::string& hex) {
    const std::string bytes = boost::algorithm::unhex(hex);
    ASSERT_GT(send(agent_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL), 0);
    pass(0s);
  }
  std::vector<std::string> heard() {
    std::vector<std::string> packets;
    std::array<char, 256> bytes{};
    for (ssize_t size = 0; (size = recv(agent_.get(), bytes.data(), bytes.size(), 0)) > 0;)
      packets.push_back(boost::algorithm::hex(std::string(bytes.data(), size)));
    return packets;
  }
  void light() {
    say(kHello);
    driver_->extend_lease(kCircuit.spine, now_ + 960ms, 1s);
    driver_->circuit_up(now_, kCircuit, GrantId(9));
    say(kIdleAt5s);
  }
  [[nodiscard]] bool draining() const { return driver_->draining(kCircuit.spine, kCircuit.src); }

  void arrived(TorId /*src*/, Time start, Time end, std::span<const ArrivalRun> runs) override {
    for (const ArrivalRun& run : runs) {
      rates_.emplace_back(run.dst, run.bytes / (end - start));
      arrived_ += run.bytes;
    }
  }

  Site site_{tiny_fabric(), {.tors = 8, .hosts = 8}};
  std::string path_ = fmt::format("{}tor-{}.sock", testing::TempDir(), getpid());
  Time now_ = kStart;
  Outbox out_;
  std::unique_ptr<TorDriver> driver_ =
      make_outside_driver(site_, kCircuit.src, AgentSocket::listen(path_).value(), *this, {now_});
  Descriptor agent_;
  std::vector<std::pair<TorId, Rate>> rates_;
  Bytes arrived_;
};

TEST_F(OutsideDriverTest, SaysWhenACircuitIsSlowerThanThePort) {
  Fabric fabric = tiny_fabric();
  fabric.classes.add({.name = "fast", .tors = {{kCircuit.src, kCircuit.src}}, .circuit = gbps(400)});
  const Site site(fabric, site_.layout);
  driver_.reset();
  driver_ = make_outside_driver(site, kCircuit.src, AgentSocket::listen(path_).value(), *this, {now_});
  connect_agent();
  light();
  EXPECT_THAT(heard(), ElementsAre("0A0D0802100818022080B51828FA01", "1A0A08011006180138A08D06", testing::_));
  driver_.reset();
}

TEST_F(OutsideDriverTest, WelcomesConfirmsAndLeasesByTheAgentsClock) {
  light();
  EXPECT_THAT(heard(), ElementsAre(kWelcome, kConfirmation, "120708011090F8E902"));  // Until 5.93 s.
}

TEST_F(OutsideDriverTest, MeasuresRatesByTheAgentsClock) {
  light();
  pass(500us);
  say("120F08A89EB1021206080610C8D0071840");  // 125,000 bytes to ToR 6 by 5.001 s; 64 are queued.
  EXPECT_THAT(rates_,
              testing::AllOf(testing::Not(testing::IsEmpty()), testing::Each(std::pair(TorId(6), gbps(1)))));
  EXPECT_EQ(arrived_, gbps(1) * 500us);  // That rate, once, over the time that passed here.
  EXPECT_EQ(driver_->free_buffer(kCircuit.src), site_.fabric.buffer - Bytes(64));
}

TEST_F(OutsideDriverTest, PassesOnCountsOfBadPackets) {
  say(kHello);
  say("120622040801100C");  // 12 on port 1.
  say("120622040802100C");  // There is no port 2.
  EXPECT_THAT(driver_->take_bad_packets(),
              ElementsAre(testing::FieldsAre(kCircuit.spine, kCircuit.src, 12, testing::_)));
  EXPECT_THAT(out_.notes, testing::Contains(HasSubstr("there is no port 2")));
}

TEST_F(OutsideDriverTest, KeepsTheLastRatesUntilItGivesASilentAgentUp) {
  light();
  pass(500us);
  say("120F08A89EB1021206080610C8D0071840");  // 1 Gb/s to ToR 6.
  for (int tick = 0; tick < 4000; ++tick) {
    if (tick == 2000) agent_ = Descriptor();
    pass(1ms);
  }
  EXPECT_THAT(rates_, testing::Each(std::pair(TorId(6), gbps(1))));
  EXPECT_GT(arrived_, gbps(1) * (4s - longest_counter_gap(site_.fabric)));
  pass(1s);
  rates_.clear();
  pass(1s);
  EXPECT_THAT(rates_, testing::IsEmpty());
}

TEST_F(OutsideDriverTest, DrainsUntilTheReleaseOfThatCircuit) {
  light();
  heard();
  driver_->circuit_down(now_, kCircuit);
  EXPECT_THAT(heard(), ElementsAre(kRequest));
  say("1A0408011007");
  EXPECT_TRUE(draining());
  say(kRelease);
  EXPECT_FALSE(draining());
}

TEST_F(OutsideDriverTest, WaitsOutTheLeaseOfASilentAgent) {
  light();
  driver_->circuit_down(now_, kCircuit);
  driver_->extend_lease(kCircuit.spine, now_ + 1h, 1s);
  pass(959ms);
  EXPECT_TRUE(draining());
  pass(1ms);
  EXPECT_FALSE(draining());
}

TEST_F(OutsideDriverTest, ANewAgentGetsTheCircuitsButCannotReleaseForTheOldOne) {
  light();
  connect_agent();
  say(kHello);
  driver_->circuit_down(now_, kCircuit);
  EXPECT_THAT(heard(), ElementsAre(kWelcome, kConfirmation, kRequest));
  say(kRelease);
  pass(959ms);
  EXPECT_TRUE(draining());
  pass(1ms);
  EXPECT_FALSE(draining());
}

TEST_F(OutsideDriverTest, TellsWhatTheReceiverWouldDiscard) {
  driver_->expect_receiver(kCircuit, {.mtu = 1500, .ipv6 = false});
  light();
  EXPECT_EQ(heard().at(1), "1A0B08011006180120DC0B3001");
}

TEST_F(OutsideDriverTest, AnotherBootGivesOtherCircuitIds) {
  driver_ = make_outside_driver(site_, kCircuit.src, AgentSocket::listen(path_).value(), *this,
                                {now_, Incarnation(7)});
  connect_agent();
  light();
  EXPECT_EQ(heard().at(1), "1A06080110061808");
}

TEST_F(OutsideDriverTest, ARefusalReachesAnAgentThatHasGoneOnSending) {
  for (const Duration delay : {0s, 2s}) {
    const std::string bytes = boost::algorithm::unhex(std::string(kIdleAt5s));
    for (int packet = 0; packet < 3; ++packet) send(agent_.get(), bytes.data(), bytes.size(), 0);
    pass(0s);
    say(kIdleAt5s);
    pass(delay);
    EXPECT_THAT(heard(), ElementsAre(testing::StartsWith("2A")));
    connect_agent();
  }
}

TEST_F(OutsideDriverTest, ASilentAgentIsNamedAndThenMakesWayForTheNext) {
  light();
  heard();
  EXPECT_THAT(driver_->faults(), testing::IsEmpty());
  pass(1s);
  EXPECT_THAT(driver_->faults(), ElementsAre("the outside agent of ToR 2 is silent"));
  EXPECT_FALSE(driver_->intake(kCircuit.spine).any());
  pass(4s);
  EXPECT_THAT(boost::algorithm::unhex(heard().back()), HasSubstr("sent nothing for 5000 ms"));
  EXPECT_THAT(driver_->faults(), ElementsAre("the outside agent of ToR 2 has gone"));
  const Descriptor hung = std::move(agent_);
  connect_agent();
  say(kHello);
  EXPECT_THAT(heard(), ElementsAre(kWelcome, kConfirmation));
  EXPECT_THAT(driver_->faults(), testing::IsEmpty());
}

TEST_F(OutsideDriverTest, ATorThatHasHadNoAgentReceives) {
  pass(1h);
  EXPECT_EQ(driver_->intake(kCircuit.spine), Intake());
  EXPECT_THAT(driver_->faults(), testing::IsEmpty());
  EXPECT_THAT(driver_->limits(), ElementsAre("no outside agent has connected for ToR 2"));
}

TEST_F(OutsideDriverTest, ARestartDoesNotForgetThatThereWasAnAgent) {
  EXPECT_FALSE(out_.keep[KeptPart::kOutsideAgent]);
  say(kHello);
  const KeptRecord whole{out_.keep[KeptPart::kOutsideAgent].value()};
  for (const KeptRecord& record : {whole, KeptRecord{.damaged = true}}) {
    Boot boot{now_};
    boot.kept[KeptPart::kOutsideAgent] = record;
    driver_ = make_outside_driver(site_, kCircuit.src, AgentSocket::listen(path_).value(), *this, boot);
    EXPECT_FALSE(driver_->intake(kCircuit.spine).any());
    EXPECT_THAT(driver_->faults(), ElementsAre("the outside agent of ToR 2 has gone"));
    connect_agent();
    say(kHello);
    EXPECT_EQ(driver_->intake(kCircuit.spine), Intake());
  }
}

TEST_F(OutsideDriverTest, VouchesForNoDrainUntilAnEarlierProcessesLeasesHaveEnded) {
  pass(site_.fabric.control.lease);
  EXPECT_FALSE(driver_->drains_in_use());
  pass(site_.fabric.control.lease / 8);
  EXPECT_EQ(driver_->drains_in_use(), DrainBits());
}

TEST_F(OutsideDriverTest, OutwaitsALongerLeaseThatAnEarlierProcessGranted) {
  const auto restart_with = [&](const std::string& record) {
    Boot boot{now_};
    boot.kept[KeptPart::kOutsideAgent] = {record};
    driver_ = make_outside_driver(site_, kCircuit.src, AgentSocket::listen(path_).value(), *this, boot);
  };
  restart_with("connected");  // As 0.7.0 left it.
  EXPECT_THAT(driver_->faults(), ElementsAre(HasSubstr("has gone")));
  driver_->extend_lease(kCircuit.spine, now_ + 10s, 10s);
  pass(0s);
  for (int restarts = 0; restarts < 2; ++restarts) {
    restart_with(out_.keep[KeptPart::kOutsideAgent].value());
    pass(10s);
    EXPECT_FALSE(driver_->drains_in_use());
  }
  pass(2s);
  EXPECT_EQ(driver_->drains_in_use(), DrainBits());
  restart_with(out_.keep[KeptPart::kOutsideAgent].value());
  pass(2 * site_.fabric.control.lease);
  EXPECT_EQ(driver_->drains_in_use(), DrainBits()) << "that lease is over, and is forgotten";
}

TEST_F(OutsideDriverTest, KeepsABurstForAnAgentThatIsSlowToReadButNotForEver) {
  say(kHello);
  heard();
  const auto confirm_often = [&](std::size_t times) {
    for (std::size_t time = 0; time < times; ++time) driver_->circuit_up(now_, kCircuit, GrantId(9));
    pass(0s);
  };
  confirm_often(1000);
  std::size_t count = 0;
  for (std::size_t more = 0; (more = heard().size()) > 0; pass(0s)) count += more;
  EXPECT_EQ(count, 1000);
  EXPECT_THAT(driver_->faults(), testing::IsEmpty());
  confirm_often(10 * AgentSocket::kMostUnsent);
  EXPECT_THAT(driver_->faults(), ElementsAre(HasSubstr("has gone")));
}

TEST_F(OutsideDriverTest, SkipsWhatALaterRevisionAdds) {
  say("0A0408017805");
  say("7A020801");
  EXPECT_THAT(heard(), ElementsAre(kWelcome));
}

TEST_F(OutsideDriverTest, RefusesEachMistakeAndServesTheNextAgent) {
  const std::vector<std::pair<std::vector<std::string>, std::string>> mistakes{
      {{"0A020802"}, "speaks version 1, not 2"},
      {{kIdleAt5s}, "Hello comes first"},
      {{kHello, kHello}, "only once"},
      {{kHello, "12FF"}, "not a FromAgent message"},
      {{kHello, std::string(140'000, '0')}, "at most 65536 bytes"},
      {{kHello, "1A020802"}, "no port 2"},
      {{kHello, "120412020808"}, "8 is not another ToR"},
      {{kHello, "120412020802"}, "2 is not another ToR"},
      {{kHello, kIdleAt5s, "12020801"}, "must not fall"}};
  for (const auto& [packets, reason] : mistakes) {
    for (const std::string& packet : packets) say(packet);
    const std::string refusal = heard().back();
    EXPECT_THAT(refusal, testing::StartsWith("2A"));
    EXPECT_THAT(boost::algorithm::unhex(refusal), HasSubstr(reason));
    connect_agent();
  }
}

}  // namespace
}  // namespace heliostat
