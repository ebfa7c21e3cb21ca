#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/result.h"
#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

struct PingRequest {
  TorId src;
  TorId dst;  // Not `src`.
  ProbeVia via = ProbeVia::kStatic;
  std::string payload;   // At most kMaxProbePayload bytes.
  std::uint64_t id = 0;  // Tells this ping from others under way; best drawn at random.
  Duration timeout = 2s;
};

struct PingReply {
  std::vector<ProbeHop> route;  // That the probe took from the source.
  std::string payload;          // As it arrived, which is as it was sent.
  Duration elapsed{};           // From the first attempt until the destination's host answered.
  std::uint32_t attempts = 0;
};

// A client that sends one probe through the fabric, and gets it back from the destination's host. Until its
// timeout it tries again on other paths, so it gets around a spine or a relay that has only just died.
class Pinger : public Node {
 public:
  Pinger(const Site& site, PingRequest request);

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void held_up(Time now, Duration span) override { patience_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override;

  // Set when it is over. An error says what was missing.
  [[nodiscard]] const std::optional<Result<PingReply>>& outcome() const { return outcome_; }

 private:
  [[nodiscard]] Result<PingReply> explain_timeout() const;

  PingRequest request_;
  NodeId source_host_;
  NodeId destination_host_;
  Patience patience_{request_.timeout};
  Time try_at_;
  Time first_sent_ = kNever;
  bool awaited_ = false;
  std::uint32_t attempts_ = 0;
  std::uint32_t refusals_ = 0;
  std::optional<Result<PingReply>> outcome_;
};

}  // namespace heliostat
