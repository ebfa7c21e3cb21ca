// What the simulators' formats share: lines of words, numbered hosts, and flows without a duration.
#pragma once

#include <span>

#include "experiment/trace/import/intake.h"
#include "formats/text/fields.h"

namespace heliostat {

struct HostFlow {
  std::int64_t src = 0;
  std::int64_t dst = 0;
  Bytes bytes;
  Duration start{};
  std::uint32_t job = kNoJob;
};

class WordFile {
 public:
  static Result<WordFile> open(ImportIntake& intake);
  WordFile(ImportIntake& intake, LineReader lines) : intake_(&intake), lines_(std::move(lines)) {}

  // Moves to the next line that is not a '#' comment. False at the end.
  Result<bool> next();
  [[nodiscard]] std::span<const std::string_view> words() const { return words_; }
  [[nodiscard]] const LineReader& lines() const { return lines_; }

  // Errors name the file, the line and `what` the word stands for.
  [[nodiscard]] Result<std::int64_t> whole(std::string_view word, std::string_view what,
                                           std::int64_t highest) const {
    return lines_.locate(parse_whole(word, highest), what);
  }
  [[nodiscard]] Result<Duration> time(std::string_view word, std::string_view what, double unit_ns) const;
  [[nodiscard]] Result<std::int64_t> host(std::string_view word) const;

  // Takes a header's count of hosts, to which host() then holds.
  Result<> declare_hosts(std::string_view word);
  // At the end of the file: an error if it holds more or fewer `things` than its header says, as when cut
  // short.
  Result<> check_count(std::string_view things, std::int64_t declared, std::int64_t found);
  [[nodiscard]] Result<TraceRow> row_of(const HostFlow& flow) const;
  Result<> add(const HostFlow& flow);

 private:
  [[nodiscard]] Result<TorId> tor_of(std::int64_t host) const;

  ImportIntake* intake_;
  LineReader lines_;
  std::vector<std::string_view> words_;
  std::int64_t hosts_ = INT32_MAX;
};

}  // namespace heliostat
