// Decides which new heavy pairs a host's rows name while the leader rations them.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "agents/tor/pair_lengths.h"
#include "fabric/fabric.h"
#include "fabric/ration.h"

namespace heliostat {

// A pair is named once it is likely to outlast the leader's delay, if its ToR has a credit then. Otherwise it
// is held back until it has outlived the brief pairs. Both ages come from the lengths of earlier pairs, so
// where most pairs last, both are zero and no ration holds anything back. Nor does it at a ToR that has had
// no brief pair lately.
//
// The caller keeps each pair's state, and numbers its ToRs from zero. See journal/rations.md.
class PairGate {
 public:
  // A pair that became heavy at `since`.
  struct Waiter {
    Time since;
    std::uint32_t tor = 0;
    TorId dst;
  };

  PairGate(const Fabric& fabric, std::size_t tors);

  void follow(const std::optional<Ration>& ration);

  [[nodiscard]] bool is_rationed() const { return ration_.has_value(); }

  // Returns whether a pair that has just begun is to be held back.
  bool holds(Waiter pair, Rate rate);
  // A job that finishes one transfer mostly starts another like it. So this returns the time from which the
  // ToR's new pairs are to be named after all, which is kNever unless the pair was a lasting one.
  Time ends(Time now, std::size_t tor, Time since);

  // Offers each pair whose time has come to `held_of`, which returns zero if that is no longer held
  // back, and else its rate. Calls `name` for those that are to be named now.
  void advance(Time now, const auto& held_of, const auto& name) {
    for (; due_of(young_, useful_from_) <= now; young_.pop_front()) {
      const Waiter pair = young_.front();
      if (const Rate rate = held_of(pair); rate > Rate())
        take_credit(now, pair.tor, rate) ? name(pair) : passed_over_.push_back(pair);
    }
    for (; due_of(passed_over_, lasting_from_) <= now; passed_over_.pop_front()) {
      if (held_of(passed_over_.front()) > Rate()) name(passed_over_.front());
    }
  }
  [[nodiscard]] Time next_due() const {
    return std::min(due_of(young_, useful_from_), due_of(passed_over_, lasting_from_));
  }

  // The traffic that the ToR holds back has changed.
  void add_held(std::size_t tor, Rate more) { tors_[tor].held += more; }
  // A named pair wants fewer circuits. Returns whether that is to wait for the ToR's next row.
  bool puts_off_fall(std::size_t tor) {
    return has_held_ && (tors_[tor].owes_row = tors_[tor].held > Rate());
  }
  // Call for each row. Returns what it adds to its remainder for the traffic that is held back. It is never
  // less, and seldom changes, as each change would cost the leader a row.
  Rate held_in_row(Time now, std::size_t tor) { return has_held_ ? renew_held(now, tors_[tor]) : Rate(); }

 private:
  struct Tor {
    std::int64_t credits = 0;  // In thousandths, as of `credited_at`.
    Time credited_at = kLongAgo;
    Time brief_ended_at = kLongAgo;
    Time lasting_ended_at = kLongAgo;
    Rate held;
    Rate held_in_row;
    Time renewed_at = kLongAgo;
    bool owes_row = false;
  };

  static Time due_of(const std::deque<Waiter>& line, Duration age) {
    return line.empty() ? kNever : line.front().since + age;
  }
  bool take_credit(Time now, std::size_t index, Rate rate);
  Rate renew_held(Time now, Tor& tor) const;
  void find_ages();

  Rate link_;
  Duration period_;
  Duration same_moment_;  // The meter may see two changes that came together so far apart.
  PairLengths lengths_;
  std::optional<Ration> ration_;
  Duration useful_from_{};
  Duration lasting_from_{};
  Time limited_since_ = kNever;  // When a ration first limited the credits, as far as a pair has shown.
  Time ages_due_ = kLongAgo;
  bool has_held_ = false;
  std::vector<Tor> tors_;
  // Both are oldest first, and may list pairs that have ended or been named.
  std::deque<Waiter> young_;
  std::deque<Waiter> passed_over_;
};

}  // namespace heliostat
