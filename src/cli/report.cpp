#include "cli/command.h"
#include "experiment/results/present/report_page.h"
#include "experiment/results/result_files.h"
#include "formats/text/output_file.h"

namespace heliostat {
namespace {

class ReportCommand final : public Command {
 public:
  Usage usage() override {
    return {
        .words = "report",
        .summary = "Write one HTML page for a run, a rehearsal, a comparison, or several side by side",
        .options = {{"FOLDER", &folders_, "Results, as --out named them", true},
                    {"--out", &out_, "The page; by default report.html in the folder, or here for several"}},
        .examples = {"heliostat report r", "heliostat report rehearsed live --out both.html"}};
  }

  Result<> run() override {
    std::filesystem::path out = out_;
    if (out.empty()) out = std::filesystem::path(folders_.size() == 1 ? folders_.front() : "") / kReportFile;
    const std::string page = HELIO_TRY(render());
    HELIO_TRY(write_page(out, page));
    if (!is_standard_output(out)) fmt::print("{}\n", out.string());
    return {};
  }

 private:
  [[nodiscard]] Result<std::string> render() const {
    try {
      std::vector<Candidate> candidates;
      for (const std::string& folder : folders_) {
        for (Candidate& candidate : HELIO_TRY(load_candidates(folder))) {
          // Two comparisons may have candidates of one name.
          if (folders_.size() > 1 && candidate.name != folder)
            candidate.name = fmt::format("{} in {}", candidate.name, folder);
          candidates.push_back(std::move(candidate));
        }
      }
      return report_page(candidates);
    } catch (const Json::exception& error) {
      return bad_input("{}: these are not whole results: {}", fmt::join(folders_, ", "), error.what());
    }
  }

  std::vector<std::string> folders_;
  std::string out_;
};

const RegisterCommand<ReportCommand> kRegisteredReportCommand;

}  // namespace
}  // namespace heliostat
