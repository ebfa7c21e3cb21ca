#include "experiment/crosscheck/crosscheck.h"

#include <unistd.h>

#include "cli/command.h"
#include "experiment/results/result_files.h"

namespace heliostat {
namespace {

class Crosscheck : public Command {
 public:
  Usage usage() override {
    return {"crosscheck",
            "Replay a small rehearsal packet by packet, and show how far its rate model was off",
            {{"--trace", &trace_, "The trace that was rehearsed (CSV)", true},
             {"--results", &results_, "The folder that the rehearsal wrote", true},
             {"--json", &json_, "Print the comparison as JSON"}},
            {"heliostat rehearse --trace t.csv --tors 16 --out r && heliostat crosscheck --trace t.csv "
             "--results r"}};
  }

  Result<> run() override {
    const bool terminal = isatty(STDERR_FILENO) != 0;
    const Result<Json> comparison = packet::crosscheck(trace_, results_, [&](double share) {
      if (terminal) fmt::print(stderr, "\r{:.0f}% of the trace", share * 100);
    });
    if (terminal) fmt::print(stderr, "\r\033[K");
    if (!comparison) return std::unexpected(comparison.error());
    fmt::print("{}", json_ ? to_text(*comparison) : packet::describe_crosscheck(*comparison));
    return {};
  }

 private:
  std::string trace_;
  std::string results_;
  bool json_ = false;
};

const RegisterCommand<Crosscheck> kRegisteredCrosscheck;

}  // namespace
}  // namespace heliostat
