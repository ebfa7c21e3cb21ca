#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <set>
#include <string>
#include <vector>

#include "experiment/results/score/circuit_row.h"
#include "fabric/cabling.h"

namespace heliostat {

// Finds circuits that no switch could have given: a port holds one circuit at a time, is dark between two
// different ones, and never goes back an epoch. A circuit between two devices holds a fibre from the start of
// its move.
class PortCheck {
 public:
  // `skew` is how far the clocks of two ToRs may differ. The fabric outlives the check.
  PortCheck(const Fabric& fabric, Duration skew) : fabric_(fabric), skew_us_(whole_us(skew)) {}

  // Rows must come in sorted order.
  void add(const CircuitRow& row);
  void finish();

  [[nodiscard]] std::int64_t impossible() const { return impossible_; }
  [[nodiscard]] const std::vector<std::string>& first_examples() const { return examples_; }

 private:
  using LastByPort = boost::unordered_flat_map<std::pair<SpineId, TorId>, CircuitRow>;

  void receive_up_to(std::int64_t up_us);
  void follow(LastByPort& last, TorId port, std::int64_t slack_us, const CircuitRow& row);
  // Call it before the row is followed on its transmit port.
  void take_fibre(const CircuitRow& row);
  [[nodiscard]] std::int64_t dark_us() const;
  void object(std::string_view why, const CircuitRow* before, const CircuitRow& row);

  const Fabric& fabric_;
  std::int64_t skew_us_;
  Cabling cabling_{fabric_};
  // Until when each sender holds one of a bundle's fibres.
  boost::unordered_flat_map<BundleId, std::set<std::pair<std::int64_t, TorId>>> fibres_;
  LastByPort transmit_;
  LastByPort receive_;
  // A receive port's rows bear the times of different clocks, so those within the skew go by their epochs.
  std::deque<CircuitRow> recent_;
  boost::unordered_flat_map<std::pair<SpineId, TorId>, std::vector<CircuitRow>> recent_by_port_;
  std::int64_t impossible_ = 0;
  std::vector<std::string> examples_;
};

}  // namespace heliostat
