#pragma once

#include <functional>
#include <map>
#include <mutex>
#include <string>

#include "agents/switch/switch_driver.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/gnmi/port_marks.h"

namespace heliostat {

// What one boot of an agent leaves for the next: the devices on which none of its Sets can still land. That
// spares the next boot a wait, but only if the log admits it right after this one, in the same generation.
// Otherwise some other boot may have driven the device in between. Any thread may call it.
class CleanStops {
 public:
  // `found` is what `keep` was last given on this machine, or empty. `marks` is memory that the last boot had
  // too, and that lasts as long as `keep`. It must be empty unless that boot has ended.
  CleanStops(std::string found, std::function<void(const std::string&)> keep,
             std::span<std::uint8_t> marks = {});

  [[nodiscard]] bool left_by_predecessor(const std::string& address, const Authority& authority) const;
  void leave(const std::string& address, const Authority& authority);

  // A boot that is killed leaves the ports that its Sets may still change, so that only those need wait. If
  // it leaves none, its successor has nobody to shut out, and can use a device whose configuration is locked.
  // Empty if the predecessor has left no such record, or gave the ports other names.
  [[nodiscard]] std::optional<std::vector<SwitchPort>> marked_by_predecessor(
      const DeviceSettings& device, const Authority& authority) const;
  PortMarks make_marks(const DeviceSettings& device);
  // From now until withdraw_marks(), no Set of any boot can change a port of the device that is not marked.
  void vouch_for_marks(const DeviceSettings& device, const Authority& authority, const PortMarks& marks);
  void withdraw_marks(const std::string& address);

  // That of the boot which left either mark. It is 0 if the mark is from 0.7.0 or earlier.
  [[nodiscard]] Epoch predecessors_admission(const std::string& address) const;

 private:
  void write_locked();

  const std::string found_;
  const std::vector<std::uint8_t> found_marks_;
  const std::function<void(const std::string&)> keep_;
  std::mutex mutex_;
  std::string left_;
  std::span<std::uint8_t> marks_;
  std::size_t marks_used_ = 0;
  std::map<std::string, std::string> vouched_;  // By address.
};

}  // namespace heliostat
