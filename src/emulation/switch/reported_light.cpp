#include "emulation/switch/reported_light.h"

#include <algorithm>

namespace heliostat {

void ReportedLight::apply(Time now, Authority authority, std::span<const PortSetting> batch) {
  for (const PortSetting& setting : batch) {
    darken(setting.src, Cause::kMove);
    matching_.connect(setting.src, setting.dst);
  }
  driver_->apply(now, authority, batch);
}

Time ReportedLight::poll(Time now, DeviceNews& news) {
  const Time next = driver_->poll(now, news);
  if (news.lost) {
    for (const TorId src : matching_.tors()) darken(src, Cause::kFault);
  }
  for (const PortSetting& held : news.contents.value_or(std::vector<PortSetting>())) {
    matching_.connect(held.src, held.dst);
    lit_at_[held.src] = held.blocked ? kNever : now + lock_;
  }
  for (const PortReport report : news.ports) {
    darken(report.src, Cause::kFault);
    if (report.tuned) lit_at_[report.src] = now + lock_;
  }
  if (!news.failed) return next;
  for (const TorId src : matching_.tors()) {
    if (std::ranges::binary_search(*news.failed, SwitchPort{src, false}) ||
        std::ranges::binary_search(*news.failed, SwitchPort{matching_.dst_of(src), true}))
      darken(src, Cause::kFault);
  }
  return next;
}

}  // namespace heliostat
