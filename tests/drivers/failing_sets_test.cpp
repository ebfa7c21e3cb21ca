// A session in virtual time, against a device whose Sets fail in every way and whose state trails.
#include <gtest/gtest.h>

#include <map>

#include "base/random.h"
#include "drivers/gnmi/ocs_session.h"
#include "fabric/matching.h"

namespace heliostat {
namespace {

constexpr std::size_t kPortCount = 5;
constexpr Duration kSetTimeout = 100ms;
constexpr Duration kMostLag = 100ms;  // From when a Set lands until the state has shown all that it did.

class FailingSets {
 public:
  explicit FailingSets(std::uint64_t seed) : random_(seed) {}

  void run() {
    DeviceNews contents;
    session_.poll(now_, contents);
    for (const Time end = now_ + 3s; now_ < end && !testing::Test::HasFailure();) {
      if (random_.below(20) == 0) ask_for_a_move();
      step();
    }
    healed_ = true;
    for (const Time end = now_ + 5s; now_ < end && !all_confirmed() && !testing::Test::HasFailure();) step();
    EXPECT_TRUE(all_confirmed());
  }

 private:
  Duration up_to(Duration most) { return random_.below(most / 1ms) * 1ms; }
  // Each queue keeps its order.
  void later(Time& queue, Duration most, std::function<void()> event) {
    events_.emplace(queue = std::max(queue, now_ + up_to(most)), std::move(event));
  }

  void ask_for_a_move() {
    const TorId src(random_.below(kPortCount));
    const TorId dst((src.value + 1 + random_.below(2)) % kPortCount);
    std::vector<PortSetting> batch;
    if (const TorId rival = wanted_.connect(src, dst); rival != kNoTor && rival != src)
      batch.push_back({rival, kNoTor});
    prepared_[src] = random_.below(4) == 0;
    batch.push_back({src, dst, prepared_[src]});
    for (const PortSetting& setting : batch) confirmed_[setting.src] = false;
    session_.apply(batch);
  }

  void step() {
    now_ += 1ms;
    while (!events_.empty() && events_.begin()->first <= now_) events_.extract(events_.begin()).mapped()();
    if (random_.below(50) == 0) later(reports_at_, 20ms, [this] { hear({}); });
    if (now_ >= session_.reading_due() && !std::exchange(reading_, true)) read_config();
    if (session_.set_sent_at() == kNever && now_ >= session_.set_due()) send(session_.next_set(now_));
    DeviceNews news;
    session_.poll(now_, news);
    for (const PortReport report : news.ports) {
      EXPECT_FALSE(confirmed_[report.src] || prepared_[report.src]) << report.src.value;
      confirmed_[report.src] = report.tuned;
      if (!report.tuned) session_.apply(std::array{PortSetting{report.src, wanted_.dst_of(report.src)}});
    }
    for (const TorId src : wanted_.tors())
      EXPECT_TRUE(!confirmed_[src] || light_[src] == wanted_.dst_of(src))
          << "port " << src.value << " is dark";
  }

  [[nodiscard]] bool all_confirmed() const {
    return std::ranges::all_of(wanted_.tors(), [&](TorId src) {
      return confirmed_[src] || prepared_[src] || wanted_.dst_of(src) == kNoTor;
    });
  }

  void hear(const StateChanges& changes) {
    const Result<> taken = session_.take(now_, changes);
    EXPECT_TRUE(taken) << taken.error().message;
  }

  // It comes from the state, or lacks the blocks, or is whole.
  void read_config() {
    ConfigReading reading{config_, now_, gives_ == 0 ? now_ - kMostLag : now_};
    for (const TorId src : reading.ports.ids()) {
      if (gives_ == 0) reading.ports[src].peer = shown_[src];
      if (gives_ <= 1) reading.ports[src].blocked.reset();
    }
    events_.emplace(now_ + up_to(20ms), [this, reading] {
      reading_ = false;
      const Result<> taken = session_.take_config(now_, reading);
      EXPECT_TRUE(taken) << taken.error().message;
    });
  }

  void send(const ConfigChanges& changes) {
    if (changes.empty()) return;
    session_.set_sent(now_);
    const bool fails = !healed_ && random_.below(4) == 0;
    const bool late = fails && random_.below(2) == 0;
    const std::uint64_t skips = fails ? random_.below(4) : 0;
    events_.emplace(now_ + up_to(10ms), [=, this] {
      if (late) events_.emplace(now_ + up_to(kSetTimeout), [=, this] { land(changes, skips); });
      if (late || !land(changes, skips) || fails) session_.set_failed(now_, now_ + (late ? kSetTimeout : 0s));
      session_.set_done(now_);
    });
  }

  // Leaves out so many thirds of its entries, at random, and any that needs a port which is taken.
  bool land(const ConfigChanges& changes, std::uint64_t skips) {
    bool whole = true;
    const DeviceConfig before = config_;
    const auto next = [&] { return random_.below(3) >= skips; };
    for (const auto& [src, peer] : changes.disconnect) {
      if (next() && config_[src].peer == peer) config_[src].peer = {};
    }
    for (const auto& [src, blocked] : changes.block) {
      if (next()) config_[src].blocked = blocked;
    }
    for (const auto& [src, dst] : changes.connect) {
      const bool free =
          config_[src].peer.none() && std::ranges::count(config_, Peer{dst}, &PortConfig::peer) == 0;
      if (free && next()) config_[src].peer = {dst};
      whole = whole && free;
    }
    for (const TorId src : config_.ids()) {
      if (config_[src] != before[src])
        later(orders_at_, 30ms, [this, src, order = config_[src]] { obey(src, order); });
    }
    return whole;
  }

  void obey(TorId src, const PortConfig& order) {
    const bool open = !order.peer.none() && order.blocked == false;
    light_[src] = kNoTor;
    show(src, order.peer, open ? PortStatus::kTuning : PortStatus::kDark);
    events_.emplace(now_ + 10ms, [=, this, number = ++orders_[src]] {
      if (!open || number != orders_[src]) return;
      light_[src] = order.peer.tor;
      show(src, order.peer, PortStatus::kTuned);
    });
  }

  void show(TorId src, const Peer& peer, PortStatus status) {
    shown_[src] = peer;
    later(reports_at_, 20ms,
          [=, this] { hear({.peers = {{src, peer}}, .statuses = {{{src, false}, status}}}); });
  }

  Random random_;
  const std::uint64_t gives_ = random_.below(4);
  Time now_{1h};
  std::multimap<Time, std::function<void()>> events_;
  DeviceConfig config_{kPortCount, PortConfig{.blocked = false}};
  IdVector<TorId, int> orders_ = IdVector<TorId, int>(kPortCount, 0);
  IdVector<TorId, TorId> light_{kPortCount, kNoTor};
  IdVector<TorId, Peer> shown_{kPortCount, Peer()};
  Time orders_at_;
  Time reports_at_;
  OcsSession session_{{.dark = 10ms, .grace = 20ms, .patience = kSetTimeout + kMostLag},
                      config_,
                      DeviceState(kPortCount, {{}, PortStatus::kDark, PortStatus::kDark})};
  Matching wanted_{kPortCount};
  IdVector<TorId, bool> prepared_ = IdVector<TorId, bool>(kPortCount, false);
  IdVector<TorId, bool> confirmed_ = IdVector<TorId, bool>(kPortCount, false);
  bool reading_ = false;
  bool healed_ = false;
};

TEST(FailingSets, NoneDarkensAConfirmedCircuitOrEndsTheContactAndEveryMoveEnds) {
  for (std::uint64_t seed = 0; seed < 2000 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    FailingSets(seed).run();
  }
}

}  // namespace
}  // namespace heliostat
