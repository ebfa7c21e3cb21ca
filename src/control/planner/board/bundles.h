// Which circuits use the fibres between each two devices.
#pragma once

#include <boost/align/aligned_allocator.hpp>
#include <set>
#include <vector>

#include "base/prefetch.h"
#include "control/planner/terms/terms.h"
#include "fabric/cabling.h"

namespace heliostat::planning {

// Follows the port table. The switch agent picks the fibres, so only their number matters here. Each bundle
// has a bit for every ToR that sends into its first device, so a circuit comes and goes in a few
// instructions.
class Bundles {
 public:
  explicit Bundles(const Fabric& fabric);

  [[nodiscard]] const Cabling& cabling() const { return cabling_; }
  [[nodiscard]] BundleId of(CrossConnect circuit) const {
    return BundleId(static_cast<std::uint32_t>(ends(circuit.src, circuit.spine).row +
                                               ends(circuit.dst, circuit.spine).column));
  }
  [[nodiscard]] Spine spine_of(BundleId bundle) const {
    return static_cast<Spine>(cabling_.ends(bundle).spine.value - first_spine_);
  }
  [[nodiscard]] std::size_t size() const { return bundles_.size(); }
  // Below zero if it holds more circuits than it has fibres that work.
  [[nodiscard]] int free(BundleId bundle) const { return bundles_[bundle].free; }
  [[nodiscard]] bool has_failed_fibres(BundleId bundle) const { return bundles_[bundle].failed > 0; }
  // Visits the sender of each circuit in the bundle, in rising order, for as long as `visit` returns true.
  void for_each_sender(BundleId bundle, auto&& visit) const {
    const Bundle& known = bundles_[bundle];
    const std::vector<TorId>& senders = groups_[known.group];
    for (std::size_t from = 0; from < senders.size(); from += kBits) {
      for (std::uint64_t left = used_[known.first_word + (from / kBits)]; left != 0; left &= left - 1) {
        if (!visit(senders[from + static_cast<std::size_t>(std::countr_zero(left))])) return;
      }
    }
  }
  // The spines that could join the pair if they had no other circuit.
  [[nodiscard]] SpineSet joining(TorPair pair) const { return joins_all_ ? all_spines_ : find_joining(pair); }
  // Those that have been overfull, and may still be.
  [[nodiscard]] std::set<BundleId>& overfull() { return overfull_; }
  void prefetch(TorId tor) const { heliostat::prefetch(std::span(&ends(tor, 0), spines_)); }
  void prefetch(TorId tor, Spine spine) const { prefetch_line(ends(tor, spine)); }

  void add(CrossConnect circuit) {
    if (--flip(circuit).free < 0) [[unlikely]]
      note_overfull(of(circuit));
  }
  void remove(CrossConnect circuit) { ++flip(circuit).free; }
  // Returns whether it has more fibres than before.
  bool set_failed(BundleId bundle, std::size_t fibres);

 private:
  static constexpr std::size_t kBits = 64;

  // Of one ToR on one spine. A sender's row and a receiver's column add up to their bundle.
  struct Ends {
    std::int32_t row = 0;
    std::int16_t column = 0;
    std::uint16_t rank = 0;  // In its group.
  };
  struct Bundle {
    std::int32_t free = 0;
    std::int32_t failed = 0;
    std::uint32_t group = 0;
    std::uint32_t first_word = 0;
  };

  [[nodiscard]] const Ends& ends(TorId tor, Spine spine) const {
    return ends_[(tor.value * spines_) + spine];
  }
  Bundle& flip(CrossConnect circuit) {
    Bundle& bundle = bundles_[of(circuit)];
    const std::size_t rank = ends(circuit.src, circuit.spine).rank;
    used_[bundle.first_word + (rank / kBits)] ^= std::uint64_t{1} << (rank % kBits);
    return bundle;
  }
  void add_spine(Spine spine, std::size_t tors);
  void note_overfull(BundleId bundle);
  [[nodiscard]] SpineSet find_joining(TorPair pair) const;

  Cabling cabling_;
  std::size_t first_spine_;
  std::size_t spines_;
  bool duplex_;
  SpineSet all_spines_ = 0;
  bool joins_all_ = true;
  // By ToR, then spine.
  std::vector<Ends, boost::alignment::aligned_allocator<Ends, kCacheLineBytes>> ends_;
  IdVector<BundleId, Bundle> bundles_;
  std::vector<std::vector<TorId>> groups_;  // The ToRs that send into each device.
  std::vector<std::uint64_t> used_;
  std::set<BundleId> overfull_;
};

}  // namespace heliostat::planning
