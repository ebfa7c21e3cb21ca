#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <vector>

#include "base/prefetch.h"
#include "emulation/data_plane/dispatcher.h"
#include "emulation/data_plane/rounds.h"
#include "fabric/circuit.h"

namespace heliostat {

// One ToR's transmit ports on the demand-aware spines. The sender counts the bytes that a pair's circuits
// carry together, and comes here only when circuits change or frames are due.
class CircuitPorts {
 public:
  using Set = std::uint64_t;  // Bit n is the n-th demand-aware spine.
  static_assert(kMaxDemandAwareSpines <= 64);

  CircuitPorts(const Fabric& fabric, TorId tor, Dispatcher& dispatcher);

  // The port is usable once the sender's clock has come to `at`.
  void up(Time at, const Circuit& circuit, GrantId grant);
  void down(SpineId spine) { dsts_[index_of(spine)] = kNoTor; }
  // Circuits on a spine that has gone quiet stay installed until their lease ends, but carry nothing.
  void avoid(const Outages& outages);

  // No port becomes usable before this.
  [[nodiscard]] Time next_up() const { return next_up_; }
  // Calls `became_usable(dst)` for each port that is up by `clock`, and was not before.
  void reach(Time clock, auto&& became_usable) {
    next_up_ = kNever;
    for (Set left = rising_; left != 0; left &= left - 1) {
      const int index = std::countr_zero(left);
      if (ports_[index].free_from > clock) {
        next_up_ = std::min(next_up_, ports_[index].free_from);
        continue;
      }
      rising_ &= ~(Set{1} << index);
      became_usable(dsts_[index]);
    }
  }

  [[nodiscard]] Time change_after(Time) const { return kNever; }
  [[nodiscard]] std::vector<TorId> dsts_at(Time) const { return {dsts_.begin(), dsts_.end()}; }
  [[nodiscard]] TorId dst_of(SpineId spine) const { return dsts_[index_of(spine)]; }
  [[nodiscard]] Set only(SpineId spine) const { return Set{1} << index_of(spine); }
  [[nodiscard]] Set leading_to(TorId dst) const;
  [[nodiscard]] Set usable_to(TorId dst) const { return leading_to(dst) & ~rising_; }
  [[nodiscard]] GrantedPort first_of(Set ports) const {
    return {SpineId(first_spine_ + std::countr_zero(ports)), ports_[std::countr_zero(ports)].grant};
  }

  // Puts as many of `bytes` into frames as these usable ports can have carried between two times, and returns
  // the rest. No port is lent to a time before it was up, or lent twice.
  Bytes send_frames(Set ports, Time start, Time end, Bytes bytes, bool patient);
  void prefetch() const { heliostat::prefetch(std::span(ports_)); }

 private:
  struct Port {
    GrantId grant;
    Time free_from;
  };

  [[nodiscard]] std::size_t index_of(SpineId spine) const { return spine.value - first_spine_; }

  Time next_up_ = kNever;
  Set rising_ = 0;  // Up, at a time that the sender has not come to.
  Set avoided_ = 0;
  boost::container::small_vector<TorId, 16> dsts_;
  std::vector<Port> ports_;
  Rate link_;
  std::size_t first_spine_;
  TorId tor_;
  Rounds rounds_;
  Dispatcher& dispatcher_;
};

}  // namespace heliostat
