#pragma once

#include "base/recycled.h"
#include "emulation/data_plane/stream_tally.h"
#include "experiment/fast/volume.h"

namespace heliostat::fast {

// Tallies a pair of a steady ToR, which has rates in place of bytes.
class SteadyTally final : public Recycled<SteadyTally> {
 public:
  SteadyTally(const Site& site, TorId src, TorId dst) : tally_(site, src, dst) {}

  // From `at` on, the pair sends and waits so much in each kBitRateSpan.
  void set(Time at, const EnumArray<Path, Bytes>& sent, double waited_byte_nanos) {
    if (at > since_) {
      const double spans = static_cast<double>((at - since_).count()) / kBitRateSpan.count();
      EnumArray<Path, Bytes> bytes;
      for (const Path path : all_values<Path>()) {
        if (sent_[path] == Bytes()) continue;
        fraction_ += static_cast<double>(sent_[path].value) * spans;
        bytes[path] = Bytes(static_cast<std::int64_t>(fraction_));
        fraction_ -= static_cast<double>(bytes[path].value);
      }
      tally_.on_circuits(since_, at, bytes[Path::kCircuit]);
      tally_.off_circuits(since_, at, bytes);
      tally_.waited(waited_byte_nanos_ * spans);
    }
    since_ = at;
    sent_ = sent;
    waited_byte_nanos_ = waited_byte_nanos;
  }

 private:
  Time since_ = kNever;
  EnumArray<Path, Bytes> sent_;
  double waited_byte_nanos_ = 0;
  double fraction_ = 0;
  StreamTally tally_;
};

}  // namespace heliostat::fast
