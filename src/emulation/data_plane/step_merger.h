#pragma once

#include <boost/container/small_vector.hpp>
#include <functional>
#include <vector>

#include "emulation/data_plane/sender.h"

namespace heliostat {

// Makes one sequence of steps for a ToR out of those of several feeds, so that they share its links. A step
// is held until every feed that has the ToR in hand has told of its time. One feed's steps pass straight on.
class StepMerger {
 public:
  using Take = std::function<void(const Sender::Arrivals&)>;

  // The step has been accepted, and will be added.
  void expect(Time now, std::uint64_t feed, Time start);
  // Feeds that have been silent for `patience` are not waited for.
  void add(Time now, Duration patience, std::uint64_t feed, const Sender::Arrivals& step, const Take& take);
  // Hands on all that it holds.
  void flush(const Take& take);

  [[nodiscard]] bool empty() const { return steps_.empty(); }
  void count_held(ByteCounter& held) const;
  void list_flows(TorId src, std::vector<WaitingFlow>& flows) const;

 private:
  struct Feed {
    std::uint64_t id = 0;
    Time told_until;
    Time heard_at;
    std::uint32_t expected = 0;
    bool continues = false;
  };
  struct Step {
    Time start;
    Time end;
    std::vector<ArrivalRun> runs;
    std::vector<ArrivalFlow> flows;  // Their delays count from `start`.
  };

  void hand_on(Time until, const Take& take);

  boost::container::small_vector<Feed, 1> feeds_;
  std::vector<Step> steps_;
  Time handed_until_ = kLongAgo;
};

}  // namespace heliostat
