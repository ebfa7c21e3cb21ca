#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "agents/switch/switch_driver.h"

namespace heliostat {

// What one boot of an agent leaves for the next: the devices on which none of its Sets can still land. That
// spares the next boot a wait, but only if the log admits it right after this one, in the same generation.
// Otherwise some other boot may have driven the device in between. Any thread may call it.
class CleanStops {
 public:
  // `found` is what `keep` was last given on this machine, or empty. `ended` is whether whoever gave it has
  // ended.
  CleanStops(std::string found, std::function<void(const std::string&)> keep, bool ended = false)
      : found_('\n' + std::move(found)), ended_(ended), keep_(std::move(keep)) {}

  [[nodiscard]] bool left_by_predecessor(const std::string& address, const Authority& authority) const;
  void leave(const std::string& address, const Authority& authority);

  // The same for a boot that is killed. Its successor then has nobody to shut out, and so can use a device
  // whose configuration is locked. The mark must be taken back before a Set is sent.
  [[nodiscard]] bool predecessor_died_idle(const std::string& address, const Authority& authority) const;
  void set_idle(const std::string& address, const Authority& authority, bool idle);

  // That of the boot which left either mark. It is 0 if the mark is from 0.7.0 or earlier.
  [[nodiscard]] Epoch predecessors_admission(const std::string& address) const;

 private:
  void write_locked();

  const std::string found_;
  const bool ended_;
  const std::function<void(const std::string&)> keep_;
  std::mutex mutex_;
  std::string left_;
  std::map<std::string, std::string> idle_;  // By address.
};

}  // namespace heliostat
