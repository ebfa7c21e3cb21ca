#pragma once

#include <algorithm>
#include <boost/container/small_vector.hpp>

#include "emulation/data_plane/flow_share.h"
#include "protocol/traffic.h"

namespace heliostat {

// A receiver's picture of one pair's flows between the same two servers. Their source sends them equally
// fast, and is taken to send evenly from one of its marks to the next. The receiver serves them equally too,
// but only with what the source has sent.
class FlowGroup {
 public:
  // Marks come in order of time, but for a note that another has overtaken.
  void add(const FlowMark& mark) {
    const auto rest = marks_.begin() + static_cast<std::ptrdiff_t>(passed_);
    marks_.insert(std::ranges::upper_bound(rest, marks_.end(), mark.at, {}, &FlowMark::at), mark);
  }

  // Sent, and not yet served.
  [[nodiscard]] Bytes backlog() const { return std::max(share_.waiting() - at_source_, Bytes()); }
  [[nodiscard]] bool has_work() const { return passed_ < marks_.size() || backlog() > Bytes(); }
  [[nodiscard]] bool has_marks_before(Time end) const {
    return passed_ < marks_.size() && marks_[passed_].at < end;
  }
  [[nodiscard]] bool empty() const { return passed_ == marks_.size() && share_.empty(); }
  [[nodiscard]] std::int64_t flows() const { return std::max<std::int64_t>(share_.count(), 1); }
  [[nodiscard]] Bytes until_next_end() const { return share_.empty() ? Bytes() : share_.until_next(); }
  [[nodiscard]] const FlowShare& unserved() const { return share_; }

  // What the source sends from now to `end`.
  [[nodiscard]] Bytes sent_until(Time end) const {
    Bytes sent;
    Bytes waiting = at_source_;
    Time at = at_;
    for (const FlowMark& mark : marks_ | std::views::drop(passed_)) {
      if (mark.at >= end) return sent + part_sent(at, waiting, mark, end);
      sent += part_sent(at, waiting, mark, mark.at);
      waiting = mark.waiting;
      at = mark.at;
    }
    return sent;
  }

  // Passes the marks before `end`, and calls `passed(mark)` for each. If the source turns out to have given
  // up its flows, as by a restart, those for which `unsent(id)` holds are forgotten.
  void pass_marks(Time end, auto&& passed, auto&& unsent) {
    for (; passed_ < marks_.size() && marks_[passed_].at < end; ++passed_) {
      const FlowMark& mark = marks_[passed_];
      if (mark.kind == FlowMark::Kind::kBegan) {
        if (mark.waiting_before() == Bytes() && at_source_ > Bytes()) share_.remove_if(unsent);
        if (!share_.full()) share_.add(mark.flow, mark.size);
      }
      // A flow whose first mark was lost still takes its part.
      if (mark.waiting > share_.waiting()) share_.add({}, mark.waiting - share_.waiting());
      at_source_ = mark.waiting;
      at_ = mark.at;
      passed(mark);
    }
    if (2 * passed_ < marks_.size()) return;
    marks_.erase(marks_.begin(), marks_.begin() + static_cast<std::ptrdiff_t>(std::exchange(passed_, 0)));
  }

  // All marks before `end` must have been passed.
  void move_to(Time end) {
    if (passed_ == marks_.size()) return;
    at_source_ -= part_sent(at_, at_source_, marks_[passed_], end);
    at_ = std::max(at_, end);
  }

  // Serves up to `bytes` of the backlog, and returns how many. Calls `done(id, served so far)` for each flow
  // that this finishes.
  Bytes serve(Bytes bytes, auto&& done) {
    bytes = std::min(bytes, backlog());
    Bytes served;
    while (!share_.empty() && (served < bytes || share_.until_next() == Bytes())) {
      const Bytes part = std::min(bytes - served, share_.until_next());
      served += part;
      share_.serve(part, [&](FlowId flow, Bytes /*size*/) { done(flow, served); });
    }
    return served;
  }

 private:
  static Bytes part_sent(Time at, Bytes waiting, const FlowMark& next, Time end) {
    // A source that starts afresh has not sent what it had before.
    if (next.kind == FlowMark::Kind::kBegan && next.waiting_before() == Bytes()) return {};
    const Bytes all = std::max(waiting - next.waiting_before(), Bytes());
    if (end >= next.at) return all;
    return end <= at ? Bytes() : Bytes(mul_div(all.value, (end - at).count(), (next.at - at).count()));
  }

  FlowShare share_;
  boost::container::small_vector<FlowMark, 2> marks_;
  std::size_t passed_ = 0;
  Time at_;
  Bytes at_source_;  // Then.
};

}  // namespace heliostat
