#include "control/controller/live/device_twins.h"

#include <algorithm>

namespace heliostat {

std::map<DeviceId, DeviceId> find_twins(const Cabling& cabling, std::span<const SpineId> spines,
                                        const StatusOfSpine& status_of) {
  std::map<DeviceId, DeviceId> twins;
  std::map<std::uint64_t, DeviceId> first_with;
  const auto is_unknown = [&](DeviceId device) {
    const std::optional<SpineId> spine = cabling.spine_of(device);
    if (!spine) return false;
    const SwitchStatus* status = status_of(*spine);
    return status == nullptr || std::ranges::any_of(status->identities, [&](const DeviceIdentity& each) {
             return each.device == device && each.hash == DeviceIdentity::kUnread;
           });
  };
  for (const SpineId spine : spines) {
    const SwitchStatus* status = status_of(spine);
    if (status == nullptr) continue;
    for (const auto& [device, hash, twin] : status->identities) {
      if (twin && (is_unknown(device) || is_unknown(*twin))) twins[device] = *twin;
      if (hash == DeviceIdentity::kUnread) continue;
      const DeviceId first = first_with.try_emplace(hash, device).first->second;
      if (first == device) continue;
      twins[device] = first;
      twins[first] = device;
    }
  }
  return twins;
}

}  // namespace heliostat
