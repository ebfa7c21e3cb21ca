#include "formats/spread_rows.h"

#include <set>

#include "formats/jobs/job_graph.h"

namespace heliostat {
namespace {

// The engines take time and memory for each pair, which a row to `*` saves.
constexpr std::size_t kMaxSpreadPairs = 1 << 16;
constexpr std::size_t kMaxSpreadRows = 1 << 22;

struct SpreadSurvey {
  std::vector<TorId> present;
  std::set<TorId> senders;  // These two are of the ordinary rows to `*`.
  std::size_t rows = 0;
  bool in_graph = false;
  TraceTotals of_graph;
};

Result<SpreadSurvey> survey_spread(const Trace& trace, const Fabric& fabric) {
  SpreadSurvey survey;
  std::vector<bool> present(fabric.tors, true);
  for (const TorRange& range : fabric.absent) {
    for (const TorId tor : range.tors()) present[tor.value] = false;
  }
  const auto note_tors = [&](const TraceRow& row) {
    present[row.src.value] = true;
    if (row.dst != kAllTors) present[row.dst.value] = true;
  };
  for (const auto rows = trace.rows(TorId(0), kAllTors); const std::optional<TraceRow> row = rows->next();) {
    note_tors(*row);
    if (row->dst != kAllTors) continue;
    survey.senders.insert(row->src);
    ++survey.rows;
  }
  if (const JobGraph* graph = trace.graph()) {
    for (const JobStep& step : graph->steps()) {
      HELIO_TRY(graph->count(step, 0s, survey.of_graph));
      if (!step.sends()) continue;
      if (step.collective) {
        for (const TorGroup::Member& member : graph->group_of(step).members())
          present[member.tor.value] = true;
      } else {
        note_tors(step.row);
        survey.in_graph |= step.row.dst == kAllTors;
      }
    }
  }
  for (std::size_t tor = 0; tor < present.size(); ++tor) {
    if (present[tor]) survey.present.emplace_back(tor);
  }
  return survey;
}

// Its parts are numbered as the flows of a collective are.
Result<> spread_row(const TraceRow& row, std::span<const TorId> present, const RowSink& sink) {
  const auto share_of = [&](std::int64_t parts) {
    return Bytes(mul_div(row.bytes.value, parts, std::ssize(present) - 1));
  };
  for (std::int64_t number = 0; const TorId dst : present) {
    if (dst == row.src) continue;
    TraceRow part = row;
    part.dst = dst;
    part.bytes = share_of(number + 1) - share_of(number);
    part.line += static_cast<std::uint64_t>(number++) << kLineBits;
    if (part.duration > 0s) part.line |= kPartOfSpreadLine;
    HELIO_TRY(sink(part));
  }
  return {};
}

}  // namespace

Result<FittedTrace> spread_over_present_tors(const Trace& trace, const Fabric& fabric) {
  if (fabric.absent.empty()) return FittedTrace{trace};
  const SpreadSurvey survey = HELIO_TRY(survey_spread(trace, fabric));
  if (survey.present.size() == fabric.tors || (survey.rows == 0 && !survey.in_graph))
    return FittedTrace{trace};
  const std::size_t others = survey.present.size() - 1;
  if (survey.in_graph || survey.senders.size() * others > kMaxSpreadPairs ||
      survey.rows * others > kMaxSpreadRows)
    return FittedTrace{trace, true};
  const auto produce = [&](const RowSink& sink) -> Result<> {
    for (const auto rows = trace.rows(TorId(0), kAllTors); const std::optional<TraceRow> row = rows->next();)
      HELIO_TRY(row->dst == kAllTors ? spread_row(*row, survey.present, sink) : sink(*row));
    // A trace keeps only the sum of its rows within a rack.
    for (Bytes local = trace.local_bytes() - survey.of_graph.local_bytes; local > Bytes();
         local -= kMaxRowBytes)
      HELIO_TRY(sink({.bytes = std::min(local, kMaxRowBytes)}));
    return {};
  };
  Trace result = HELIO_TRY(Trace::collect(produce, fabric.tors));
  result.set_jobs(trace.jobs());
  if (trace.graph() != nullptr) HELIO_TRY(result.add_graph(*trace.graph()));
  return FittedTrace{std::move(result)};
}

}  // namespace heliostat
