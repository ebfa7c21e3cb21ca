// Faults of an exporter that show only over all of its records.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <string>
#include <vector>

#include "base/units.h"

namespace heliostat {

// What one record says about its exporter.
struct ExporterClue {
  enum class Reply : std::uint8_t { kUnknown, kSameBytes, kOtherBytes };

  Reply reply = Reply::kUnknown;  // Against the bytes of the request.
  std::optional<Duration> lag;    // From the flow's end, by the exporter's clock, to the record's receipt.
  std::optional<Duration> local_end;  // If the file gives the record's times with no zone.
  bool may_be_echo = false;  // Its protocol is known and is not TCP, so equal replies are no surprise.
};

// An `exporter` is a hash of its address. All records that name none count as from one exporter.
class Exporters {
 public:
  void add(std::uint64_t exporter, const ExporterClue& clue, std::uint64_t line);

  // One of the records added has bytes and addresses.
  void note_traffic(std::uint64_t exporter) { seen_.at(exporter).has_traffic = true; }

  // Whether it copies a record's bytes into the field for the reply, going by the records so far.
  [[nodiscard]] bool mirrors(std::uint64_t exporter) const { return seen_.at(exporter).mirrors(); }
  [[nodiscard]] bool may_mirror(std::uint64_t exporter) const { return !seen_.at(exporter).other_bytes; }
  [[nodiscard]] bool may_see_only_echoes(std::uint64_t exporter) const {
    return seen_.at(exporter).only_echoes;
  }

  // At most one for each kind of fault.
  [[nodiscard]] std::vector<std::string> warnings(bool of_mirrors) const;

 private:
  struct Seen {
    std::uint64_t first_line = 0;
    std::uint64_t same_bytes = 0;
    bool other_bytes = false;
    bool has_traffic = false;
    bool only_echoes = true;
    std::optional<Duration> least_lag;

    [[nodiscard]] bool mirrors() const { return same_bytes > 1 && !other_bytes; }
  };

  void warn_of_lags(std::vector<std::string>& found) const;

  boost::unordered_flat_map<std::uint64_t, Seen> seen_;
  std::uint64_t far_from_receipt_ = 0;            // Records that ended hours before or after it.
  std::pair<Duration, std::uint64_t> first_far_;  // The lag and line of the first.
};

}  // namespace heliostat
