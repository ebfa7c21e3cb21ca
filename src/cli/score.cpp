#include "cli/command.h"
#include "experiment/results/result_files.h"
#include "experiment/results/score/circuits_file.h"
#include "experiment/sim/thread_count.h"
#include "fabric/fabric_file.h"

namespace heliostat {
namespace {

constexpr std::pair kTimeRange{0.0, 1e12};
constexpr std::pair kTorRange{0.0, static_cast<double>(kMaxTors - 1)};

class ScoreCommand final : public Command {
 public:
  Usage usage() override {
    return {.words = "score",
            .summary = "Print, as JSON, how well a run's circuits followed its trace",
            .options =
                {{"TRACE", &trace_path_, "The trace that was replayed", true},
                 {"CIRCUITS", &circuits_path_, "The run's circuits.csv", true},
                 {"--fabric", &fabric_path_, "Fabric file, such as the run's settings.toml"},
                 {"--tors", &tors_, "Number of ToRs, in place of the fabric's"},
                 {"--from-ms", &from_ms_, "Time only needs that start after this", false, {}, kTimeRange},
                 {"--to-ms", &to_ms_, "Time only needs that start no later than this", false, {}, kTimeRange},
                 {"--exclude-first",
                  &exclude_first_,
                  "Leave out pairs that touch ToRs from this one",
                  false,
                  {},
                  kTorRange},
                 {"--exclude-last", &exclude_last_, "Up to and including this one", false, {}, kTorRange},
                 {"--skew-us", &skew_us_, "How far the ToRs' clocks may differ", false, {}, kTimeRange}},
            .examples = {"heliostat score trace.csv out/circuits.csv --fabric out/settings.toml",
                         "heliostat score trace.csv out/circuits.csv --from-ms 1000 --to-ms 1300"}};
  }

  Result<> run() override {
    const ScoreOptions options = HELIO_TRY(score_options());
    const Fabric fabric = HELIO_TRY(load_fabric(fabric_path_, tors_));
    const Trace trace = HELIO_TRY(Trace::load(trace_path_, fabric.tors));
    CircuitSorter circuits;
    HELIO_TRY(read_circuits_file(circuits_path_, circuits));
    HELIO_TRY(check_complete());
    const Score scored = HELIO_TRY(score(fabric, trace, circuits, options));
    fmt::print("{}", to_text(scored.measures));
    if (scored.first_impossibilities.empty()) return {};
    return failed("{}: impossible circuits:\n{}", circuits_path_,
                  fmt::join(scored.first_impossibilities, "\n"));
  }

 private:
  // Whoever chooses a window or leaves out ToRs may be going around the gaps, and is only told of them.
  [[nodiscard]] Result<> check_complete() const {
    const std::filesystem::path circuits = circuits_path_;
    if (circuits.filename() != kCircuitsFile) return {};
    const Result<Json> summary = read_result_file(circuits.parent_path() / kSummaryFile);
    if (!summary || is_complete(*summary)) return {};
    const std::string gaps = fmt::to_string(fmt::join(record_gaps(*summary), "\n"));
    if (from_ms_ == 0 && !to_ms_ && !exclude_first_) {
      return failed("{}\nTo score a part, give --from-ms, --to-ms, or --exclude-first and --exclude-last.",
                    gaps);
    }
    fmt::print(stderr, "{}\n", gaps);
    return {};
  }

  [[nodiscard]] Result<ScoreOptions> score_options() const {
    ScoreOptions options{.threads = usable_cores(), .skew = 1us * skew_us_, .window_from = 1ms * from_ms_};
    if (to_ms_) options.window_to = 1ms * *to_ms_;
    if (options.window_to <= options.window_from) return bad_input("--to-ms must be later than --from-ms");
    if (!exclude_first_ && !exclude_last_) return options;
    if (!exclude_first_ || exclude_last_ < exclude_first_) {
      return bad_input("give both --exclude-first and --exclude-last, the lower ToR first");
    }
    options.excluded_first = TorId(*exclude_first_);
    options.excluded_last = TorId(*exclude_last_);
    return options;
  }

  std::string trace_path_;
  std::string circuits_path_;
  std::string fabric_path_;
  std::optional<std::int64_t> tors_;
  std::int64_t from_ms_ = 0;
  std::optional<std::int64_t> to_ms_;
  std::optional<std::int64_t> exclude_first_;
  std::optional<std::int64_t> exclude_last_;
  std::int64_t skew_us_ = 0;
};

const RegisterCommand<ScoreCommand> kRegisteredScoreCommand;

}  // namespace
}  // namespace heliostat
