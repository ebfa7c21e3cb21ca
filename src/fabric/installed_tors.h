// Which racks a row to `*` goes to.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "fabric/drain.h"
#include "fabric/fabric.h"

namespace heliostat {

// All ToRs but those that the fabric lists as absent, and that no undrain has brought in. Any other ToR that
// is drained still has its servers, and so has one that is down. If fewer than two are left, all count.
class InstalledTors {
 public:
  InstalledTors(const Fabric& fabric, const DrainSet& drains);
  // The ranges may be in any order, and reach past the last ToR.
  explicit InstalledTors(std::size_t tors, std::span<const TorRange> absent = {});

  [[nodiscard]] bool all() const { return absent_.empty(); }
  [[nodiscard]] const std::vector<TorRange>& absent() const { return absent_; }  // Sorted.
  [[nodiscard]] const std::vector<TorId>& ids() const { return ids_; }
  // How many have a lower number. That may be one more than the last ToR's.
  [[nodiscard]] std::size_t before(TorId tor) const {
    return all() ? tor.value : static_cast<std::size_t>(std::ranges::lower_bound(ids_, tor) - ids_.begin());
  }
  [[nodiscard]] bool has(TorId tor) const { return all() || std::ranges::binary_search(ids_, tor); }
  [[nodiscard]] std::span<const TorId> between(TorId first, TorId end) const {
    return std::span(ids_).subspan(before(first), before(end) - before(first));
  }
  // How many receivers a row of `src` to `*` has. It is never 0.
  [[nodiscard]] std::int64_t others(TorId src) const { return std::ssize(ids_) - (has(src) ? 1 : 0); }
  // One of those. Turns begin just after `src`, and go round.
  [[nodiscard]] TorId other(TorId src, std::uint64_t turn) const {
    return ids_[(before(src.next()) + (turn % static_cast<std::uint64_t>(others(src)))) % ids_.size()];
  }

 private:
  std::vector<TorId> ids_;
  std::vector<TorRange> absent_;
};

}  // namespace heliostat
