#pragma once

#include <functional>

#include "drivers/gnmi/ocs_codec.h"

namespace heliostat {

// Takes a device over from every earlier contact, this boot's or another's. Its calls must not overlap.
//
// A server such as SONiC's checks a Set's election id on entry, and cannot take that back. So a Set of an
// earlier contact may still land after a claim, for as long as a Set may take: the device's timeout. A
// contact waits that long, unless it knows that every earlier Set has been answered, and finds that no
// other agent has claimed the device since. spec/device.pml and spec/claims.pml check this.
class DeviceClaim {
 public:
  struct IdRange {
    ElectionId lowest;
    ElectionId highest;
  };

  // The arguments outlive this.
  DeviceClaim(const OcsCodec& codec, const DeviceSettings& device) : codec_(codec), device_(device) {}

  // The boot before this one has ended, with no Set that need hold up the whole device. Its ids were within
  // `earlier`.
  void inherit(Time now, IdRange earlier);
  // Once this has succeeded, no earlier Set will land. `waiting` is called before any wait.
  Result<> take(GnmiTarget& target, const GnmiScope& scope, ElectionId id, const std::stop_token& stop,
                const std::function<void(Duration)>& waiting);
  // Whether the device has that id. A device whose configuration is locked refuses a claim too, and take()
  // does without one if there is nobody to shut out, or the device has noted the id all the same.
  [[nodiscard]] bool holds(ElectionId id) const { return accepted_ == id || !arbitrates_; }
  // False for a server that refuses any Set with an id.
  [[nodiscard]] bool arbitrates() const { return arbitrates_; }
  // The Set that makes a claim on this device.
  [[nodiscard]] GnmiSet request() const {
    return takes_empty_sets_ ? codec_.write({}) : codec_.write_nothing();
  }

  // Only a Set that writes waits for one that holds the device's write lock. This one ends a wait, and guards
  // against a Set that has outlived the timeout.
  [[nodiscard]] GnmiSet barrier(ElectionId id) const;
  Result<> take_barrier_answer(Time sent_at, const GnmiResult<GnmiTime>& passed);

  // A Set that shows whether the device still obeys an id. It names a module that no device has, so it is
  // refused either way, but only a deposed agent is refused for its id. SONiC may save its configuration
  // after any Set that succeeds.
  static GnmiSet check() { return {.deletes = {kMasterCheckPath}}; }
  static constexpr const char* kMasterCheckPath = "/heliostat-master-check:nothing";

  // A contact has broken, so another agent may claim the device unseen.
  void lose_touch() { out_of_touch_ = true; }
  [[nodiscard]] bool may_have_a_rival() const { return out_of_touch_ || inherited_; }
  void note_answer(ElectionId id, const GnmiResult<GnmiTime>& answer);
  // A Set that changes circuits has been sent, or has ended, and the device may act on it until then.
  void note_set(Time now, Time lands_by);
  // No Set has been sent later than this, by any boot.
  [[nodiscard]] Time last_set_at() const { return last_set_at_; }
  // Every earlier boot is shut out, and no Set of anyone's can still land.
  [[nodiscard]] bool at_rest(Time now) const { return alone_ && now >= lands_by_; }

 private:
  using Check = std::function<GnmiResult<GnmiTime>(ElectionId)>;

  GnmiResult<> send_claim(const std::function<GnmiResult<GnmiTime>(GnmiSet)>& send, ElectionId id);
  static bool is_untouched(const Check& check_with, IdRange last_claim);
  static bool has_noted(const Check& check_with, ElectionId id);

  const OcsCodec& codec_;
  const DeviceSettings& device_;
  std::optional<ElectionId> accepted_;
  std::optional<IdRange> last_claim_;  // The last that the device took before this contact, from either boot.
  Time lands_by_ = kLongAgo;
  Time last_set_at_ = kLongAgo;
  bool alone_ = false;
  bool inherited_ = false;  // Until the first contact.
  bool out_of_touch_ = false;
  bool takes_empty_sets_ = true;
  bool arbitrates_ = true;
};

}  // namespace heliostat
