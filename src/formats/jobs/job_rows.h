#pragma once

#include <boost/unordered/unordered_flat_map.hpp>

#include "formats/jobs/job_graph.h"
#include "formats/jobs/job_list.h"
#include "formats/trace_file.h"

namespace heliostat {

// Makes a graph of a trace file's rows, which may name ids further down. Not thread-safe.
class JobRows {
 public:
  // `path` is for errors.
  JobRows(std::string path, std::size_t tors) : path_(std::move(path)), tors_(tors) {}

  // An error names the cause only.
  Result<> add(const TraceRow& row, const JobCells& cells);
  // Whether any row so far waits, is announced or is a collective. If not, all are ordinary rows.
  [[nodiscard]] bool needs_graph() const { return needs_graph_; }
  // Call it once. An error names the file and line.
  Result<JobGraph> finish();

 private:
  Result<std::uint32_t> group_named(std::string_view text);

  std::string path_;
  std::size_t tors_;
  JobGraph::Builder graph_;
  bool needs_graph_ = false;
  boost::unordered_flat_map<std::string, StepIndex> ids_;
  boost::unordered_flat_map<std::string, std::vector<StepIndex>> waiters_of_unknown_;
  boost::unordered_flat_map<std::string, std::uint32_t> groups_;
  std::size_t waits_ = 0;
  std::size_t group_members_ = 0;
  std::vector<std::string_view> words_;
};

}  // namespace heliostat
