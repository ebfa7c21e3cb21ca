// Shares the streams that were lost on their way to a ToR among the pairs that were sending to it, on that
// path and at that time, in proportion to their rates. That is how a full queue treats packets.
#pragma once

#include <map>
#include <vector>

#include "protocol/pair_book.h"

namespace heliostat {

// Bytes that left for a ToR evenly between two times.
struct Passage {
  using Way = std::pair<TorId, std::optional<Path>>;

  TorId dst;
  std::optional<Path> path;  // As in PairBook::lost.
  TorId src = kNoTor;        // None if these are lost bytes.
  Time from;
  Time until;
  Bytes bytes;

  [[nodiscard]] bool is_loss() const { return src == kNoTor; }
  [[nodiscard]] Way way() const { return {dst, path}; }
};

// Show it all passages twice, first to survey() and then to count(). Their order does not matter.
class LossShares {
 public:
  // Each loss is of one such window. A bin of time is one window, or several if there would be too many.
  static constexpr Duration kWindow = 5ms;

  struct Share {
    Bytes lost;
    Bytes crowded;  // Sent while some were being lost.
  };

  explicit LossShares(std::size_t tors) : others_(static_cast<double>(tors - 1)) {}

  void survey(const Passage& passage);
  void count(const Passage& passage);
  void settle();
  // Of what a pair has sent.
  [[nodiscard]] Share share_of(const Passage& sent) const;

 private:
  // By bin of time. `sent` holds steps from the bin before until settle(). Shares are running sums.
  struct Bins {
    std::vector<std::int64_t> sent;
    std::vector<std::int64_t> lost;
    std::vector<double> lost_share;
    std::vector<double> crowded_share;
  };

  // In bins, from the first loss.
  [[nodiscard]] std::pair<double, double> span_of(const Passage& passage) const;
  void add(std::vector<std::int64_t>& steps, const Passage& passage) const;
  void settle(Passage::Way way, Bins& bins);

  double others_;
  Time first_ = kNever;
  Time last_ = kLongAgo;
  Duration bin_ = kWindow;
  std::size_t count_ = 0;              // Of bins.
  std::map<Passage::Way, Bins> ways_;  // Those that lost bytes.
  EnumArray<Path, Bins> to_all_;
};

}  // namespace heliostat
