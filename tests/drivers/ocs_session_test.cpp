#include "drivers/gnmi/ocs_session.h"

#include <gmock/gmock.h>

namespace heliostat {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

constexpr TorId kFirst{0};

std::string connection(std::string_view id) {
  return fmt::format("/sonic-ocs:sonic-ocs/OCS_CROSS_CONNECT/OCS_CROSS_CONNECT_LIST[cross_connect_id={}]",
                     id);
}

// The test plays a device with three ToRs.
class Session : public testing::Test {
 protected:
  void sync() {
    for (const std::string_view port : {"2A", "3A", "1B", "2B", "3B"}) say(1, port, "blocked", "");
    ASSERT_TRUE(session_.take({.synced = true}));
  }
  void start() {
    say(1, "1A", "blocked", "");
    sync();
    poll();
  }
  void say(GnmiTime time, std::string_view port, std::string_view status, std::string_view peer) {
    const std::string entry =
        fmt::format("/sonic-ocs/OCS_PORT_TABLE/OCS_PORT_LIST[simplex_port_id={}]/", port);
    ASSERT_TRUE(
        session_.take({.time = time,
                       .updates = {{entry + "oper_status", fmt::format("\"{}\"", status)},
                                   {entry + "target_simplex_port_id", fmt::format("\"{}\"", peer)}}}));
  }
  GnmiSet set(GnmiTime taken_at, int dst, bool blocked = false) {
    session_.apply(now_, std::array{PortSetting{kFirst, TorId(dst), blocked}});
    GnmiSet request = session_.next_set();
    session_.set_done(taken_at);
    return request;
  }
  DeviceNews poll() {
    DeviceNews news;
    session_.poll(now_, news);
    return news;
  }

  DeviceSettings device_{.cabling = straight_cabling(3)};
  OcsSession session_{device_, 1s};
  Time now_;
};

TEST_F(Session, WritesSonicsModel) {
  start();
  const std::string state = "/sonic-ocs:sonic-ocs/OCS_PORT/OCS_PORT_LIST[simplex_port_id=1A]/config_status";
  EXPECT_THAT(
      set(10, 1, true).updates,
      ElementsAre(
          GnmiUpdate{state, R"("force_blocked")"},
          GnmiUpdate{
              connection("1A-2B"),
              R"({"sonic-ocs:cross_connect_id":"1A-2B","sonic-ocs:a_side":"1A","sonic-ocs:b_side":"2B"})"}));
  const GnmiSet unblocking = set(20, 1);
  EXPECT_THAT(unblocking.deletes, IsEmpty());
  EXPECT_THAT(unblocking.updates, ElementsAre(GnmiUpdate{state, R"("normal")"}));
  const GnmiSet moving = set(30, 2);
  EXPECT_THAT(moving.deletes, ElementsAre(connection("1A-2B")));
  EXPECT_EQ(moving.updates.at(0).path, connection("1A-3B"));
}

TEST_F(Session, ADeviceThatCannotBlockWaitsForTheCommit) {
  device_.model.block_path.clear();
  start();
  EXPECT_THAT(set(10, 1, true).updates, IsEmpty());
  EXPECT_THAT(set(20, 1).updates, ElementsAre(testing::Field(&GnmiUpdate::path, connection("1A-2B"))));
}

TEST_F(Session, ALateWordOnAnEarlierMoveToTheSamePeerDoesNotCount) {
  start();
  set(10, 1);
  set(30, 2);
  set(40, 1);
  say(20, "1A", "connected", "2B");
  EXPECT_THAT(poll().ports, IsEmpty());
  say(40, "1A", "tuning", "2B");
  say(50, "1A", "connected", "2B");
  EXPECT_THAT(poll().ports, ElementsAre(PortReport{kFirst, true}));
}

TEST_F(Session, APeerThatChangesBeforeTheStatusDoesIsNotTuned) {
  start();
  set(10, 1);
  say(20, "1A", "connected", "2B");
  set(30, 2);
  say(31, "1A", "connected", "3B");
  EXPECT_THAT(poll().ports, IsEmpty());
}

TEST_F(Session, AMoveThatFailsIsMadeAgainInTwoSets) {
  start();
  set(10, 1);
  say(10, "1A", "tuning", "2B");
  say(20, "1A", "blocked", "2B");
  EXPECT_THAT(poll().ports, ElementsAre(PortReport{kFirst, false}));
  const GnmiSet first = set(30, 1);
  EXPECT_THAT(first.deletes, ElementsAre(connection("1A-2B")));
  EXPECT_THAT(first.updates, IsEmpty());
  EXPECT_EQ(session_.next_set().updates.at(0).path, connection("1A-2B"));
}

TEST_F(Session, AMoveWithNoResultFails) {
  start();
  set(10, 1);
  now_ += 999ms;
  EXPECT_THAT(poll().ports, IsEmpty());
  now_ += 1ms;
  EXPECT_THAT(poll().ports, ElementsAre(PortReport{kFirst, false}));
}

TEST_F(Session, ReadsBackCircuitsAndFailuresAndNoticesALoss) {
  say(1, "1A", "connected", "3B");
  sync();
  say(1, "2B", "failed", "");
  const DeviceNews news = poll();
  EXPECT_THAT(*news.contents, ElementsAre(PortSetting{kFirst, TorId(2)}));
  EXPECT_THAT(*news.failed, ElementsAre(SwitchPort{TorId(1), true}));
  EXPECT_THAT(news.ports, IsEmpty());
  say(2, "1A", "connected", "");
  EXPECT_THAT(poll().ports, ElementsAre(PortReport{kFirst, false}));
}

TEST_F(Session, NamesACabledPortThatTheDeviceLacks) {
  say(1, "1A", "blocked", "");
  EXPECT_THAT(session_.take({.synced = true}).error().message, HasSubstr("[simplex_port_id=1B]"));
}

}  // namespace
}  // namespace heliostat
