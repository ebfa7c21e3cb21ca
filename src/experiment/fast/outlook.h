#pragma once

#include <deque>

#include "experiment/fast/row_player.h"
#include "protocol/node.h"

namespace heliostat::fast {

// How hard the traffic presses on a host's ToRs for a moment. A rate that is new counts twice, as it has no
// circuit yet.
struct Pressure {
  Time from;
  float at_tor = 0;  // The most at any one.
  float at_host = 0;
  bool flows = false;
};

// Reads one host's rows ahead of the engine, so that it can be known what is coming.
class Outlook {
 public:
  Outlook(const Site& site, HostId host, const Trace& trace);

  RowPlayer& rows() { return rows_; }
  [[nodiscard]] const RowPlayer& rows() const { return rows_; }
  [[nodiscard]] Time next_due() const { return ahead().empty() ? rows_.next_due() : ahead().front().at; }
  [[nodiscard]] bool any_under_way() const { return under_way_ > 0; }

  // It stops short of `until` if that would take much memory.
  Result<> read_ahead(Time until);
  [[nodiscard]] Time read_until() const { return rows_.next_due(); }
  // Of what has been read, in order of time. The caller removes those that it has done with.
  std::deque<Pressure>& pressures() { return pressures_; }
  // Replaces `changes` with those before `until`.
  Result<> take(Time until, std::vector<TrafficChange>& changes);

 private:
  struct Load {
    float rate = 0;
    float fresh = 0;  // The part of the rises that had not faded by `at`.
    Time at = kLongAgo;

    // Returns the pressure.
    float change(Time now, float by, Duration fading);
  };

  [[nodiscard]] std::span<const TrafficChange> ahead() const { return std::span(changes_).subspan(taken_); }
  Result<> read(Time until);

  RowPlayer rows_;
  TorId first_;
  Duration fading_;
  std::vector<TrafficChange> changes_;
  std::size_t taken_ = 0;
  std::int64_t under_way_ = 0;  // Rows with a rate, as of the last take().
  std::vector<Load> tors_;
  Load host_;
  std::deque<Pressure> pressures_;
};

}  // namespace heliostat::fast
