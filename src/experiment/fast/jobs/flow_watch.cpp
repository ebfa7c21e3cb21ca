#include "experiment/fast/jobs/flow_watch.h"

namespace heliostat::fast {

std::span<const FlowLeft> FlowWatch::unsent_at(TorId src) {
  left_.clear();
  caught_up(src).list_unsent(left_);
  return left_;
}

void FlowWatch::hear_from(Sources& sources, TorId dst) {
  auto tors = sources.extract_sequence();
  const auto done =
      std::ranges::remove_if(tors, [&](TorId src) { return !caught_up(src).send_flows_now(dst); });
  tors.erase(done.begin(), done.end());
  sources.adopt_sequence(boost::container::ordered_unique_range, std::move(tors));
}

std::span<const FlowLeft> FlowWatch::unreceived_at(TorId dst, std::vector<FlowFinished>& finished) {
  hear_from(sources_[dst], dst);
  hear_from(sources_to_all_, kAllTors);
  const HostId host = site_.layout.host_of(dst);
  ReceivingTors& receivers = cluster_.host(host).receivers();
  for (const HostId from : site_.layout.all_hosts())
    receivers.take_now(cluster_.now(), cluster_.host(from).senders().outlet().delivery_to(host).frames);
  left_.clear();
  receivers.serve_flows_now(cluster_.now(), dst, left_, finished);
  return left_;
}

}  // namespace heliostat::fast
