// Reads and writes schedule files (JSON lines).
#pragma once

#include <filesystem>
#include <span>
#include <string>

#include "base/result.h"
#include "fabric/fabric.h"
#include "fabric/schedule.h"
#include "fabric/wiring.h"
#include "formats/text/line_reader.h"

namespace heliostat {

inline constexpr std::int64_t kScheduleVersion = 1;

struct ScheduleHeader {
  bool staged = false;
};

// Lines with the same time and stage number make one step, whose disconnects come before its connects.
// The error names every conflict by line, one a line, up to 100. What `schedule show --json` prints loads
// too.
// `shown_wiring` is set if the file is what `schedule show --json` prints.
Result<Schedule> load_schedule(const std::filesystem::path& path, const Fabric& fabric,
                               bool* shown_wiring = nullptr);
Result<Schedule> load_schedule(LineReader lines, const Fabric& fabric, bool* shown_wiring = nullptr);

// A file is this header followed by its steps. Both end in a newline.
std::string schedule_header(bool staged);

// Loading what it writes gives back steps that have the same times, the same number of stages, and the same
// effect on every port. It follows the wiring from empty, as a file must name both ends of a disconnect.
class ScheduleWriter {
 public:
  explicit ScheduleWriter(const Fabric& fabric);

  // Call it for every step, in order. Times are cut to whole microseconds.
  std::string lines(const ScheduleStep& step);

 private:
  struct Touched {
    TorId src;
    TorId old_dst;
    bool named = false;  // By a change, and not only displaced by one.
  };

  void append_spine(std::span<const Change> changes, std::string& text);
  void touch(TorId src, TorId old_dst, bool named);

  Wiring wiring_;
  std::uint64_t stages_ = 0;
  std::vector<Touched> touched_;               // The transmit ports of one spine in one stage.
  IdVector<TorId, std::uint16_t> touched_at_;  // An index into `touched_`; stale unless that entry agrees.
};

}  // namespace heliostat
