// The part of OcsSession for the ports that a Set of a killed agent may still change. They count as failed,
// and nothing is sent for them, until that Set can land no more. They are then taken as a new contact would
// take them.
#include "drivers/gnmi/ocs_session.h"

namespace heliostat {

void OcsSession::freeze(std::span<const SwitchPort> ports) {
  const auto freeze_output = [&](TorId dst) {
    if (dst == kNoTor || std::exchange(outputs_[dst].refused_until, kNever) == kNever) return;
    frozen_.push_back({dst, true});
  };
  const auto freeze_input = [&](TorId src) {
    if (src == kNoTor || std::exchange(ports_[src].refused_until, kNever) == kNever) return;
    frozen_.push_back({src, false});
    ports_[src].awaits_reading = true;
    ports_[src].rests_until = kNever;  // So it may move unasked.
    freeze_output(ports_[src].config.peer.tor);
  };
  for (const auto [tor, receives] : ports) {
    if (!receives || settings_.two_way) freeze_input(tor);
    if (!receives && !settings_.two_way) continue;
    freeze_output(tor);
    freeze_input(sender_to_[tor]);
  }
}

void OcsSession::thaw_from(Time now) {
  thaws_from_ = now;
  reading_due_ = kLongAgo;
}

Result<> OcsSession::thaw(Time now, const DeviceConfig& config) {
  const std::vector<SwitchPort> frozen = std::exchange(frozen_, {});
  thaws_from_ = kNever;
  failures_changed_ = true;
  for (const auto [tor, receives] : frozen) {
    if (receives) {
      outputs_[tor].refused_until = kLongAgo;
      fed_by_[tor] = config[tor].fed_by;
    } else if (const TorId dst = ports_[tor].config.peer.tor; dst != kNoTor) {
      sender_to_[dst] = kNoTor;
    }
  }
  for (const auto [src, receives] : frozen) {
    if (receives) continue;
    if (const TorId dst = config[src].peer.tor; dst != kNoTor && sender_to_[dst] != kNoTor)
      return failed("it has moved {} unasked", settings_.numbering.describe({src}));
    const Port before = std::exchange(ports_[src], {});
    Port& port = ports_[src];
    const bool tuned = adopt(src, config);
    port.wanted = before.progress == Progress::kQueued ? before.wanted : PortSetting{src, kNoTor};
    // An earlier boot may have granted a circuit that has been lit all along. Nobody can be using another.
    port.stays = tuned && before.progress == Progress::kTuned && port.config.peer == before.config.peer;
    if (!port.stays) queue(src);
    if (port.unanswered()) note_sent(now, src);
  }
  return {};
}

}  // namespace heliostat
