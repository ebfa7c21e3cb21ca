#pragma once

#include "drivers/linux/steering_rules.h"

namespace heliostat {

// Unix time, as the kernel has it. It may step.
Duration read_date();

struct TorClocks {
  std::function<Time()> agent;
  std::function<Duration()> date = read_date;
  Duration counter_life = CounterRule().life;
};

// Keeps the kernel's rules as one Linux ToR's circuits and leases need them, whatever others do to the table
// or to the interfaces. Uplinks are numbered as in RealTor::circuit_interfaces. After an error, the rules are
// unknown.
class Steering {
 public:
  // Starts with no circuits.
  static Result<Steering> create(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting);

  // Gives the uplink a share of the flows to `dst`, or none if that is kNoTor.
  Result<> aim(std::uint32_t uplink, TorId dst);
  // The kernel diverts nothing to the uplink after `end`. It is told only when that gains `least_gain`.
  Result<> lease(std::uint32_t uplink, Time end, Duration least_gain);
  // Follows what has happened to the table and the interfaces. It costs two system calls if nothing has.
  Result<> mend();
  // Passes on the bytes sent since the last call, by any path, to each ToR that has a counter, and to
  // kAllTors.
  Result<> read_counters(const std::function<void(TorId, Bytes)>& each);

  // Those that work.
  [[nodiscard]] std::vector<std::uint32_t> uplinks_to(TorId dst) const;
  [[nodiscard]] unsigned interface(std::uint32_t uplink) const { return uplinks_[uplink].link.index; }
  [[nodiscard]] const std::vector<unsigned>& static_interfaces() const { return statics_; }
  [[nodiscard]] std::vector<std::string> faults() const;
  std::vector<std::string> take_notes() { return std::exchange(notes_, {}); }

 private:
  struct Uplink {
    LinkState link;
    TorId dst = kNoTor;
    Time lease_end = kLongAgo;
    std::int64_t slots_end = 0;  // The kernel has the lease's slots before this one.
  };
  struct Counter {
    ByteCounter bytes;
    Time changed_at = kLongAgo;
    std::uint64_t seen_in = 0;  // A read's number.
  };

  Steering(const RealTors& tors, TorId self, TorClocks clocks, CounterRule counting);
  Result<> follow_links();
  Result<> reload();
  Result<> commit();
  void steer(TorId dst);
  void add_slots(std::uint32_t uplink, Duration least_gain);

  RealTors tors_;
  TorId self_;
  TorClocks clocks_;
  CounterRule counting_;
  NftTable table_;
  Netlink route_;
  Netlink link_events_;
  std::map<std::string, LinkState> links_;
  std::vector<unsigned> statics_;
  std::vector<Uplink> uplinks_;
  std::map<TorId, std::vector<std::uint32_t>> steered_;  // As the kernel has it.
  IdVector<TorId, Counter> counters_;                    // The last is the shared one.
  std::uint64_t reads_ = 0;
  std::vector<std::string> notes_;
};

}  // namespace heliostat
