#include <cmath>

#include "base/id_limits.h"
#include "cli/command.h"
#include "trace/generate/generate.h"
#include "trace/trace_file.h"

namespace heliostat {
namespace {

class TraceGenerate final : public Command {
 public:
  Usage usage() override {
    const auto shapes = enum_names(Shape{});
    return {.words = "trace generate",
            .summary = "Write a synthetic trace of hot spots, flows or a regular pattern",
            .options = {{"SHAPE", &shape_, "Kind of traffic", false, {shapes.begin(), shapes.end()}},
                        {"--out", &out_, "Trace to write; - is standard output"},
                        {"--tors", &tors_, "Number of ToRs", false, {}, {{2, kMaxTors}}},
                        {"--seconds", &seconds_, "Length of the trace", false, {}, {{0.001, 86400}}},
                        {"--seed", &seed_, "The same seed gives the same trace"},
                        {"--link-gbps", &link_gbps_, "Link speed that rates follow", false, {}, {{1, 3200}}},
                        {"--load",
                         &load_,
                         "Multiplies the traffic; the shapes suit 16 demand-aware spines at 1",
                         false,
                         {},
                         {{0.001, 16}}},
                        {"--weights", &weights_, "CSV of src,dst,weight to draw busy pairs from"},
                        {"--width",
                         &width_,
                         "For alltoall and later shapes: the size of a group, or a ToR's peers",
                         false,
                         {},
                         {{1, kMaxTors}}},
                        {"--pair-gbps",
                         &pair_gbps_,
                         "For the same shapes: the rate of a pair",
                         false,
                         {},
                         {{0.001, 6400}}},
                        {"--period-ms",
                         &period_ms_,
                         "For flap: the time in which both sets take a turn",
                         false,
                         {},
                         {{1, 120000}}}},
            .examples = {"heliostat trace generate drift --tors 256 --seconds 2 --out trace.csv",
                         "heliostat trace generate noisy --weights pairs.csv --seed 7 --out trace.csv"}};
  }

  Result<> run() override {
    Workload workload{.shape = HELIO_TRY(parse_enum<Shape>(shape_)),
                      .tors = static_cast<std::size_t>(tors_),
                      .length = 1us * std::llround(seconds_ * 1e6),
                      .seed = static_cast<std::uint64_t>(seed_),
                      .link = gbps(link_gbps_),
                      .load = load_,
                      .weights = weights_};
    if (width_) workload.width = static_cast<std::size_t>(*width_);
    if (pair_gbps_) workload.pair_links = *pair_gbps_ / static_cast<double>(link_gbps_);
    if (period_ms_) workload.period = 1us * std::llround(*period_ms_ * 1000);
    HELIO_TRY(refuse_to_replace(weights_, out_));
    TraceWriter writer = HELIO_TRY(TraceWriter::create(out_));
    HELIO_TRY(generate_trace(workload, [&](const TraceRow& row) { return writer.write(row); }));
    return writer.commit();
  }

 private:
  std::string shape_ = "drift";
  std::string out_ = "-";
  std::int64_t tors_ = 4096;
  double seconds_ = 2;
  std::int64_t seed_ = 1;
  std::int64_t link_gbps_ = 100;
  double load_ = 1;
  std::string weights_;
  std::optional<std::int64_t> width_;
  std::optional<double> pair_gbps_;
  std::optional<double> period_ms_;
};

const RegisterCommand<TraceGenerate> kRegisteredTraceGenerate;

}  // namespace
}  // namespace heliostat
