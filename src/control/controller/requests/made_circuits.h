#pragma once

#include <optional>

#include "control/controller/live/switch_links.h"

namespace heliostat {

// The circuits that a schedule's steps have connected, and that must be lit before a later step removes any.
class MadeCircuits {
 public:
  // The arguments outlive this.
  MadeCircuits(const CommittedState& state, const SwitchLinks& switches)
      : state_(state), switches_(switches) {}

  void add(const Stage& step);
  void clear();
  // Those added so far have all been settled. From now on they count only while the wiring has them, and are
  // looked at only where a switch gives cause.
  void age();
  [[nodiscard]] bool has_recent() const { return !recent_.empty(); }

  // Call when a step is due. Returns whether it removes a circuit of the committed wiring.
  bool weigh(const Stage& step);
  struct Verdict {
    std::optional<Circuit> waits_for;
    bool all_settled =
        true;  // Of the recent ones. Else later steps must wait for some that this one need not.
  };
  // On the step last weighed. `target_open` is whether a step's changes may yet be in no stage.
  Verdict judge(Time now, bool target_open);

 private:
  [[nodiscard]] std::optional<Circuit> find_gone_dark(Time now) const;
  [[nodiscard]] bool only_empties(Time now, SpineId spine) const;
  [[nodiscard]] bool settled(Time now, const Circuit& circuit, bool target_open) const;

  const CommittedState& state_;
  const SwitchLinks& switches_;
  std::optional<Wiring> made_;   // By those steps alone.
  std::vector<Circuit> recent_;  // Since age(), with some that later steps have displaced.
  std::size_t cursor_ = 0;       // The one last waited for.
  std::vector<Circuit> doomed_;  // Those that the due step removes. Sorted.
  std::vector<SpineId> removes_on_;
};

}  // namespace heliostat
