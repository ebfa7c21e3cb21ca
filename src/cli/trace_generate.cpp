#include <cmath>

#include "base/id_limits.h"
#include "cli/command.h"
#include "experiment/trace/generate/generate.h"
#include "formats/text/sealed_file.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kNoticeBytesAWrite = 1 << 16;

class TraceGenerate final : public Command {
 public:
  Usage usage() override {
    const auto shapes = enum_names(Shape{});
    const auto rough = enum_names(Roughness{});
    return {
        .words = "trace generate",
        .summary = "Write a synthetic trace of hot spots, flows, training jobs or a regular pattern",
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
                     "For training and later shapes: the size of a job or group, or a ToR's peers",
                     false,
                     {},
                     {{1, kMaxTors}}},
                    {"--pair-gbps",
                     &pair_gbps_,
                     "For alltoall and later shapes: the rate of a pair",
                     false,
                     {},
                     {{0.001, 6400}}},
                    {"--period-ms",
                     &period_ms_,
                     "For flap: the time in which both sets take a turn",
                     false,
                     {},
                     {{1, 120000}}},
                    {"--rough",
                     &rough_,
                     "For training: ways in which the jobs are untidy",
                     false,
                     {rough.begin(), rough.end()}},
                    {"--notices", &notices_, "For training: also write the jobs' notices here"},
                    {"--bad-notices",
                     &bad_notices_,
                     "The share of those that are wrong, late or false",
                     false,
                     {},
                     {{0, 1}}}},
        .examples = {
            "heliostat trace generate drift --tors 256 --seconds 2 --out trace.csv",
            "heliostat trace generate noisy --weights pairs.csv --seed 7 --out trace.csv",
            "heliostat trace generate training --rough stragglers --notices notices.csv --out trace.csv"}};
  }

  Result<> run() override {
    Workload workload{.shape = HELIO_TRY(parse_enum<Shape>(shape_)),
                      .tors = static_cast<std::size_t>(tors_),
                      .length = 1us * std::llround(seconds_ * 1e6),
                      .seed = static_cast<std::uint64_t>(seed_),
                      .link = gbps(link_gbps_),
                      .load = load_,
                      .weights = weights_,
                      .bad_notices = bad_notices_};
    for (const std::string& kind : rough_) workload.rough[HELIO_TRY(parse_enum<Roughness>(kind))] = true;
    if (width_) workload.width = static_cast<std::size_t>(*width_);
    if (pair_gbps_) workload.pair_links = *pair_gbps_ / static_cast<double>(link_gbps_);
    if (period_ms_) workload.period = 1us * std::llround(*period_ms_ * 1000);
    if (notices_.empty() && bad_notices_ > 0) return bad_input("--bad-notices needs --notices");
    if (!notices_.empty() && outputs_clash()) return bad_input("--notices and --out name the same file");
    HELIO_TRY(refuse_to_replace(weights_, out_));
    TraceWriter writer = HELIO_TRY(TraceWriter::create(out_));
    const RowSink rows = [&](const TraceRow& row) { return writer.write(row); };
    if (notices_.empty()) {
      HELIO_TRY(generate_trace(workload, rows));
      return writer.commit();
    }
    const std::unique_ptr<OutputFile> notices = HELIO_TRY(create_sealed_file(notices_, "a file of notices"));
    HELIO_TRY(generate_with_notices(workload, rows, *notices));
    HELIO_TRY(writer.commit());
    return notices->commit();
  }

 private:
  static Result<> generate_with_notices(const Workload& workload, const RowSink& rows, OutputFile& file) {
    std::string text = "notice_us,start_us,src,dst,bytes,duration_us\n";
    HELIO_TRY(generate_trace(workload, rows, [&](const TraceNotice& notice) {
      const TraceRow& row = notice.row;
      fmt::format_to(std::back_inserter(text), "{},{},{},{},{},{}\n", whole_us(notice.at),
                     whole_us(row.start), row.src, row.dst, row.bytes.value, whole_us(row.duration));
      return text.size() < kNoticeBytesAWrite ? Result<>() : file.write(std::exchange(text, {}));
    }));
    return file.write(text);
  }

  [[nodiscard]] bool outputs_clash() const {
    if (is_standard_output(out_) || is_standard_output(notices_))
      return is_standard_output(out_) && is_standard_output(notices_);
    std::error_code ignored;
    const auto full = [&](const std::string& path) {
      return std::filesystem::weakly_canonical(std::filesystem::absolute(path, ignored), ignored);
    };
    return full(out_) == full(notices_);
  }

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
  std::vector<std::string> rough_;
  std::string notices_;
  double bad_notices_ = 0;
};

const RegisterCommand<TraceGenerate> kRegisteredTraceGenerate;

}  // namespace
}  // namespace heliostat
