#include "experiment/results/record/flow_log.h"

#include <fmt/compile.h>

#include "base/id_limits.h"
#include "experiment/results/distribution.h"
#include "experiment/results/pairs/pair_log.h"

namespace heliostat {

void FlowLog::finished(FlowId flow, Duration taken, std::size_t of_parts) {
  file_.fail_if(entries_.add({.line = flow.line, .at = taken, .began = flow.began, .of_parts = of_parts}));
}

Result<Json> FlowLog::commit(const Trace& trace, JobLog& jobs, PairLog* pairs) {
  const auto rows = trace.rows(TorId(0), TorId(layout_.tors));
  while (const std::optional<TraceRow> row = rows->next()) {
    if (row->duration == 0s)
      HELIO_TRY(entries_.add({row->line, true, row->start, row->bytes, row->src, row->dst, row->job}));
  }

  file_.write("line,src,dst,bytes,start_us,completion_us\n");
  Distribution completions;
  std::vector<Entry> finishes;  // Of one line, in order of time.
  HELIO_TRY(entries_.drain([&](const Entry& entry) -> Result<> {
    if (!finishes.empty() && finishes.back().line != entry.line) finishes.clear();
    if (!entry.is_start) {
      finishes.push_back(entry);
      return {};
    }
    std::erase_if(finishes, [&](const Entry& finish) {
      return finish.began < earlier_until_[layout_.host_of(entry.src)];
    });
    const bool done = !finishes.empty() && finishes.size() >= finishes.back().of_parts;
    const std::int64_t taken_us = done ? whole_us(finishes.back().at) : Distribution::kInfinite;
    completions.add(taken_us);
    if (pairs != nullptr) pairs->offered(entry.src, entry.dst, entry.bytes, taken_us);
    jobs.add_flow(entry.job, done ? entry.at + (taken_us * 1us) : Duration::max());
    std::array<char, 128> text;  // Four 64-bit numbers and two ToRs need 96.
    char* end = fmt::format_to(text.data(), FMT_COMPILE("{},{},"), line_in_file(entry.line), entry.src.value);
    end = is_tor(entry.dst) ? fmt::format_to(end, FMT_COMPILE("{}"), entry.dst.value)
                            : fmt::format_to(end, "*");
    end = fmt::format_to(end, FMT_COMPILE(",{},{},"), entry.bytes.value, whole_us(entry.at));
    if (done) end = fmt::format_to(end, FMT_COMPILE("{}"), taken_us);
    *end++ = '\n';
    file_.write({text.data(), end});
    return {};
  }));
  HELIO_TRY(file_.commit());

  Json summary = completions.digest();
  summary["unfinished"] = completions.count() - completions.count_below(Distribution::kInfinite);
  return summary;
}

}  // namespace heliostat
