#pragma once

#include <utility>
#include <vector>

#include "fabric/setting_list.h"

namespace heliostat {

// Notices the settings that an operator changes while a run is recorded.
class SettingsWatch {
 public:
  explicit SettingsWatch(const Fabric& fabric) : settings_(list_settings(fabric)) {}

  // From the leader's status.
  void take(const std::vector<Setting>& present) {
    for (const Setting& setting : settings_unlike(present, std::exchange(settings_, present))) {
      if (changes_live(setting.name)) changes_.push_back(setting);
    }
  }

  // In the order in which they were seen.
  [[nodiscard]] const std::vector<Setting>& changes() const { return changes_; }

 private:
  std::vector<Setting> settings_;
  std::vector<Setting> changes_;
};

}  // namespace heliostat
