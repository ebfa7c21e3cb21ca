#include "emulation/links/drain_relay.h"

namespace heliostat {

void DrainRelay::follow(const HostOrders& orders) {
  asks_ = false;
  version_ = {orders.term, orders.count};
  drains_ = orders.drains.without(orders.on_trial);  // Nothing would end a trial that a spine had passed on.
}

bool DrainRelay::hear(std::size_t peer, DrainNews& news) {
  // A host goes back to earlier orders when the log that held ours has been lost.
  if (!is_host_ && !news.asks && news.version < peers_[peer].version) {
    version_ = {};
    drains_ = {};
  }
  peers_[peer] = {news.version, news.asks};
  if (!news.drains || !awaits(peer)) return false;
  version_ = news.version;
  drains_ = std::move(*news.drains);
  return true;
}

DrainNews DrainRelay::news_for(std::size_t peer) const {
  DrainNews news{.version = version_, .asks = asks_};
  const bool borrowed = is_host_ && asks_;
  if (!borrowed && peers_[peer].asks && peers_[peer].version < version_) news.drains = drains_;
  return news;
}

}  // namespace heliostat
