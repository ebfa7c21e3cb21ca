#include "experiment/trace/import/word_file.h"

#include <cmath>

#include "base/id_limits.h"

namespace heliostat {

Result<WordFile> WordFile::open(ImportIntake& intake) {
  return WordFile(intake, HELIO_TRY(LineReader::open(intake.options().input)));
}

Result<bool> WordFile::next() {
  while (const auto line = HELIO_TRY(lines_.next())) {
    split_words(*line, words_);
    if (!words_.front().starts_with('#')) return true;
  }
  return false;
}

Result<Duration> WordFile::time(std::string_view word, std::string_view what, double unit_ns) const {
  const double latest = static_cast<double>(kMaxTraceLength.count()) / unit_ns;
  return Duration(std::llround(HELIO_TRY(lines_.locate(parse_decimal(word, latest), what)) * unit_ns));
}

Result<std::int64_t> WordFile::host(std::string_view word) const { return whole(word, "host", hosts_ - 1); }

Result<> WordFile::declare_hosts(std::string_view word) {
  hosts_ = HELIO_TRY(whole(word, "number of hosts", INT32_MAX));
  if (hosts_ == 0) return lines_.error("the file declares no hosts");
  intake_->span_tors(HELIO_TRY(tor_of(hosts_ - 1)).value + 1U);
  return {};
}

Result<> WordFile::check_count(std::string_view things, std::int64_t declared, std::int64_t found) {
  if (declared == found) return {};
  const auto mismatch =
      lines_.error("the header promises {} {}, but the file has {}", declared, things, found);
  if (!intake_->options().skip_malformed) return mismatch;
  intake_->report().warnings.push_back(mismatch.error().message);
  return {};
}

Result<TraceRow> WordFile::row_of(const HostFlow& flow) const {
  TraceRow row{.start = flow.start, .bytes = flow.bytes, .line = lines_.line_number(), .job = flow.job};
  row.src = HELIO_TRY(tor_of(flow.src));
  row.dst = HELIO_TRY(tor_of(flow.dst));
  // A ToR's only host has the whole rack's rate, and a coflow's hosts are racks.
  const auto per_tor = static_cast<std::uint16_t>(intake_->options().hosts_per_tor);
  if (per_tor > 1 && intake_->options().format != ImportFormat::kCoflow) {
    row.servers = {static_cast<std::uint16_t>(flow.src % per_tor),
                   static_cast<std::uint16_t>(flow.dst % per_tor), per_tor};
  }
  return row;
}

Result<> WordFile::add(const HostFlow& flow) {
  const TraceRow row = HELIO_TRY(row_of(flow));
  HELIO_TRY(intake_->count(row));
  return intake_->keep(row);
}

Result<TorId> WordFile::tor_of(std::int64_t host) const {
  const std::size_t tor = static_cast<std::size_t>(host) / intake_->options().hosts_per_tor;
  if (tor < kMaxTors) return TorId(tor);
  return lines_.error("host {} would be on ToR {}, but a fabric has at most {}; raise --hosts-per-tor", host,
                      tor, kMaxTors);
}

}  // namespace heliostat
