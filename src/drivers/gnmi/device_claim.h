#pragma once

#include <functional>

#include "drivers/gnmi/device_reading.h"

namespace heliostat {

// Takes a device over from every earlier contact, this boot's or another's. Its calls must not overlap.
//
// A server such as SONiC's checks a Set's election id on entry, and cannot take that back. So a Set of an
// earlier contact may still land after a claim, for as long as a Set may take: the device's timeout. To spare
// most contacts that wait, an agent marks the device before its first change, and removes the mark when it
// stops with every Set answered. A mark that has failed or gone is tried again before each change.
// spec/device.pml checks this.
class DeviceClaim {
 public:
  // Once this has succeeded, no earlier Set will land. `waiting` is called before each wait.
  Result<> take(const DeviceReader& reader, ElectionId id, Epoch boot, const std::function<void()>& waiting);
  // Takes the outcome of a Set that was sent under the claim.
  Result<> note_outcome(bool writes, const GnmiResult<GnmiTime>& done);
  // The device has yet to act on a Set that it has answered. That counts as no answer.
  void note_unfinished() { all_answered_ = false; }
  // Takes a reading of the label that was made under the claim.
  void note_label(const DeviceLabel& label);
  // The label to write, if the device may lack a mark.
  [[nodiscard]] std::optional<std::string> missing_mark() const {
    return marked_ ? std::nullopt : marked_label_;
  }
  // Takes the outcome of writing that.
  Result<> note_marking(const GnmiResult<GnmiTime>& done);
  // Removes the mark, unless a Set of ours may yet land.
  void give_up(const DeviceReader& reader, ElectionId id);

 private:
  void choose_label(const std::string& found);

  Epoch boot_;
  std::optional<std::string> marked_label_;  // As we last wrote it, or are to.
  bool marked_ = false;
  bool all_answered_ = true;
};

}  // namespace heliostat
