#include "emulation/feeders/pinger.h"

#include <algorithm>

namespace heliostat {
namespace {

constexpr Duration kLongestWait = 25ms;
constexpr std::int64_t kFewestAttempts = 8;

}  // namespace

Pinger::Pinger(const Site& site, PingRequest request)
    : request_(std::move(request)),
      source_host_(node_of(site.layout.host_of(request_.src))),
      destination_host_(node_of(site.layout.host_of(request_.dst))) {}

void Pinger::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  auto* reply = std::get_if<IngressReply>(&message);
  if (reply == nullptr || outcome_) return;
  if (std::holds_alternative<ProbeRefused>(reply->body)) ++refusals_;
  if (from != destination_host_) return;
  if (std::holds_alternative<ProbeAwaited>(reply->body) && !std::exchange(awaited_, true)) try_at_ = now;
  auto* arrived = std::get_if<ProbeArrived>(&reply->body);
  if (arrived == nullptr || arrived->probe.id != request_.id || attempts_ == 0) return;
  Probe& probe = arrived->probe;
  if (probe.payload == request_.payload && probe.route.back().to == request_.dst) {
    outcome_ = PingReply{std::move(probe.route), std::move(probe.payload), now - first_sent_, attempts_};
  } else {
    outcome_ = failed("the probe from ToR {} to ToR {} arrived altered", request_.src, request_.dst);
  }
}

Time Pinger::tick(Time now, Outbox& out) {
  if (patience_.end() == kNever) patience_.start(now);
  if (!outcome_ && now >= patience_.end()) outcome_ = explain_timeout();
  if (outcome_) return kNever;
  if (now >= try_at_) {
    // Each time, since the destination's host may have restarted.
    out.send(destination_host_, IngressRequest{AwaitProbe{request_.id}});
    if (awaited_) {
      out.send(source_host_, IngressRequest{SendProbe{request_.id, request_.src, request_.dst, request_.via,
                                                      attempts_ > 0, request_.payload}});
      first_sent_ = std::min(first_sent_, now);
      ++attempts_;
    }
    try_at_ = now + std::clamp(request_.timeout / kFewestAttempts, Duration(100us), kLongestWait);
  }
  return std::min(try_at_, patience_.end());
}

Result<PingReply> Pinger::explain_timeout() const {
  if (!awaited_)
    return failed("{}, which hosts ToR {}, did not answer", destination_host_.name(), request_.dst);
  if (refusals_ * 2 > attempts_) {
    return failed("ToR {} has no {} path to ToR {}", request_.src, name_of(request_.via), request_.dst);
  }
  return failed("none of {} probes from ToR {} reached ToR {} over {} paths", attempts_, request_.src,
                request_.dst, name_of(request_.via));
}

}  // namespace heliostat
