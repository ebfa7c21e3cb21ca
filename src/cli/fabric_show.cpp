#include "cli/fabric_command.h"

namespace heliostat {
namespace {

class FabricShow : public FabricCommand {
 public:
  Usage usage() override {
    return {"fabric show",
            "Print every setting in force, with its meaning and range, as a fabric file",
            options(),
            {"heliostat fabric show > fabric.toml", "heliostat fabric show fabric.toml --tors 64"}};
  }

  Result<> run() override {
    fmt::print("{}", to_annotated_toml(HELIO_TRY(load())));
    return {};
  }
};

const RegisterCommand<FabricShow> kRegisteredFabricShow;

}  // namespace
}  // namespace heliostat
