#include "experiment/sim/capacity.h"

#include <ctime>

#include "cli/allocator.h"
#include "cli/candidate_names.h"
#include "cli/experiment_options.h"
#include "cli/rehearsal_flags.h"
#include "experiment/results/present/capacity_report.h"
#include "experiment/results/present/ranking.h"
#include "experiment/results/result_files.h"
#include "fabric/survey.h"
#include "fabric/sweep.h"

namespace heliostat {
namespace {

// For a trace that drops cannot limit.
constexpr double kDefaultCompletionMs = 1000;

class CapacityCommand final : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options = {
        {"--trace", &trace_, "Traffic to scale (CSV)"},
        from_.option(),
        notices_option(notices_),
        {"--fabric", &fabrics_, "Fabrics (TOML), on each of which every policy is tried"},
        {"--tors", &tors_, "Number of ToRs, in place of each fabric's"},
        {"--policy", &policies_, "Policies to try", false, all_policy_names()},
        {"--sweep", &sweep_text_,
         "KEY=VALUE,VALUE: a fabric setting to vary, or `split` for the demand-aware spines in place of "
         "rotors"},
        {"--max-dropped-share",
         &report_.limits.most_dropped_share,
         "Most of its bytes that a carried load may drop",
         false,
         {},
         {{0, 0.99}}},
        {"--max-completion-ms",
         &report_.limits.most_completion_ms,
         "Longest that a flow with no duration, or a job whose rows wait, may take; 1000 if drops cannot "
         "limit the trace",
         false,
         {},
         {{1, 86'400'000}}},
        {"--unbroken", &unbroken_,
         "Rehearse a long trace whole, and not in windows side by side. It takes far longer"},
        {"--out", &out_, "Folder for capacity.json, and capacity.html with its chart"},
        {"--json", &json_, "Print the answer as JSON"}};
    rehearsal_.append_to(options, "every core",
                         "`fast` searches, and `full` confirms the answer for a trace of up to 10 s");
    return {"capacity",
            "Find the largest multiple of a trace that each policy or fabric carries",
            options,
            {"heliostat capacity --trace t.csv --tors 512 --policy adaptive none",
             "heliostat capacity --trace t.csv --fabric today.toml proposed.toml",
             "heliostat capacity --trace t.csv --sweep split=0,8,16,24,32 --out splits"}};
  }

  Result<> run() override {
    const auto began = std::chrono::steady_clock::now();
    HELIO_TRY(choose_fabrics());
    const std::vector<CapacityCandidate> candidates = HELIO_TRY(load_experiments());
    const std::shared_ptr<ResultsFolder> claim = HELIO_TRY(claim_out());
    report_.subject = describe_inputs();
    const TraceLoad load = TraceLoad::of(candidates.front().experiment.trace);
    report_.flow_share = load.flow_share;
    CapacityLimits& limits = report_.limits;
    const Trace& trace = candidates.front().experiment.trace;
    report_.times_jobs = trace.graph() != nullptr && !trace.jobs().empty();
    if (!limits.most_completion_ms && report_.times_jobs)
      limits.most_completion_ms =
          kDefaultCompletionMs + in_ms(std::ranges::max(trace.jobs(), {}, &Job::alone).alone);
    if (!limits.most_completion_ms && 1 - load.flow_share <= limits.most_dropped_share)
      limits.most_completion_ms = kDefaultCompletionMs;

    prefer_huge_pages();
    const auto show = [](const CapacityCandidate& candidate, const Trials& trials) {
      fmt::print(stderr, "{}: {}\n", candidate.name, describe_last_trial(trials));
    };
    CapacitySearch search{limits, load, rehearsal_.chosen(), rehearsal_.named_engine(), show};
    if (!unbroken_) search.cut_if_long(candidates);
    if (const std::optional<TraceWindows>& cut = search.windows) {
      report_.windows = {cut->busiest_first().size(), cut->length(), cut->warm_up()};
      fmt::print(stderr, "{}\n", report_.windows->describe());
    }
    std::vector<Trials> found = HELIO_TRY(search.run(candidates));
    for (std::size_t i = 0; i < found.size(); ++i) report_.entries[i].trials = std::move(found[i]);
    fmt::print(stderr, "The search took {:.1f} s, and {:.1f} core-seconds.\n",
               in_ms(std::chrono::steady_clock::now() - began) / 1000,
               static_cast<double>(std::clock()) / CLOCKS_PER_SEC);
    return present(claim.get());
  }

 private:
  Result<> choose_fabrics() {
    if (!sweep_text_.empty()) sweep_ = HELIO_TRY(SettingSweep::parse(sweep_text_));
    if ((sweep_.key == "tors" && tors_) || (sweep_.key == "planner.policy" && !policies_.empty()))
      return bad_input("--sweep {} leaves no place for --{}", sweep_.key,
                       sweep_.key == "tors" ? "tors" : "policy");
    report_.swept_key = sweep_.key;
    if (policies_.empty() && fabrics_.size() < 2 && sweep_.key.empty()) policies_ = all_policy_names();
    if (fabrics_.empty()) fabrics_.emplace_back();
    HELIO_TRY(from_.load(trace_, fabrics_.front()));
    for (const std::string& path : fabrics_) {
      Fabric fabric = HELIO_TRY(load_fabric(path, tors_));
      if (policies_.empty())
        HELIO_TRY(add_series(fabrics_.size() > 1 ? short_name(path, fabrics_) : "", fabric));
      for (const std::string& policy : policies_) {
        fabric.planner.policy = HELIO_TRY(parse_enum<Policy>(policy));
        HELIO_TRY(add_series(policy + on_fabric(path, fabrics_), fabric));
      }
    }
    return {};
  }

  Result<> add_series(const std::string& series, const Fabric& fabric) {
    if (sweep_.key.empty()) add({series, series}, fabric);
    for (const std::string& value : sweep_.values) {
      const std::string name =
          fmt::format("{}{}{}={}", series, series.empty() ? "" : " with ", sweep_.key, value);
      add({name, series, value}, HELIO_TRY(sweep_.apply(fabric, value)));
    }
    return {};
  }

  void add(CapacityReport::Entry entry, const Fabric& fabric) {
    if (const std::optional<std::string> limit = limit_of_servers(fabric))
      report_.warnings.push_back(entry.name + ": " + *limit);
    entry.cost = cost_of(fabric);
    report_.entries.push_back(std::move(entry));
    chosen_.push_back(fabric);
  }

  // The trace is read once, for the smallest fabric, since it must fit them all.
  [[nodiscard]] Result<std::vector<CapacityCandidate>> load_experiments() const {
    const std::size_t tors = std::ranges::min(chosen_, {}, &Fabric::tors).tors;
    const Trace trace = HELIO_TRY(Trace::load_with_graph(trace_, tors));
    const Duration flight = std::ranges::max(chosen_, {}, &Fabric::flight_time).flight_time();
    const NoticeFile notices = HELIO_TRY(NoticeFile::load(notices_, tors, flight));
    if (trace.bytes() == Bytes())
      return bad_input("{}: no bytes in it enter the fabric, so there is nothing to scale", trace_);
    std::vector<CapacityCandidate> candidates;
    candidates.reserve(chosen_.size());
    for (const Fabric& fabric : chosen_) {
      candidates.push_back({report_.entries[candidates.size()].name,
                            {.fabric = fabric,
                             .layout = rehearsed_layout(fabric),
                             .trace = trace,
                             .notices = notices,
                             .controllers = first_replicas(fabric.consensus.replicas)}});
      Experiment& experiment = candidates.back().experiment;
      from_.start(experiment);
      // What is sent to those is lost at any load, and says nothing of the fabric's room.
      if (experiment.from) experiment.from->dead_tors.clear();
      if (!policies_.empty() || sweep_.key == "planner.policy")
        experiment.choose_policy(fabric.planner.policy);
    }
    if (fabrics_.front().empty() && !tors_ && sweep_.key != "tors")
      suggest_size(candidates.front().experiment);
    return candidates;
  }

  [[nodiscard]] std::string describe_inputs() const {
    const auto [fewest, most] = std::ranges::minmax(chosen_ | std::views::transform(&Fabric::tors));
    return fmt::format("{}{} on {}, with {}{} ToRs", trace_, notices_.empty() ? "" : " and " + notices_,
                       fabrics_.front().empty() ? "the default fabric" : in_a_sentence(fabrics_), fewest,
                       most > fewest ? fmt::format(" to {}", most) : "");
  }

  [[nodiscard]] Result<std::shared_ptr<ResultsFolder>> claim_out() const {
    if (out_.empty()) return nullptr;
    std::vector<std::filesystem::path> inputs = {trace_, notices_};
    inputs.insert(inputs.end(), fabrics_.begin(), fabrics_.end());
    return ResultsFolder::claim(out_, ResultsFolder::Use::kCapacity, inputs);
  }

  [[nodiscard]] std::filesystem::path in_out(std::string_view name) const {
    return std::filesystem::path(out_) / name;
  }

  // The answer is printed first, so that a failure to write does not lose it.
  [[nodiscard]] Result<> present(ResultsFolder* folder) const {
    const std::string json = to_text(report_.to_json());
    fmt::print("{}", json_ ? json : report_.describe());
    if (folder != nullptr) {
      HELIO_TRY(folder->clear());
      HELIO_TRY(write_page(in_out(kCapacityPage), report_.page()));
      HELIO_TRY(write_whole_file(in_out(kCapacityFile), json));
    }
    if (!json_)
      fmt::print("Report: {}\n", out_.empty() ? "none, without --out" : in_out(kCapacityPage).string());
    return {};
  }

  std::string trace_;
  RecordingOption from_;
  std::string notices_;
  std::vector<std::string> fabrics_;
  std::optional<std::int64_t> tors_;
  std::vector<std::string> policies_;
  std::string sweep_text_;
  std::string out_;
  bool unbroken_ = false;
  bool json_ = false;
  RehearsalFlags rehearsal_;
  SettingSweep sweep_;
  CapacityReport report_;
  std::vector<Fabric> chosen_;  // One for each of the report's entries.
};

const RegisterCommand<CapacityCommand> kRegisteredCapacity;

}  // namespace
}  // namespace heliostat
