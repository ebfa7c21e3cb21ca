#include "emulation/switch/reported_light.h"

#include <algorithm>

namespace heliostat {

void ReportedLight::apply(Time now, Authority authority, std::span<const PortSetting> batch) {
  for (const PortSetting& setting : batch) {
    Port& port = ports_[setting.src];
    port = {.dst = setting.dst, .cut = setting.dst == kNoTor || setting.dst == port.cut ? port.cut : kNoTor};
  }
  driver_->apply(now, authority, batch);
}

Time ReportedLight::poll(Time now, DeviceNews& news) {
  const Time next = driver_->poll(now, news);
  if (news.lost) std::ranges::for_each(ports_, &Port::lose_light);
  for (const PortSetting& held : news.contents.value_or(std::vector<PortSetting>())) {
    ports_[held.src].dst = held.dst;
    ports_[held.src].lit_at = held.blocked ? kNever : now + lock_;
  }
  for (const PortReport report : news.ports) {
    ports_[report.src].lose_light();
    if (report.tuned) ports_[report.src].lit_at = now + lock_;
  }
  if (!news.failed) return next;
  for (const TorId src : ports_.ids()) {
    if (std::ranges::binary_search(*news.failed, SwitchPort{src, false}) ||
        std::ranges::binary_search(*news.failed, SwitchPort{ports_[src].dst, true}))
      ports_[src].lose_light();
  }
  return next;
}

}  // namespace heliostat
