#pragma once

#include "base/ids.h"
#include "base/prefetch.h"

namespace heliostat {

// One spine's directed matching from transmit ports to receive ports, searchable from both ends.
class Matching {
 public:
  explicit Matching(std::size_t tors) : dst_of_(tors, kNoTor), src_of_(tors, kNoTor) {}

  // Both give kNoTor for a free port.
  [[nodiscard]] TorId dst_of(TorId src) const { return dst_of_[src]; }
  [[nodiscard]] TorId src_of(TorId dst) const { return src_of_[dst]; }
  [[nodiscard]] auto tors() const { return dst_of_.ids(); }

  // A hint that these are about to be connected.
  void expect(TorId src, TorId dst) const {
    prefetch(std::span(&dst_of_[src], 1));
    if (dst != kNoTor) prefetch(std::span(&src_of_[dst], 1));
  }
  // Displaces whatever holds either port; a `dst` of kNoTor only disconnects. Returns the other source
  // that lost its circuit, or kNoTor.
  TorId connect(TorId src, TorId dst) {
    if (const TorId old_dst = dst_of_[src]; old_dst != kNoTor) src_of_[old_dst] = kNoTor;
    dst_of_[src] = dst;
    if (dst == kNoTor) return kNoTor;
    const TorId displaced = src_of_[dst];
    if (displaced != kNoTor) dst_of_[displaced] = kNoTor;
    src_of_[dst] = src;
    return displaced;
  }

  friend bool operator==(const Matching&, const Matching&) = default;

 private:
  IdVector<TorId, TorId> dst_of_;
  IdVector<TorId, TorId> src_of_;
};

}  // namespace heliostat
