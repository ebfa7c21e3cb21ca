// The option by which `rehearse`, `run`, `compare` and `capacity` start from a recording.
#pragma once

#include "cli/command.h"
#include "experiment/recording/recording.h"
#include "experiment/results/experiment.h"

namespace heliostat {

class RecordingOption {
 public:
  // Bound to this.
  Option option() {
    return {
        "--from", &folder_,
        "Start with the circuits, pins and drains of this recording, and by default its trace and fabric"};
  }

  // Reads the recording, if one was named, and fills in the names that were left empty.
  Result<> load(std::string& trace, std::string& fabric);
  // Gives the experiment as much of the recorded state as its fabric can hold, and says what was left out.
  void start(Experiment& experiment) const;
  // For a command that must not replace its inputs.
  [[nodiscard]] std::filesystem::path settings_file() const {
    return recording_ ? recording_->settings_file() : std::filesystem::path();
  }

 private:
  std::string folder_;
  std::optional<Recording> recording_;
};

}  // namespace heliostat
