#include "agents/tor/receiver_watch.h"

namespace heliostat {

void ReceiverWatch::count(std::span<const RateChange> changes) {
  for (const RateChange& change : changes) {
    const bool sends = Rate(change.after) > Rate();
    if (change.dst == kNoTor || sends == (Rate(change.before) > Rate())) continue;
    Receiver& receiver = of(change.dst);
    receiver.changed = true;
    if (sends) ++receiver.senders;
    if (!sends && receiver.senders > 0) --receiver.senders;
  }
}

std::vector<TorId> ReceiverWatch::among(Time now, const DrainSet& drains) {
  const auto look_at = [&](TorId dst) {
    if (std::exchange(of(dst).changed, false) || of(dst).senders > 0) sent_at_[dst] = now;
  };
  bool any = false;
  for (const Drain& part : drains.parts) {
    if (part.spine || !part.tor) continue;
    look_at(*part.tor);
    any = true;
  }
  if (any) look_at(kAllTors);
  std::erase_if(sent_at_, [&](const auto& last) { return now >= last.second + linger_; });
  const auto receivers = sent_at_ | std::views::keys;
  return {receivers.begin(), receivers.end()};
}

}  // namespace heliostat
