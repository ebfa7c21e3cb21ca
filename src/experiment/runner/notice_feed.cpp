#include "experiment/runner/notice_feed.h"

#include "base/check.h"
#include "runtime/clients/operator_client.h"
#include "runtime/clients/revocation_probe.h"

namespace heliostat {

Result<std::unique_ptr<NoticeFeed>> NoticeFeed::create(const Cluster& cluster, NoticeFile notices,
                                                       const std::vector<HostId>& hosts) {
  std::unique_ptr<NoticeFeed> feed(new NoticeFeed(cluster, std::move(notices)));
  if (feed->notices_.empty()) return feed;
  HELIO_TRY(check_not_revoked(cluster, Permission::kNotify, replicas_of(cluster)));
  const Layout& layout = cluster.site->layout;
  feed->played_.resize(cluster.site->fabric.tors);
  for (const HostId host : hosts) {
    for (const TorId tor : id_range<TorId>(layout.first_tor(host).value, layout.end_tor(host).value))
      feed->played_[tor] = true;
  }
  feed->gap_ = NoticePlayer::gap_for(*cluster.site, hosts.size());
  feed->thread_.emplace(HELIO_TRY(Runtime::create(cluster, Permission::kNotify)));
  return feed;
}

void NoticeFeed::start(Time trace_start) {
  if (!thread_) return;
  auto rows = [this, all = NoticeFile::Cursor(notices_)]() mutable {
    std::optional<NoticeRow> row = all.next();
    while (row && !played_[row->src]) row = all.next();
    return row;
  };
  NoticePlayer& player = player_.emplace(replicas_of(cluster_), notices_.jobs(), std::move(rows), trace_start,
                                         fresh_incarnation(), gap_);
  thread_->start([&player](Runtime& runtime) {
    const Result<> ran = runtime.run(player);
    HELIO_CHECK(ran.has_value());  // A player has no way to fail.
  });
}

NoticeTally NoticeFeed::stop() {
  thread_.reset();
  return player_ ? player_->tally() : NoticeTally();
}

}  // namespace heliostat
