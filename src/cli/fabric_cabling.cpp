#include "cli/fabric_command.h"
#include "fabric/cabling.h"
#include "fabric/cabling_file.h"
#include "formats/text/output_file.h"

namespace heliostat {
namespace {

class FabricCabling : public FabricCommand {
 public:
  Usage usage() override {
    return {"fabric cabling",
            "Print CSV with a row for each fibre of the demand-aware spines, in the direction of its light",
            options(),
            {"heliostat fabric cabling fabric.toml > cabling.csv"}};
  }

  Result<> run() override {
    const Fabric fabric = HELIO_TRY(load());
    const std::unique_ptr<OutputFile> out = HELIO_TRY(OutputFile::create("-"));
    HELIO_TRY(out->write(kCablingHeader));
    for (const SpineId spine : fabric.spines(SpineKind::kDemandAware))
      HELIO_TRY(out->write(fibre_rows(fibres_of(fabric, spine))));
    return out->commit();
  }
};

const RegisterCommand<FabricCabling> kRegisteredFabricCabling;

}  // namespace
}  // namespace heliostat
