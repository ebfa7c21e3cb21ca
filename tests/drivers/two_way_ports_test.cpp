// Bug 4015: devices on which one cross-connect joins two ports both ways.
#include <gmock/gmock.h>

#include <deque>
#include <map>

#include "base/random.h"
#include "drivers/gnmi/ocs_codec.h"
#include "drivers/gnmi/ocs_session.h"
#include "formats/text/json_text.h"

namespace heliostat {
namespace {

// The test plays the agent and the device, with the real codec and session between them. ToR n is on port n
// + 1.
class TwoWayPorts : public testing::Test {
 protected:
  static constexpr int kTors = 8;
  static constexpr int kNobody = -1;

  static DeviceSettings two_way_device() {
    DeviceSettings device{.two_way = true,
                          .model = {.connection_path = "/links/link[name={id}]",
                                    .connection_value = R"({"in":"{a}","out":"{b}"})",
                                    .block_path = "",
                                    .status_path = "/ports/{port}/status",
                                    .peer_path = "/ports/{port}/peer"}};
    for (int tor = 0; tor < kTors; ++tor) device.cabling.push_back({name(tor), name(tor)});
    return device;
  }
  static std::string name(int tor) { return tor == kNobody ? "" : std::to_string(tor + 1); }

  void start() {
    DeviceState state(kTors);
    for (int tor = 0; tor < kTors; ++tor) {
      show(tor, peer_of(tor), peer_of(tor) == kNobody ? "blocked" : "connected");
      for (const int leaf : {0, 1}) update_state(state, next_news(tor, leaf));
    }
    session_.emplace(SessionSettings{.can_block = false,
                                     .dark = 10ms,
                                     .grace = 20ms,
                                     .patience = 5s,
                                     .outputs_show_light = true,
                                     .two_way = true},
                     config(), state);
    poll();
  }
  DeviceConfig config() {
    GnmiNotification answer;
    for (const auto& [id, ends] : links_) {
      answer.updates.push_back({fmt::format("/links/link[name={}]", id),
                                Json{{"in", name(ends.first)}, {"out", name(ends.second)}}.dump()});
    }
    DeviceConfig found(kTors);
    EXPECT_TRUE(codec_->read_connections(answer, found));
    return found;
  }
  [[nodiscard]] int peer_of(int tor) const {
    for (const auto& [id, ends] : links_) {
      if (ends.first == tor || ends.second == tor) return ends.first + ends.second - tor;
    }
    return kNobody;
  }
  void show(int tor, int peer, std::string_view status) {
    news_[{tor, 0}].push_back({fmt::format("/ports/{}/peer", name(tor)), Json(name(peer)).dump()});
    news_[{tor, 1}].push_back({fmt::format("/ports/{}/status", name(tor)), Json(status).dump()});
  }
  StateChanges next_news(int tor, int leaf) {
    std::deque<GnmiUpdate>& queue = news_[{tor, leaf}];
    if (queue.empty()) return {};
    const GnmiNotification notification{.updates = {queue.front()}};
    queue.pop_front();
    return codec_->read_state(notification).value();
  }

  // The agent stops using a direction before it gives that another setting.
  void want(int src, int dst) {
    wanted_[src] = dst;
    granted_.erase(src);
    session_->apply(std::array{PortSetting{TorId(src), dst == kNobody ? kNoTor : TorId(dst)}});
  }
  void poll() {
    DeviceNews news;
    session_->poll(now_, news);
    if (news.failed) failed_ = *news.failed;
    for (const PortSetting& held : news.contents.value_or(std::vector<PortSetting>()))
      wanted_[held.src.value] = granted_[held.src.value] = held.dst.value;
    for (const auto [src, tuned] : news.ports) {
      tuned ? void(granted_[src.value] = wanted_[src.value]) : want(src.value, wanted_[src.value]);
    }
    for (const auto& [src, dst] : granted_)
      ASSERT_EQ(peer_of(src), dst) << "ToR " << src << " sends into the dark";
  }
  void send() {
    const GnmiSet set = codec_->write(session_->next_set(now_));
    if (set.empty()) return;
    ++sets_;
    session_->set_sent(now_);
    if (std::ranges::any_of(set.updates, [&](const GnmiUpdate& each) { return each.path == refused_; })) {
      session_->set_failed(now_, now_);
      session_->set_done(now_);
      ASSERT_TRUE(session_->take_config(now_, {config(), now_, now_}));
      return;
    }
    const auto id_in = [](const std::string& path) {
      const std::size_t from = path.find('=') + 1;
      return path.substr(from, path.size() - from - 1);
    };
    for (const std::string& path : set.deletes) {
      const auto gone = links_.extract(id_in(path));
      ASSERT_TRUE(gone) << path;
      for (const int tor : {gone.mapped().first, gone.mapped().second}) show(tor, kNobody, "blocked");
    }
    for (const GnmiUpdate& update : set.updates) {
      const Json value = Json::parse(update.value);
      const int in = std::stoi(value["in"].get<std::string>()) - 1;
      const int out = std::stoi(value["out"].get<std::string>()) - 1;
      ASSERT_TRUE(peer_of(in) == kNobody && peer_of(out) == kNobody) << update.path << " takes a busy port";
      links_[id_in(update.path)] = {in, out};
      show(in, out, "connected");
      show(out, in, "connected");
    }
    session_->set_done(now_);
  }
  // Each leaf is reported in order, but any may lag behind the others.
  void step() {
    now_ += 10us;
    const int tor = static_cast<int>(random_.below(kTors));
    ASSERT_TRUE(session_->take(now_, next_news(tor, static_cast<int>(random_.below(2)))));
    if (session_->reading_due() <= now_) {
      ASSERT_TRUE(session_->take_config(now_, {config(), now_, now_}));
    }
    if (random_.below(3) == 0) send();
    poll();
  }
  void settle() {
    for (int steps = 0; steps < 1000 && !HasFatalFailure(); ++steps) step();
  }

  const DeviceSettings device_ = two_way_device();
  const std::unique_ptr<OcsCodec> codec_ = make_ocs_codec(device_);
  std::optional<OcsSession> session_;
  std::map<std::string, std::pair<int, int>> links_;
  std::map<std::pair<int, int>, std::deque<GnmiUpdate>> news_;
  std::string refused_;
  std::map<int, int> wanted_;
  std::map<int, int> granted_;
  std::vector<SwitchPort> failed_;
  int sets_ = 0;
  Random random_{1};
  Time now_{1h};
};

TEST_F(TwoWayPorts, OneCrossConnectIsMadeForBothDirectionsAndStaysUntilBothHaveLeft) {
  start();
  want(5, 2);
  settle();
  EXPECT_TRUE(links_.empty());
  want(2, 5);
  settle();
  EXPECT_THAT(links_, testing::ElementsAre(testing::Key("3-6")));
  EXPECT_EQ(granted_, (std::map<int, int>{{2, 5}, {5, 2}}));
  want(2, kNobody);
  settle();
  want(2, 5);
  settle();
  EXPECT_EQ(granted_.size(), 2);
  EXPECT_EQ(sets_, 1);
  want(2, kNobody);
  want(5, kNobody);
  settle();
  EXPECT_TRUE(links_.empty());
}

TEST_F(TwoWayPorts, ALinkOfSomeoneElseIsAdoptedAndDeletedByItsOwnName) {
  links_ = {{"theirs", {0, 1}}, {"4-3", {3, 2}}};
  start();
  EXPECT_EQ(granted_.size(), 4);
  for (const auto& [src, dst] : {std::pair{0, 2}, {2, 0}, {1, 3}, {3, 1}}) want(src, dst);
  settle();
  EXPECT_THAT(links_, testing::ElementsAre(testing::Key("1-3"), testing::Key("2-4")));
  EXPECT_EQ(granted_, wanted_);
}

TEST_F(TwoWayPorts, ARefusedLinkFailsOnePortAndHoldsUpNoOther) {
  refused_ = "/links/link[name=3-4]";
  start();
  for (int tor = 0; tor < kTors; ++tor) want(tor, tor ^ 1);
  settle();
  EXPECT_EQ(granted_.size(), kTors - 2);
  EXPECT_THAT(failed_, testing::ElementsAre(SwitchPort{TorId(2), false}));
  EXPECT_LT(sets_, 10);
}

TEST_F(TwoWayPorts, NoDirectionIsLitInVainHoweverSettingsAndNewsInterleave) {
  start();
  for (int round = 0; round < 400 && !HasFatalFailure(); ++round) {
    std::vector<int> order;
    for (int tor = 0; tor < kTors; ++tor)
      order.insert(order.begin() + static_cast<int>(random_.below(tor + 1)), tor);
    std::vector<std::pair<int, int>> settings;
    for (int place = 0; place < kTors; ++place)
      settings.emplace(settings.begin() + static_cast<int>(random_.below(place + 1)), order[place],
                       order[place ^ 1]);
    for (const auto& [src, dst] : settings) {
      for (const auto& [rival, its] : std::map(wanted_)) {
        if (rival != src && its == dst) want(rival, kNobody);
      }
      want(src, dst);
      for (std::size_t steps = random_.below(20); steps > 0; --steps) step();
    }
    if (round % 4 != 0) continue;
    settle();
    ASSERT_EQ(granted_, wanted_) << "in round " << round;
  }
}

}  // namespace
}  // namespace heliostat
