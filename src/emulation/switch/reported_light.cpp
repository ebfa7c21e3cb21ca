#include "emulation/switch/reported_light.h"

#include <algorithm>

namespace heliostat {

void ReportedLight::apply(Time now, Authority authority, std::span<const PortSetting> batch) {
  for (const PortSetting& setting : batch) {
    darken(setting.src, Cause::kMove);
    ports_[setting.src].dst = setting.dst;
  }
  driver_->apply(now, authority, batch);
}

Time ReportedLight::poll(Time now, DeviceNews& news) {
  const Time next = driver_->poll(now, news);
  if (news.lost) {
    for (const TorId src : ports_.ids()) darken(src, Cause::kFault);
  }
  for (const PortSetting& held : news.contents.value_or(std::vector<PortSetting>())) {
    ports_[held.src].dst = held.dst;
    ports_[held.src].lit_at = held.blocked ? kNever : now + lock_;
  }
  for (const PortReport report : news.ports) {
    darken(report.src, Cause::kFault);
    if (report.tuned) ports_[report.src].lit_at = now + lock_;
  }
  if (!news.failed) return next;
  for (const TorId src : ports_.ids()) {
    if (std::ranges::binary_search(*news.failed, SwitchPort{src, false}) ||
        std::ranges::binary_search(*news.failed, SwitchPort{ports_[src].dst, true}))
      darken(src, Cause::kFault);
  }
  return next;
}

}  // namespace heliostat
