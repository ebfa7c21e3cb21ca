// What the needs so far have taught about the traffic.
#pragma once

#include <array>

#include "control/planner/terms/sixteen.h"
#include "control/planner/terms/stamped.h"
#include "control/planner/terms/terms.h"
#include "fabric/fabric.h"

namespace heliostat::planning {

// How long a need must have lasted before the planner acts on it. One that ends before a circuit could be lit
// is brief, and a move for it is wasted. Every need that ends teaches something, whether or not it was acted
// on, so waiting does not hide the brief ones from view.
class HoldDown {
 public:
  explicit HoldDown(const Fabric& fabric)
      : flight_(fabric.flight_time()), brief_share_(fabric.tors), usual_length_(fabric.tors) {}

  void need_began(Time now);
  void need_ended(TorId src, Time began, Time now);
  void heavy_pair_ended(TorId src, Duration lasted);
  // The wait before a move for `src` that takes only spare ports.
  [[nodiscard]] Duration to_connect(TorId src) const {
    if (longest_ == 0s) return 0s;
    const std::int64_t share = share_at(src);
    const Duration wait = longest_ * (share * share / kOne) / (4 * kOne);
    return wait < kShortestWait ? 0s : wait;
  }
  [[nodiscard]] Duration to_take_filler(TorId src) const;
  // The wait before the front's swap, which shifts a busy circuit at this cost.
  [[nodiscard]] Duration to_swap(TorId src, Worth cost) const {
    const Duration wait =
        longest_ * std::min(kOne, share_at(src) * (kFullLink + (4 * cost)) / kFullLink) / kOne;
    return wait < kWaitForNeighbours ? 0s : wait;
  }
  // The wait before any other move that takes traffic dark.
  [[nodiscard]] Duration to_break(TorId src, Worth cost) const {
    return std::max(to_swap(src, cost), kWaitForNeighbours);
  }
  // A move pays if its need lasts long enough to make up for two dark times: its own, and that of what it
  // undoes when that comes back. Where needs are usually shorter, this is the wait until one has outlasted
  // them.
  [[nodiscard]] Duration to_repay(TorId src, Worth worth, Worth cost) const;
  void prefetch(TorId src) const {
    prefetch_line(brief_share_[src]);
    prefetch_line(usual_length_[src]);
  }

 private:
  // When traffic shifts everywhere at once, a need can come just before the row that frees its port.
  static constexpr Duration kWaitForNeighbours = 400us;
  static constexpr std::int64_t kOne = 1 << 16;
  // A shorter wait would filter out nothing, and still cost the need its place in the stage.
  static constexpr Duration kShortestWait = 50us;

  // The needs that began in about one flight time.
  struct Cohort {
    Time from = kLongAgo;
    std::int64_t needs = 0;
    std::int64_t fleeting = 0;  // Those that were over within a quarter of a flight time.
  };

  [[nodiscard]] std::int64_t share_at(TorId src) const {
    return std::max((brief_share_[src] + fabric_brief_share_) / 2, least_brief_share_);
  }
  void update_least_share();

  Duration flight_;
  // Moving averages. The shares are of recent needs that were brief, out of kOne.
  IdVector<TorId, std::int32_t> brief_share_;
  std::int64_t fabric_brief_share_ = 0;
  IdVector<TorId, Duration> usual_length_;  // Of heavy needs. Zero until one has ended.
  Duration brief_length_{};
  Duration longest_{};
  // The averages take hundreds of needs to learn, and cannot go faster, since brief needs are the first to
  // end. This share takes each need for lasting until it has ended, so it can be trusted after a few.
  std::int64_t least_brief_share_ = 0;
  std::array<Cohort, 2> cohorts_;  // The newest first.
};

// A move pays if its gain outlasts its dark time. So the longer demand holds, the smaller the gain that is
// worth a move. This estimates how long it holds by Little's law, which is not misled by short needs ending
// first. Where demand is brief and ports are scarce, a port soon comes free for some pair that waits, so the
// margins grow until hardly any busy circuit moves. See journal/brief-demand.md.
class Margins {
 public:
  explicit Margins(const Fabric& fabric) : flight_(fabric.flight_time()) { scale(1); }

  // Circuits that are wanted, those of them that are lacking, and those whose demand has just fallen.
  void count(std::int64_t more_wanted, std::int64_t more_lacking, std::int64_t fallen) {
    wanted_ += more_wanted;
    lacking_ += more_lacking;
    new_falls_ += fallen;
  }
  void heavy_pair_ended(Duration lasted);
  // Returns whether the margins have shrunk.
  bool update(Time now);
  // When they might, even if nothing is heard.
  [[nodiscard]] Time next_update() const { return !smallest() && wanted_ > 0 ? due_ : kNever; }

  [[nodiscard]] bool smallest() const { return divisor_ == kLargestDivisor; }
  // Of the heavy pairs that have lately ended.
  [[nodiscard]] Duration usual_length() const { return usual_length_; }
  // How long a wanted circuit stays wanted, by the estimate above. Without limit until one has ceased to be.
  [[nodiscard]] Duration demand_holds() const { return demand_holds_; }
  [[nodiscard]] int gain_percent() const { return gain_percent_; }
  // Whether a move pays even at the full margin.
  static bool clear_gain(Worth worth, Worth cost) { return cost * (100 + kGainPercent) < worth * 100; }
  // What a need must be worth to evict so much, even at the smallest margin.
  static Worth least_to_evict(Worth cost) { return cost * (100 + kGainPercent / kLargestDivisor) / 100; }
  // The most that a move which adds `worth` may cost. Wider margins than the usual protect only traffic.
  [[nodiscard]] Worth budget(Worth worth) const {
    const Worth budget = (worth * budget_scale_) >> kScaleBits;
    if (gain_percent_ <= kGainPercent) [[likely]]
      return budget;
    return std::max(budget, std::min(usual_budget(worth), kLeastTraffic));
  }
  // By then a need is none of the brief ones, and the usual margin holds for it. The usual length keeps
  // changing, so this is rounded: each look at a pair would otherwise leave it one more timer.
  [[nodiscard]] Time lasting_at(Time since) const {
    if (gain_percent_ <= kGainPercent || since == kLongAgo) return kLongAgo;
    return next_multiple(since + 2 * usual_length_, flight_);
  }
  [[nodiscard]] Worth lasting_budget(Worth worth) const {
    return gain_percent_ > kGainPercent ? usual_budget(worth) : budget(worth);
  }
  // For moving a circuit to another spine: one that has long been lit, and one staged `age` ago.
  [[nodiscard]] Worth shift_charge(Worth worth) const { return 1 + (worth * charge_percent_ / 100); }
  [[nodiscard]] Worth shift_charge(Worth worth, Duration age) const;

 private:
  static constexpr int kScaleBits = 12;
  static constexpr int kGainPercent = 40;
  static constexpr int kChargePercent = 20;
  static constexpr int kLargestDivisor = 4;
  // Those margins suit demand that holds for about this long.
  static constexpr std::int64_t kUsualFlights = 25;

  static Worth usual_budget(Worth worth) { return worth * 100 / (100 + kGainPercent); }
  void scale(int divisor);
  void set(int gain_percent, int charge_percent);
  void widen_for(Duration holds);

  Duration flight_;
  int divisor_ = 1;
  int gain_percent_ = 0;
  int widest_percent_ = kGainPercent;  // Of that, since the margins were last said to have shrunk.
  int budget_scale_ = 0;
  int charge_percent_ = 0;
  Time due_ = kLongAgo;
  Time counted_until_ = kLongAgo;
  std::int64_t wanted_ = 0;
  std::int64_t wanted_before_ = 0;
  std::int64_t lacking_ = 0;
  std::int64_t new_falls_ = 0;
  Duration usual_length_{};  // Of the heavy pairs that have ended.
  Duration demand_holds_ = Duration::max();
  Duration remembered_{};
  // Over about that time, in fixed point.
  std::int64_t held_ = 0;  // Circuits times flight times.
  std::int64_t falls_ = 0;
};

// Which pairs come back after their traffic has ended.
class Returns {
 public:
  explicit Returns(const Fabric& fabric)
      : memory_(kIdleMemoryFlights * fabric.flight_time()), senders_(fabric.tors), next_(fabric.tors) {}

  // Returns how often in a row the pair has now come back, up to a few.
  std::uint8_t started(Time now, TorPair pair);
  void ended(Time now, TorPair pair, std::uint8_t returns);
  // When the pair last ended, if it is likely to come back. Otherwise kLongAgo.
  [[nodiscard]] Time awaited_since(TorPair pair) const {
    // Any pair may come back once by chance, so one return counts only where returns are common.
    return ended_at(pair, returning_share_ > kOne / 4 ? 1 : 2);
  }
  // The same, if it had come back so often in a row.
  [[nodiscard]] Time ended_at(TorPair pair, int least_returns) const;
  [[nodiscard]] Duration memory() const { return memory_; }
  void prefetch(TorId src) const {
    prefetch_line(senders_[src]);
    prefetch_line(next_[src]);
  }

 private:
  static constexpr std::size_t kRemembered = std::size_t{2} * Sixteen::kSize;
  static constexpr std::int64_t kOne = 1 << 16;

  // A ring of a sender's latest pairs to end.
  struct alignas(64) Sender {
    Sender() { peers.fill(kNoTor); }
    [[nodiscard]] std::uint64_t find(TorId dst) const {
      return Sixteen::load(peers.data()).equal_to(dst.value) |
             (Sixteen::load(&peers[Sixteen::kSize]).equal_to(dst.value) << Sixteen::kSize);
    }

    std::array<TorId, kRemembered> peers;
    std::array<Stamped<std::uint16_t>, kRemembered> ends;  // With the pair's returns.
  };

  Duration memory_;
  IdVector<TorId, Sender> senders_;
  IdVector<TorId, std::uint8_t> next_;  // Each ring's.
  std::int64_t returning_share_ = 0;    // Of the fabric's recent starts, out of kOne.
};

}  // namespace heliostat::planning
