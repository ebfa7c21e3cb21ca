#pragma once

#include "emulation/feeders/notice_player.h"
#include "runtime/clients/client_thread.h"

namespace heliostat {

// Plays a trace's notices to a running cluster, on a thread of its own, until it is stopped.
class NoticeFeed {
 public:
  // Plays those whose source is on one of `hosts`. The cluster outlives the feed.
  static Result<std::unique_ptr<NoticeFeed>> create(const Cluster& cluster, NoticeFile notices,
                                                    const std::vector<HostId>& hosts);

  void start(Time trace_start);
  NoticeTally stop();

 private:
  NoticeFeed(const Cluster& cluster, NoticeFile notices) : cluster_(cluster), notices_(std::move(notices)) {}

  const Cluster& cluster_;
  NoticeFile notices_;
  IdVector<TorId, bool> played_;
  Duration gap_{};
  std::optional<NoticePlayer> player_;
  std::optional<ClientThread> thread_;  // None without notices, which then need no credential.
};

}  // namespace heliostat
