#pragma once

#include <map>
#include <vector>

#include "experiment/results/record/drop_log.h"
#include "experiment/results/summary.h"
#include "protocol/record.h"

namespace heliostat {

// Buffers, queueing and drops, by host and by ToR.
class HostTally {
 public:
  explicit HostTally(const Layout& layout) : layout_(layout), hosts_(layout.hosts), tors_(layout.tors) {}

  // The host has booted again, so its counters start from zero.
  void restart(HostId host) { hosts_[host] = {}; }
  // If `is_baseline`, what the host has counted so far is left out.
  void take(HostId host, const HostRecord& record, bool is_baseline);
  // Leaves out the drops of each ToR so far.
  void forget_drops();

  [[nodiscard]] Bytes buffered() const;
  // The fullest buffer seen since the last call.
  Bytes take_fullest() { return std::exchange(fullest_, Bytes()); }
  [[nodiscard]] Bytes peak_buffer() const;
  [[nodiscard]] Bytes guessed() const { return guessed_; }
  [[nodiscard]] double waited_byte_nanos() const { return queueing_mib_us_ * 0x1p20 * 1000; }
  // Null if nothing was delivered.
  [[nodiscard]] Json mean_queueing_us(Bytes delivered) const;
  // Those that dropped most, then those whose buffers were fullest.
  [[nodiscard]] Json worst_tors() const;
  [[nodiscard]] std::map<TorId, DropLog::AtTor> drops() const;

 private:
  struct Host {
    Bytes buffered;
    std::uint64_t queueing_mib_us = 0;
    std::vector<TorTotals> tors;
    ByteCounter guessed;
  };
  struct Tor {
    Bytes accepted;
    Bytes dropped;
    Bytes dropped_as_receiver;
    Bytes peak_buffer;
  };

  Layout layout_;
  IdVector<HostId, Host> hosts_;  // As last heard.
  IdVector<TorId, Tor> tors_;
  Bytes fullest_;
  Bytes fullest_ever_;
  Bytes guessed_;
  double queueing_mib_us_ = 0;
};

}  // namespace heliostat
