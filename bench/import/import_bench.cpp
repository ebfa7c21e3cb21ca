// Records a second through each importer, the trace store and the schedule file. Input files
// are synthetic, as wide as the real tools write them, and in the page cache.
#include <benchmark/benchmark.h>
#include <fmt/os.h>

#include "base/check.h"
#include "base/random.h"
#include "experiment/trace/generate/generate.h"
#include "experiment/trace/import/import.h"
#include "formats/schedule_file.h"
#include "formats/trace.h"
#include "formats/trace_file.h"
#include "trace/sample_files.h"

namespace heliostat {
namespace {

constexpr std::int64_t kRecords = 2'000'000;
constexpr std::size_t kTors = 4096;

std::string address_behind(std::size_t tor, std::size_t host) {
  return fmt::format("10.{}.{}.{}", tor / 256, tor % 256, host);
}

// Out of order by up to a second, as exporters send them. Every other record repeats the flow before it, from
// the receiver's ToR.
void write_flow_records(const std::filesystem::path& path, std::string_view header,
                        std::string (*line)(const SampleFlow&)) {
  Random random(1);
  auto file = fmt::output_file(path.string());
  file.print("{}", header);
  for (std::int64_t pair = 0; pair < kRecords / 2; ++pair) {
    const std::size_t src = random.below(kTors);
    const std::size_t dst = random.below(kTors);
    SampleFlow flow{.start = 1ms * (pair / 20 + random.between(0, 1000)),
                    .duration = 1ms * random.between(1, 900),
                    .src = address_behind(src, 2 + random.below(48)),
                    .dst = address_behind(dst, 2 + random.below(48)),
                    .bytes = random.between(1500, 1'000'000'000),
                    .exporter = address_behind(src, 1),
                    .src_port = random.between(1024, 65535)};
    file.print("{}", line(flow));
    flow.exporter = address_behind(dst, 1);
    file.print("{}", line(flow));
  }
}

void time_import(benchmark::State& state, const ImportOptions& options, const SampleFolder& folder) {
  for ([[maybe_unused]] const auto round : state) {
    const Result<ImportReport> report = import_trace(options, folder.path("trace.csv"));
    HELIO_CHECK(report && report->read.records == kRecords);
  }
  state.SetItemsProcessed(state.iterations() * kRecords);
  state.SetBytesProcessed(state.iterations() * static_cast<std::int64_t>(file_size(options.input)));
}

void import_flow_records(benchmark::State& state, ImportFormat format, std::string_view header,
                         std::string (*line)(const SampleFlow&)) {
  const SampleFolder folder;
  std::string map = "prefix,tor\n";
  for (std::size_t tor = 0; tor < kTors; ++tor) map += fmt::format("{}/24,{}\n", address_behind(tor, 0), tor);
  const ImportOptions options{
      .input = folder.path("input"), .format = format, .map = folder.write("map.csv", map)};
  write_flow_records(options.input, header, line);
  time_import(state, options, folder);
}

void import_host_flows(benchmark::State& state, ImportFormat format, std::string_view layout) {
  const SampleFolder folder;
  Random random(1);
  std::string text;
  for (std::int64_t flow = 0; flow < kRecords; ++flow) {
    const std::size_t src = random.below(kTors);
    const std::size_t dst = random.below(kTors);
    text += fmt::format(fmt::runtime(layout), src, dst, random.between(100, 1'000'000'000), flow * 5000);
  }
  time_import(state, {.input = folder.write("input", text), .format = format}, folder);
}

std::filesystem::path write_drift(const SampleFolder& folder) {
  TraceWriter writer = TraceWriter::create(folder.path("drift.csv")).value();
  HELIO_CHECK(generate_trace({.length = 5s}, [&](const TraceRow& row) { return writer.write(row); }));
  HELIO_CHECK(writer.commit());
  return folder.path("drift.csv");
}

void load_trace(benchmark::State& state) {
  const SampleFolder folder;
  const std::filesystem::path path = write_drift(folder);
  std::int64_t rows = 0;
  for ([[maybe_unused]] const auto round : state)
    rows += static_cast<std::int64_t>(Trace::load(path, kTors)->row_count());
  state.SetItemsProcessed(rows);
}

void read_through_cursors(benchmark::State& state) {
  const SampleFolder folder;
  const Trace trace = Trace::load(write_drift(folder), kTors).value();
  const auto cursors = static_cast<std::size_t>(state.range());
  std::int64_t rows = 0;
  for ([[maybe_unused]] const auto round : state) {
    for (std::size_t index = 0; index < cursors; ++index) {
      const auto cursor = trace.rows(TorId(index * kTors / cursors), TorId((index + 1) * kTors / cursors));
      while (cursor->next()) ++rows;
    }
  }
  state.SetItemsProcessed(rows);
}

// Five seconds of a busy run: 25,000 stages of 18 changes.
void schedule_file(benchmark::State& state, bool load) {
  const Fabric fabric;
  Random random(1);
  std::vector<ScheduleStep> steps(25'000);
  for (ScheduleStep& step : steps) {
    step.at = 200us * (&step - steps.data());
    for (int change = 0; change < 18; ++change) {
      const std::size_t src = random.below(kTors);
      const TorId dst((src + 1 + random.below(kTors - 1)) % kTors);
      step.stage.changes.push_back({SpineId(48 + random.below(16)), TorId(src), dst});
    }
  }
  const auto text = [&] {
    std::string all = schedule_header(true);
    ScheduleWriter writer(fabric);
    for (const ScheduleStep& step : steps) all += writer.lines(step);
    return all;
  };
  const SampleFolder folder;
  const std::filesystem::path path = folder.write("schedule.jsonl", text());
  for ([[maybe_unused]] const auto round : state)
    HELIO_CHECK(load ? load_schedule(path, fabric).has_value() : !text().empty());
  state.SetItemsProcessed(state.iterations() * std::ssize(steps) * 18);
}

void by_the_clock(benchmark::internal::Benchmark* benchmark) {
  benchmark->UseRealTime()->Unit(benchmark::kMillisecond);
}

BENCHMARK_CAPTURE(import_flow_records, nfdump_old, ImportFormat::kNfdump, kOldNfdumpHeader, old_nfdump_line)
    ->Apply(by_the_clock);
BENCHMARK_CAPTURE(import_flow_records, nfdump_new, ImportFormat::kNfdump, kNewNfdumpHeader, new_nfdump_line)
    ->Apply(by_the_clock);
BENCHMARK_CAPTURE(import_flow_records, goflow2, ImportFormat::kGoflow2, "", goflow2_line)
    ->Apply(by_the_clock);
BENCHMARK_CAPTURE(import_host_flows, htsim, ImportFormat::kHtsim, "{} {} {} {}\n")->Apply(by_the_clock);
BENCHMARK_CAPTURE(import_host_flows, connections, ImportFormat::kConnections, "{0}->{1} start {3} size {2}\n")
    ->Apply(by_the_clock);
BENCHMARK(load_trace)->Apply(by_the_clock);
BENCHMARK(read_through_cursors)->Arg(1)->Arg(16)->Arg(1000)->Apply(by_the_clock);
BENCHMARK_CAPTURE(schedule_file, write, false)->Apply(by_the_clock);
BENCHMARK_CAPTURE(schedule_file, load, true)->Apply(by_the_clock);

}  // namespace
}  // namespace heliostat
