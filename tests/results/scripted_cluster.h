#pragma once

#include <functional>
#include <map>

#include "experiment/results/experiment_runner.h"
#include "protocol/event_log.h"
#include "support/driver.h"

namespace heliostat {

// Nodes that answer a runner's polls with whatever a test has put in them. Replica 0 leads at first.
class ScriptedCluster : public Backend {
 public:
  struct Actor {
    Record record;
    EventLog events;
    Duration clock_ahead{};
    bool answers = true;
    std::optional<FeedRecord> feed;  // Of the replay that begins at `start`.
  };
  static constexpr Duration kStep = 1ms;  // Also the round trip.

  // The trace is one row of 1,000 bytes that lasts 200 ms.
  ScriptedCluster();
  ~ScriptedCluster() override;

  // Runs a runner to its end. `script` is called every step once the start is known, with the time into
  // the trace.
  Result<Json> perform(const std::function<void(Duration)>& script = [](Duration /*elapsed*/) {});
  [[nodiscard]] std::string read(std::string_view result_file) const;

  // A host accepts and delivers bytes: of the replay that is being recorded, or of another.
  void carry(std::uint32_t index, Bytes bytes, bool own = true);

  Actor& host(std::uint32_t index) { return actors[{Role::kTor, index}]; }
  Actor& replica(std::uint32_t index) { return actors[{Role::kController, index}]; }

  void begin_trace(Time trace_start) override { start = trace_start; }
  void inject(FaultAction action, NodeId target) override;
  std::vector<FeederTotals> feeder_totals() override { return {}; }
  void show_progress(Duration /*done*/, Duration /*total*/) override {}

  const Site site{tiny_fabric(), kTinyLayout};
  Experiment experiment;
  std::map<NodeId, Actor> actors;
  std::function<int()> copies_of_reply = [] { return 1; };
  std::function<std::optional<OperatorReply>(NodeId, const OperatorRequest&)> answer_operator =
      [](NodeId, const OperatorRequest&) { return std::nullopt; };

  Time now = kStart;
  std::optional<Time> start;
  std::vector<std::string> injected;  // Such as "kill tor:1 at 50".
  std::map<Role, std::size_t> events_sent;

 private:
  std::optional<Message> answer(const Envelope& request);
};

}  // namespace heliostat
