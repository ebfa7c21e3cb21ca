#include "experiment/results/record/job_log.h"

#include "experiment/results/distribution.h"
#include "formats/text/sealed_file.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostJobsListed = 100;

bool is_finished(const Job& job) { return job.end != Duration::max(); }
Duration time_taken(const Job& job) { return is_finished(job) ? job.end - job.start : Duration::max(); }

}  // namespace

Json JobLog::summary() const {
  Distribution times;
  double all_ms = 0;
  double alone_ms = 0;
  std::vector<const Job*> longest;
  for (const Job& job : jobs_) {
    times.add(is_finished(job) ? whole_us(time_taken(job)) : Distribution::kInfinite);
    all_ms += in_ms(time_taken(job));
    alone_ms += in_ms(job.alone);
    longest.push_back(&job);
  }
  Json summary = times.digest();
  const std::int64_t unfinished = times.count() - times.count_below(Distribution::kInfinite);
  const auto mean = [&](double sum) {
    return unfinished > 0 || jobs_.empty() ? Json()
                                           : Json(rounded(sum / static_cast<double>(jobs_.size()), 3));
  };
  summary["unfinished"] = unfinished;
  summary["mean_ms"] = mean(all_ms);
  summary["mean_network_ms"] = mean(std::max(all_ms - alone_ms, 0.0));
  std::ranges::stable_sort(longest, std::greater(), [](const Job* job) { return time_taken(*job); });
  summary["longest"] = Json::array();
  for (const Job* job : longest | std::views::take(kMostJobsListed)) {
    const auto ms = [&](Duration less) {
      return is_finished(*job) ? Json(rounded(in_ms(std::max(time_taken(*job) - less, 0ns)), 3)) : Json();
    };
    summary["longest"].push_back({{"job", job->name}, {"time_ms", ms(0s)}, {"network_ms", ms(job->alone)}});
  }
  return summary;
}

Result<> JobLog::write(const std::filesystem::path& path) const {
  const auto cell = [](Duration time) {
    return time == Duration::max() ? "" : fmt::to_string(whole_us(time));
  };
  ResultFile file(path);
  file.write("job,start_us,end_us\n");
  for (const Job& job : jobs_) file.print("{},{},{}\n", csv_cell(job.name), cell(job.start), cell(job.end));
  return file.commit();
}

Result<> write_played_trace(const Trace& trace, const std::filesystem::path& path) {
  TraceWriter writer(HELIO_TRY(create_claimed_file(path, kResultKind)));
  if (trace.names_servers()) writer.name_servers();
  writer.name_jobs();
  const auto rows = trace.rows(TorId(0), TorId(trace.tors_named()));
  std::vector<Job> sending(trace.jobs().size());
  while (const std::optional<TraceRow> row = rows->next()) {
    if (row->job != kNoJob) sending[row->job].cover(row->start, row->start + row->duration);
    HELIO_TRY(writer.write(*row, {row->job == kNoJob ? std::string_view() : trace.jobs()[row->job].name}));
  }
  // A row of no bytes stands for a job's computing before its first traffic, or after its last.
  for (std::size_t index = 0; const Job& job : trace.jobs()) {
    const Job& traffic = sending[index++];
    if (job.start <= job.rows_end && (job.start < traffic.start || job.rows_end > traffic.rows_end))
      HELIO_TRY(writer.write({.start = job.start, .duration = job.rows_end - job.start}, {job.name}));
  }
  return writer.commit();
}

}  // namespace heliostat
