#pragma once

#include <deque>
#include <mutex>

#include "protocol/pair_book.h"
#include "protocol/record.h"

namespace heliostat {

// The PairBook of a live process. It only queues what it is told: the observer that polls for it does all the
// summing. It keeps the last two seconds, and beyond that what a reader has yet to fetch, up to its limit.
class PairSpool final : public PairBook {
 public:
  static constexpr std::size_t kMostPerRecord = 1 << 11;

  // A note takes about 100 bytes.
  explicit PairSpool(std::size_t most_notes = 1 << 19) : most_notes_(most_notes) {}

  void sent(const PairBytes& bytes, Time from, Time until) override;
  void lost(TorId dst, std::optional<Path> path, Bytes bytes, Time from, Time until) override;
  void lost_by(TorId src, TorId dst, Path path, Bytes bytes, Time at) override;
  void delivered(const PairBytes& bytes, Time at) override;
  void answer(NodeId observer, const RecordRequest& request, Record& record) override;

 private:
  struct Reader {
    NodeId id;
    Time heard_at;
    std::uint64_t next = 0;
  };

  void add(const PairNote& note);
  void forget_old(Time now);

  std::size_t most_notes_;
  std::mutex mutex_;
  std::deque<PairNote> notes_;
  std::uint64_t first_ = 0;
  std::vector<Reader> readers_;  // The one heard last is last.
};

// Makes the call that the note stands for, with times that are earlier by `clock_ahead`. Returns false, and
// does nothing, if no node could have made it.
bool enter(const PairNote& note, Duration clock_ahead, PairBook& book);

}  // namespace heliostat
