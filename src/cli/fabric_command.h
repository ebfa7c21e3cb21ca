// What `fabric show` and `fabric check` share.
#pragma once

#include "cli/command.h"
#include "fabric/fabric_file.h"

namespace heliostat {

class FabricCommand : public Command {
 protected:
  std::vector<Option> options() {
    return {{"FILE", &path_, "Fabric file; without one, the defaults"},
            {"--tors", &tors_, "Number of ToRs, in place of the file's"}};
  }
  [[nodiscard]] Result<Fabric> load(std::vector<std::string>* notes = nullptr) const {
    return load_fabric(path_, tors_, notes);
  }

 private:
  std::string path_;
  std::optional<std::int64_t> tors_;
};

}  // namespace heliostat
