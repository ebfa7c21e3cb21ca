#include <unistd.h>

#include "cli/allocator.h"
#include "cli/candidate_names.h"
#include "cli/experiment_options.h"
#include "cli/refuse_pipe.h"
#include "cli/rehearsal_flags.h"
#include "experiment/crosscheck/settle.h"
#include "experiment/results/present/report_page.h"
#include "experiment/results/result_files.h"
#include "experiment/sim/thread_count.h"
#include "fabric/fabric_file.h"
#include "formats/schedule_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::pair kShareRange{0.0, 1.0};
constexpr std::pair kAmountRange{0.0, 9e18};

class Compare final : public Command {
 public:
  Usage usage() override {
    std::vector<Option> options = {
        {"--trace", &shared_.trace, "Traffic to replay (CSV)"},
        shared_.from.option(),
        {"--out", &shared_.out, "Folder for the results", true},
        notices_option(shared_.notices),
        {"--policy", &policies_, "Policies to try", false, all_policy_names()},
        {"--schedule", &schedules_, "Schedules to try (JSON lines)"},
        {"--fabric", &fabrics_, "Fabrics (TOML), on each of which every policy and schedule is tried"},
        {"--tors", &shared_.tors, "Number of ToRs, in place of each fabric's"},
        {"--faults", &shared_.faults, "Faults to inject into every candidate (TOML)"},
        {"--max-dropped",
         &limits_.most_dropped_bytes,
         "Fail if a candidate drops or refuses more bytes",
         false,
         {},
         kAmountRange},
        {"--max-p99-ms",
         &limits_.most_p99_ms,
         "Fail if a p99 retarget time is longer",
         false,
         {},
         kAmountRange},
        {"--max-missed-share",
         &limits_.most_missed_share,
         "Fail if a missed share, from 0 to 1, is higher",
         false,
         {},
         kShareRange},
        {"--min-direct-share",
         &limits_.least_direct_share,
         "Fail if a direct share, from 0 to 1, is lower",
         false,
         {},
         kShareRange},
        {"--json", &shared_.json, "Print the comparison as JSON"}};
    rehearsal_.append_to(options);
    return {"compare",
            "Rehearse one trace under several policies, schedules or fabrics, and say which does best",
            options,
            {"heliostat compare --trace t.csv --out c --tors 512",
             "heliostat compare --trace t.csv --out c --fabric today.toml proposed.toml",
             "heliostat compare --trace t.csv --out c --schedule plan.jsonl --max-dropped 0"}};
  }

  Result<> run() override {
    HELIO_TRY(check_inputs());
    const fs::path out = shared_.out;
    prefer_huge_pages();
    for (std::size_t i = 0; i < candidates_.size(); ++i) HELIO_TRY(try_candidate(i));
    HELIO_TRY(settle_by_packets());
    HELIO_TRY(folder_->clear());
    for (const Experiment& experiment : experiments_) HELIO_TRY(experiment.folder->adopt_draft());

    const Judgement verdict = judge(candidates_);
    if (!verdict.leaders.empty())
      HELIO_TRY(write_whole_file(out / kSettingsFile, to_toml(experiments_[verdict.leaders.front()].fabric)));
    const std::string json = to_text(comparison_json(candidates_));
    HELIO_TRY(write_page(out / kReportFile, report_page(candidates_)));
    HELIO_TRY(write_whole_file(out / kComparisonFile, json));
    if (shared_.json) {
      fmt::print("{}", json);
    } else {
      print_text(verdict);
    }
    return verdict.failures.empty() ? Result<>() : failed("{}", fmt::join(verdict.failures, "\n"));
  }

 private:
  void print_text(const Judgement& verdict) const {
    const fs::path out = shared_.out;
    fmt::print("{}", describe_comparison(candidates_));
    for (const Candidate& each : candidates_)
      fmt::print("Results of {}: {}\n", each.name, (out / each.folder).string());
    if (!verdict.leaders.empty()) {
      fmt::print("Settings of {}: {}\n", candidates_[verdict.leaders.front()].name,
                 (out / kSettingsFile).string());
    }
    fmt::print("Report: {}\n", (out / kReportFile).string());
  }

  // Every candidate is checked before the first is rehearsed.
  Result<> check_inputs() {
    if (policies_.empty() && schedules_.empty() && fabrics_.size() < 2) policies_ = all_policy_names();
    if (fabrics_.empty()) fabrics_.emplace_back();
    HELIO_TRY(shared_.from.load(shared_.trace, fabrics_.front()));
    std::vector<fs::path> inputs = {shared_.trace, shared_.notices, shared_.faults,
                                    shared_.from.settings_file()};
    inputs.insert(inputs.end(), schedules_.begin(), schedules_.end());
    if (fabrics_.size() > 1) {
      for (const fs::path& input : inputs) HELIO_TRY(refuse_pipe(input));
    }
    for (const std::string& fabric : fabrics_) HELIO_TRY(add_candidates_on(fabric));

    for (const Experiment& experiment : experiments_) HELIO_TRY(rehearsal_.check(experiment));
    inputs.insert(inputs.end(), fabrics_.begin(), fabrics_.end());
    folder_ = HELIO_TRY(ResultsFolder::claim(shared_.out, ResultsFolder::Use::kComparison, inputs));
    for (Experiment& experiment : experiments_)
      experiment.folder = HELIO_TRY(ResultsFolder::claim(experiment.out, ResultsFolder::Use::kRun, inputs));
    return {};
  }

  Result<> add_candidates_on(const std::string& fabric) {
    shared_.fabric = fabric;
    const Experiment plain = HELIO_TRY(shared_.read(rehearsed_layout));
    const std::string suffix = on_fabric(fabric, fabrics_);
    if (policies_.empty() && schedules_.empty()) add(short_name(fabric, fabrics_), plain);
    for (const std::string& policy : policies_) {
      add(policy + suffix, plain).choose_policy(HELIO_TRY(parse_enum<Policy>(policy)));
    }
    for (const std::string& path : schedules_) {
      Schedule schedule = HELIO_TRY(load_schedule(path, plain.fabric));
      Experiment& experiment = add(short_name(path, schedules_) + suffix, plain);
      experiment.fabric.planner.policy = Policy::kNone;
      experiment.schedule = std::move(schedule);
      experiment.await_demand();
      experiment.light_first_step_ahead();
    }
    return {};
  }

  Experiment& add(std::string name, Experiment experiment) {
    candidates_.push_back({.name = std::move(name), .folder = fmt::to_string(candidates_.size() + 1)});
    experiment.out /= candidates_.back().folder;
    return experiments_.emplace_back(std::move(experiment));
  }

  Result<> try_candidate(std::size_t index) {
    Candidate& candidate = candidates_[index];
    if (isatty(STDERR_FILENO) != 0) {
      fmt::print(stderr, "Rehearsing {} of {}: {}\n", index + 1, candidates_.size(), candidate.name);
    }
    Experiment& draft = drafts_.emplace_back(experiments_[index]);
    draft.out = HELIO_TRY(std::exchange(draft.folder, nullptr)->make_draft());
    candidate.summary = HELIO_TRY(rehearse(draft, rehearsal_.chosen()));
    candidate.charts = HELIO_TRY(read_result_file(draft.out / kChartsFile));
    candidate.over_limits = limits_.exceeded_by(candidate.summary);
    return {};
  }

  Result<> settle_by_packets() {
    const std::size_t threads = rehearsal_.chosen().threads;
    return packet::settle(candidates_, drafts_, threads > 0 ? threads : usable_cores(), [] {
      if (isatty(STDERR_FILENO) != 0) fmt::print(stderr, "Playing the candidates packet by packet\n");
    });
  }

  ExperimentOptions shared_{.rehearses = true};
  RehearsalFlags rehearsal_;
  std::vector<std::string> policies_;
  std::vector<std::string> schedules_;
  std::vector<std::string> fabrics_;
  Limits limits_;
  std::shared_ptr<ResultsFolder> folder_;
  std::vector<Candidate> candidates_;
  std::vector<Experiment> experiments_;  // One for each candidate.
  std::vector<Experiment> drafts_;  // The same, with the folders that hold their results until all are done.
};

const RegisterCommand<Compare> kRegisteredCompare;

}  // namespace
}  // namespace heliostat
