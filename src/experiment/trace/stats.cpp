#include "experiment/trace/stats.h"

#include <numeric>
#include <span>

namespace heliostat {
namespace {

constexpr std::size_t kSendersPerPass = 128;  // Bounds the part of the pair matrix held at once.

// Reorders `amounts`.
Bytes sum_of_largest(std::span<Bytes> amounts, std::size_t count) {
  const auto end = amounts.begin() + static_cast<std::ptrdiff_t>(std::min(count, amounts.size()));
  std::ranges::nth_element(amounts, end, std::greater());
  return std::accumulate(amounts.begin(), end, Bytes(0));
}

TorLoad busiest(const IdVector<TorId, Bytes>& loads) {
  const auto most = std::ranges::max_element(loads);
  return {TorId(most - loads.begin()), *most};
}

class LoadMeter {
 public:
  LoadMeter(std::size_t tors, TraceStats& stats)
      : tors_(tors), stats_(stats), sent_(tors), spread_(tors), received_(tors) {}

  void add_senders(const Trace& trace, std::size_t first, std::size_t end) {
    std::vector<Bytes> matrix;
    const auto cursor = trace.rows(TorId(first), TorId(end));
    while (const std::optional<TraceRow> row = cursor->next()) {
      add_totals(*row);
      if (row->dst == kAllTors) continue;
      matrix.resize((end - first) * tors_);
      Bytes& pair = matrix[(row->src.value - first) * tors_ + row->dst.value];
      stats_.pairs += pair == Bytes(0) ? 1 : 0;
      pair += row->bytes;
    }
    for (std::size_t offset = 0; offset < matrix.size(); offset += tors_) {
      stats_.top_destinations_bytes +=
          sum_of_largest(std::span(matrix).subspan(offset, tors_), TraceStats::kTopDestinations);
    }
  }

  void finish() {
    const auto others = static_cast<std::int64_t>(tors_) - 1;
    for (const TorId tor : received_.ids()) received_[tor] += (stats_.spread_bytes - spread_[tor]) / others;
    stats_.busiest_sender = busiest(sent_);
    stats_.busiest_receiver = busiest(received_);
    stats_.top_tenth_bytes = sum_of_largest(sent_, (tors_ + 9) / 10);
  }

 private:
  void add_totals(const TraceRow& row) {
    sent_[row.src] += row.bytes;
    if (row.dst == kAllTors) {
      spread_[row.src] += row.bytes;
      stats_.spread_bytes += row.bytes;
    } else {
      received_[row.dst] += row.bytes;
    }
    if (row.duration == 0s) {
      ++stats_.flows;
      stats_.flow_bytes += row.bytes;
    }
  }

  std::size_t tors_;
  TraceStats& stats_;
  IdVector<TorId, Bytes> sent_;
  IdVector<TorId, Bytes> spread_;
  IdVector<TorId, Bytes> received_;
};

}  // namespace

TraceStats measure_trace(const Trace& trace, std::size_t tors, Rate link) {
  TraceStats stats{.hot_spots = measure_hot_spots(trace, tors, link)};
  LoadMeter meter(tors, stats);
  for (std::size_t first = 0; first < tors; first += kSendersPerPass) {
    meter.add_senders(trace, first, std::min(tors, first + kSendersPerPass));
  }
  meter.finish();
  return stats;
}

}  // namespace heliostat
