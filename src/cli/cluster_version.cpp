#include "cli/command.h"
#include "runtime/installed_program.h"

namespace heliostat {
namespace {

class ShowClusterVersion final : public Command {
 public:
  Usage usage() override {
    return {.words = "cluster version",
            .summary = "Print this program's release, and the newest cluster version that it reads",
            .examples = {"heliostat cluster version"}};
  }

  Result<> run() override {
    fmt::print("{}", release_line(own_release()));
    return {};
  }
};

const RegisterCommand<ShowClusterVersion> kRegisteredClusterVersion;

}  // namespace
}  // namespace heliostat
