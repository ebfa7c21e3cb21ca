#pragma once

#include <functional>
#include <mutex>
#include <string>

#include "agents/switch/switch_driver.h"

namespace heliostat {

// What one boot of an agent leaves for the next: the devices on which none of its Sets can still land. That
// spares the next boot a wait, but only if the log admits it right after this one, in the same generation.
// Otherwise some other boot may have driven the device in between. Any thread may call it.
class CleanStops {
 public:
  // `found` is what `keep` was last given on this machine, or empty.
  CleanStops(std::string found, std::function<void(const std::string&)> keep)
      : found_('\n' + std::move(found)), keep_(std::move(keep)) {}

  [[nodiscard]] bool left_by_predecessor(const std::string& address, const Authority& authority) const;
  void leave(const std::string& address, const Authority& authority);

 private:
  const std::string found_;
  const std::function<void(const std::string&)> keep_;
  std::mutex mutex_;
  std::string left_;
};

}  // namespace heliostat
