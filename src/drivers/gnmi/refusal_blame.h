#pragma once

#include <map>

#include "fabric/circuit.h"

namespace heliostat {

// Finds the port at fault when a device refuses a cross-connect, which it does without saying for which end.
// A bad port is refused with every partner, so the end with more refusals since it was last connected is
// blamed. Two ends that have only been tried together are blamed in turn, which lets each be tried with
// others.
class RefusalBlame {
 public:
  SwitchPort refused(TorId src, TorId dst) {
    const SwitchPort input{src, false};
    const SwitchPort output{dst, true};
    const std::uint64_t of_input = ++refusals_[input];
    const std::uint64_t of_output = ++refusals_[output];
    return of_output > of_input || (of_output == of_input && of_input % 2 == 0) ? output : input;
  }
  void connected(TorId src, TorId dst) {
    refusals_.erase({src, false});
    refusals_.erase({dst, true});
  }

 private:
  std::map<SwitchPort, std::uint64_t> refusals_;
};

}  // namespace heliostat
