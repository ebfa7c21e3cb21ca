#pragma once

#include "control/operator/notice_sender.h"
#include "formats/notice_file.h"

namespace heliostat {

struct NoticeTally {
  std::uint64_t told = 0;
  std::uint64_t lost = 0;  // Of those: refused, or not confirmed.
  std::string why_lost;    // The first cause.
};

// Plays the job schedulers of a trace: a client that tells the controller of each notice when its time has
// come, and never sooner.
class NoticePlayer final : public Node {
 public:
  static constexpr Duration kLeastGap = 1ms;
  // The gap for one of several players, which plays the ToRs of `hosts` hosts. Together they keep to a fifth
  // of a replica's packet budget.
  static Duration gap_for(const Site& site, std::size_t hosts);

  using Supply = std::function<std::optional<NoticeRow>()>;  // In order of `told`.

  // The trace begins at `start`. No two players of one cluster have the same `boot`. Notices that fall due
  // within `gap` of the last ones wait, and share a message.
  NoticePlayer(const std::vector<NodeId>& replicas, std::vector<std::string> jobs, Supply rows, Time start,
               Incarnation boot, Duration gap = kLeastGap);

  void receive(Time now, NodeId from, Message message, Outbox& out) override {
    sender_.receive(now, from, std::move(message), out);
  }
  void disconnected(Time now, NodeId peer) override { sender_.disconnected(now, peer); }
  void held_up(Time now, Duration span) override { sender_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override;

  [[nodiscard]] const NoticeTally& tally() const { return tally_; }

 private:
  [[nodiscard]] Time due() const { return next_ ? std::max(start_ + next_->told, told_at_ + gap_) : kNever; }
  void tell(Time now);

  NoticeSender sender_;
  std::vector<std::string> jobs_;
  Supply rows_;
  Time start_;
  Duration gap_;
  RequestId next_id_;
  std::optional<NoticeRow> next_;
  Time told_at_ = kLongAgo;
  NoticeTally tally_;
};

}  // namespace heliostat
