#include "formats/trace.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include <array>
#include <numeric>

#include "base/check.h"
#include "formats/jobs/job_rows.h"
#include "formats/store/external_sorter.h"
#include "formats/store/slab_store.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

std::uint64_t hash_of_row(const TraceRow& row) {
  const std::array<std::int64_t, 8> parts{row.start.count(), row.duration.count(), row.bytes.value,
                                          row.src.value,     row.dst.value,        row.servers.src,
                                          row.servers.dst,   row.servers.per_tor};
  return XXH3_64bits(parts.data(), sizeof(parts));
}

std::uint64_t hash_of_step(const JobGraph& graph, StepIndex index) {
  const JobStep& step = graph.steps()[index];
  std::array<std::uint64_t, 4> parts{hash_of_row(step.row), static_cast<std::uint64_t>(step.delay.count())};
  for (const StepIndex awaited : graph.awaited_by(index)) parts[2] += hash_of_row(graph.steps()[awaited].row);
  if (step.collective) {
    parts[3] = std::to_underlying(*step.collective);
    for (const auto& [tor, ranks] : graph.group_of(step).members())
      parts[3] = (parts[3] * 1'000'003) + (static_cast<std::uint64_t>(ranks) << 16U) + tor.value;
  }
  return XXH3_64bits(parts.data(), sizeof(parts));
}

class SlabCursor final : public TraceCursor {
 public:
  SlabCursor(std::shared_ptr<const SlabStore> store, TorId first, TorId end, std::size_t slab = 0)
      : store_(std::move(store)), first_(first), end_(end), next_slab_(slab) {}

  std::optional<TraceRow> next() override {
    while (taken_ == rows_.size()) {
      if (next_slab_ >= store_->slab_count()) return std::nullopt;
      store_->read(next_slab_++, first_, end_, rows_);
      taken_ = 0;
    }
    return rows_[taken_++];
  }

 private:
  std::shared_ptr<const SlabStore> store_;
  TorId first_;
  TorId end_;
  std::size_t next_slab_;
  std::vector<TraceRow> rows_;
  std::size_t taken_ = 0;
};

// Rows go straight to the store for as long as they come in order, as they mostly do.
class StoreFiller {
 public:
  explicit StoreFiller(std::size_t tors) : tors_(tors), store_(std::make_shared<SlabStore>(tors)) {}

  Result<> add(const TraceRow& row) {
    if (!sorter_ && InTimeOrder()(row, last_)) HELIO_TRY(begin_sorting());
    last_ = row;
    return sorter_ ? sorter_->add(row) : store_->append(row);
  }

  Result<std::shared_ptr<SlabStore>> finish() {
    if (sorter_) HELIO_TRY(sorter_->drain([&](const TraceRow& row) { return store_->append(row); }));
    HELIO_TRY(store_->finish());
    return store_;
  }

 private:
  Result<> begin_sorting() {
    HELIO_TRY(store_->finish());
    SlabCursor stored(std::exchange(store_, std::make_shared<SlabStore>(tors_)), TorId(0), kAllTors);
    auto& sorter = sorter_.emplace();
    while (const std::optional<TraceRow> row = stored.next()) HELIO_TRY(sorter.add(*row));
    return {};
  }

  std::size_t tors_;
  std::shared_ptr<SlabStore> store_;
  TraceRow last_;
  std::optional<ExternalSorter<TraceRow, InTimeOrder>> sorter_;
};

}  // namespace

Trace::Trace(std::shared_ptr<const SlabStore> store, const TraceTotals& totals,
             std::vector<std::uint64_t> digests)
    : store_(std::move(store)),
      totals_(totals),
      digests_(std::move(digests)),
      digest_(digest_of_rows(TorId(0), kAllTors)) {}

std::uint64_t Trace::digest_of_rows(TorId first, TorId end) const {
  const auto place = [&](TorId tor) {
    return digests_.begin() + std::min<std::ptrdiff_t>(tor.value, std::ssize(digests_));
  };
  return std::reduce(place(first), place(end));
}

Result<Trace> Trace::load(const std::filesystem::path& path, std::size_t tors) {
  Trace trace = HELIO_TRY(load_with_graph(path, tors));
  if (trace.graph() == nullptr) return trace;
  return bad_input(
      "{}: it uses after, collective or announce, which only a rehearsal can play; `heliostat rehearse` it, "
      "and use {} from the results",
      path.string(), kPlayedTraceFile);
}

Result<Trace> Trace::load_with_graph(const std::filesystem::path& path, std::size_t tors) {
  JobList jobs;
  JobRows linked(path.string(), tors);
  JobGraph graph;
  const auto produce = [&](const RowSink& sink) -> Result<> {
    const auto take_ordinary = [&](const TraceRow& row) {
      if (row.job != kNoJob) jobs.all()[row.job].cover(row.start, row.start + row.duration);
      return sink(row);
    };
    const JobRowSink take = [&](TraceRow row, const JobCells& cells) -> Result<> {
      if (!cells.job.empty()) row.job = HELIO_TRY(jobs.number_of(cells.job));
      return cells.only_name_job() ? take_ordinary(row) : linked.add(row, cells);
    };
    HELIO_TRY(read_trace_file(path, tors, take));
    graph = HELIO_TRY(linked.finish());
    for (const JobStep& step : linked.needs_graph() ? std::span<const JobStep>() : graph.steps()) {
      Result<> taken = take_ordinary(step.row);
      if (taken) continue;
      taken.error().message = fmt::format("{}:{}: {}", path.string(), step.row.line, taken.error().message);
      return taken;
    }
    return {};
  };
  Trace trace = HELIO_TRY(collect(produce, tors));
  for (Job& job : jobs.all()) {
    job.alone = job.end - job.start;
    job.first_fixed_start = job.start;
  }
  trace.set_jobs(std::move(jobs.all()));
  if (!linked.needs_graph()) return trace;
  if (const Result<> added = trace.add_graph(std::move(graph)); !added)
    return bad_input("{}:{}", path.string(), added.error().message);
  return trace;
}

Result<> Trace::add_graph(JobGraph graph) {
  std::vector<Job> jobs = *jobs_;
  const std::vector<Duration> starts = graph.earliest_starts();
  for (StepIndex index = 0; index < starts.size(); ++index) {
    const JobStep& step = graph.steps()[index];
    if (const Result<> counted = graph.count(step, starts[index], totals_); !counted)
      return bad_input("{}: {}", step.row.line, counted.error().message);
    const Duration end = starts[index] + step.row.duration;
    totals_.length = std::max(totals_.length, end);
    if (step.row.job != kNoJob) jobs[step.row.job].cover(starts[index], end);
    digest_ += hash_of_step(graph, index);
  }
  for (Job& job : jobs) job.alone = job.end - job.start;
  set_jobs(std::move(jobs));
  graph_ = std::make_shared<const JobGraph>(std::move(graph));
  return {};
}

Result<Trace> Trace::at_earliest_starts() const {
  if (!graph_) return *this;
  const auto produce = [&](const RowSink& sink) {
    Result<> taken;
    const auto take = [&](const TraceRow& row) { taken = taken ? sink(row) : taken; };
    for (const auto ordinary = rows(TorId(0), kAllTors);
         const std::optional<TraceRow> row = ordinary->next();)
      take(*row);
    const std::vector<Duration> starts = graph_->earliest_starts();
    for (StepIndex index = 0; index < starts.size(); ++index)
      graph_->for_each_row(graph_->steps()[index], starts[index], take);
    return taken;
  };
  Trace trace = HELIO_TRY(collect(produce, tors_named()));
  trace.totals_ = totals_;
  trace.jobs_ = jobs_;
  return trace;
}

Result<Trace> Trace::from_rows(const std::vector<TraceRow>& rows, std::size_t tors) {
  const auto produce = [&](const RowSink& sink) -> Result<> {
    for (const TraceRow& row : rows) HELIO_TRY(sink(row));
    return {};
  };
  return collect(produce, tors);
}

Result<Trace> Trace::collect(const std::function<Result<>(const RowSink&)>& produce, std::size_t tors) {
  TraceTotals totals;
  std::vector<std::uint64_t> digests(tors);
  StoreFiller filler(tors);
  const RowSink sink = [&](const TraceRow& row) -> Result<> {
    if (!HELIO_TRY(totals.add(row))) return {};
    HELIO_CHECK(totals.tors <= tors);
    digests[row.src.value] += hash_of_row(row);
    return filler.add(row);
  };
  HELIO_TRY(produce(sink));
  return Trace(HELIO_TRY(filler.finish()), totals, std::move(digests));
}

std::unique_ptr<TraceCursor> Trace::rows(TorId first, TorId end) const {
  return std::make_unique<SlabCursor>(store_, first, end);
}

std::unique_ptr<TraceCursor> Trace::rows_after(std::uint64_t skipped) const {
  auto cursor = std::make_unique<SlabCursor>(store_, TorId(0), kAllTors, skipped / SlabStore::kSlabRows);
  for (std::uint64_t left = skipped % SlabStore::kSlabRows; left > 0; --left) cursor->next();
  return cursor;
}

}  // namespace heliostat
