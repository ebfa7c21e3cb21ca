#pragma once

#include <map>

#include "faults/coverage.h"
#include "faults/witness.h"

namespace heliostat::faults {

// Promise 5: every byte that a ToR acknowledges is delivered or dropped with a cause, unless it died in or on
// its way to a process. It counts the bytes in every message itself, and holds each ledger to those counts.
class ByteCheck : public Witness {
 public:
  ByteCheck(const Layout& layout, Coverage& coverage) : layout_(layout), coverage_(coverage) {}

  void booted(Time now, Life life, const DiskImage& disk) override;
  void died(Time now, Life life, const Record& last) override;
  void sent(Time now, Life from, NodeId to, const Message& message) override;
  void received(Time now, Life to, NodeId from, const Message& message) override;

  // What is still under way, going by the latest records of the living. Empty if nothing is.
  [[nodiscard]] std::string unsettled() const;
  // Requires that nothing is unsettled. Every ledger then balances, and so does their sum.
  void count_drop_causes();
  // For a run in which nothing died and no message was lost.
  void require_only_overflows() const;

 private:
  struct Books {
    bool alive = true;
    ByteCounter acknowledged;    // To the feeder.
    ByteCounter offered;         // By the feeder, repeats included.
    ByteCounter at_destination;  // Came in frames that are for a ToR of this host.
    std::optional<Record> record;
  };
  struct Link {
    ByteCounter sent;
    ByteCounter arrived;  // Repeats included.
    ByteCounter claimed;  // What the receiver says that it has received, or found lost.
  };

  void audit(Life life, const Record& record);

  const Layout& layout_;
  Coverage& coverage_;
  std::map<Life, Books> books_;
  std::map<std::pair<Life, Life>, Link> links_;
};

}  // namespace heliostat::faults
