#include "experiment/results/record/host_tally.h"

#include <algorithm>

#include "experiment/results/distribution.h"

namespace heliostat {
namespace {

constexpr std::size_t kWorstListed = 10;

}  // namespace

void HostTally::take(HostId host, const HostRecord& record, bool is_baseline) {
  Host& last = hosts_[host];
  if (is_baseline) {
    last = {record.buffered, record.queueing_mib_us, record.tors.empty() ? last.tors : record.tors,
            record.guessed};
    return;
  }
  queueing_mib_us_ += static_cast<double>(record.queueing_mib_us - last.queueing_mib_us);
  last.queueing_mib_us = record.queueing_mib_us;
  guessed_ += record.guessed - std::exchange(last.guessed, record.guessed);
  last.buffered = record.buffered;
  fullest_ = std::max(fullest_, record.fullest_buffer);
  fullest_ever_ = std::max(fullest_ever_, record.fullest_buffer);

  if (record.tors.size() != layout_.tors_of(host).size()) return;
  last.tors.resize(record.tors.size());
  for (std::size_t i = 0; i < record.tors.size(); ++i) {
    const TorTotals& now = record.tors[i];
    Tor& tor = tors_[TorId(layout_.first_tor(host).value + i)];
    tor.accepted += now.accepted - last.tors[i].accepted;
    tor.dropped += now.dropped - last.tors[i].dropped;
    tor.dropped_as_receiver += now.dropped_as_receiver - last.tors[i].dropped_as_receiver;
    // Until the host has had this run's feed, a peak that has not risen dates from an earlier one.
    if (record.feed || now.peak_buffer > last.tors[i].peak_buffer)
      tor.peak_buffer = std::max(tor.peak_buffer, now.peak_buffer);
  }
  last.tors = record.tors;
}

void HostTally::forget_drops() {
  for (Tor& tor : tors_) tor.dropped = tor.dropped_as_receiver = Bytes();
}

Bytes HostTally::buffered() const {
  Bytes total;
  for (const Host& host : hosts_) total += host.buffered;
  return total;
}

Bytes HostTally::peak_buffer() const {
  return std::max(fullest_ever_, std::ranges::max(tors_, {}, &Tor::peak_buffer).peak_buffer);
}

Json HostTally::mean_queueing_us(Bytes delivered) const {
  if (delivered == Bytes()) return nullptr;
  return rounded(queueing_mib_us_ * static_cast<double>(mib(1).value) / static_cast<double>(delivered.value),
                 1);
}

Json HostTally::worst_tors() const {
  std::vector<TorId> order;
  std::ranges::copy(tors_.ids(), std::back_inserter(order));
  std::ranges::sort(order, std::greater{}, [&](TorId id) {
    return std::tuple(tors_[id].dropped, tors_[id].peak_buffer, -id.value);
  });
  Json rows = Json::array();
  for (const TorId id : order | std::views::take(kWorstListed)) {
    rows.push_back({{"tor", id.value},
                    {"accepted_bytes", tors_[id].accepted.value},
                    {"dropped_bytes", tors_[id].dropped.value},
                    {"dropped_as_receiver_bytes", tors_[id].dropped_as_receiver.value},
                    {"peak_buffer_bytes", tors_[id].peak_buffer.value}});
  }
  return rows;
}

std::map<TorId, DropLog::AtTor> HostTally::drops() const {
  std::map<TorId, DropLog::AtTor> all;
  for (const TorId id : tors_.ids()) {
    const Tor& tor = tors_[id];
    if (tor.dropped > Bytes())
      all[id] = {static_cast<double>(tor.dropped.value), static_cast<double>(tor.dropped_as_receiver.value)};
  }
  return all;
}

}  // namespace heliostat
