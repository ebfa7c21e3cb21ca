#pragma once

#include <algorithm>
#include <limits>
#include <utility>
#include <vector>

#include "fabric/fabric.h"

namespace heliostat {

// How much of a ToR's rotor slots to one destination goes to the bytes that others relay there, which come
// before its own. As in TransitLoad, the other ToRs of its host stand for all others. Light pairs
// are left out: they are most of the pairs, and make little difference.
class DetourLoad {
 public:
  using Share = std::uint32_t;  // One pair's rate through relays, in megabits a second.

  // Turns rates into bytes and back for one stretch of time, with no division for each pair.
  class Stretch {
   public:
    Stretch(DetourLoad& load, Duration span)
        : load_(load),
          light_(load.light_ * span),
          bytes_a_share_((span.count() << kFraction) / (kRateNanosPerByte * load.others_)),
          shares_a_byte_((kRateNanosPerByte << kFraction) / span.count()) {}

    // What a ToR relays to `dst`, for which it has `wanted` itself and whose share is `own`.
    [[nodiscard]] Bytes transit(TorId dst, Share own, Bytes wanted) const {
      return wanted <= light_ ? Bytes() : Bytes(scale(load_.to(dst) - own, bytes_a_share_));
    }
    void set_sending(TorId dst, Share& own, Bytes relayed) {
      if (relayed <= light_ && own == 0) return;
      const auto share = static_cast<Share>(
          relayed <= light_ ? 0 : std::min(scale(relayed.value, shares_a_byte_), load_.most_));
      load_.to(dst) += share - std::exchange(own, share);
    }

   private:
    static constexpr int kFraction = 32;

    static std::int64_t scale(std::int64_t amount, std::int64_t factor) {
      return static_cast<std::int64_t>((static_cast<__int128>(amount) * factor) >> kFraction);
    }

    DetourLoad& load_;
    Bytes light_;
    std::int64_t bytes_a_share_;
    std::int64_t shares_a_byte_;
  };

  DetourLoad(const Fabric& fabric, std::size_t on_host)
      : totals_(fabric.tors + 1),
        light_(fabric.link / kLightInLink),
        others_(std::max<std::int64_t>(static_cast<std::int64_t>(on_host) - 1, 1)),
        most_(std::numeric_limits<Share>::max() / (others_ + 1)) {}

  void stop_sending(TorId dst, Share own) {
    if (own > 0) to(dst) -= own;
  }

 private:
  static constexpr std::int64_t kLightInLink = 8;

  Share& to(TorId dst) { return totals_[std::min<std::size_t>(dst.value, totals_.size() - 1)]; }

  std::vector<Share> totals_;  // By destination, then one for spread traffic.
  Rate light_;
  std::int64_t others_;
  std::int64_t most_;
};

}  // namespace heliostat
