#pragma once

#include <deque>
#include <map>
#include <set>

#include "control/controller/live/rollout.h"
#include "control/controller/requests/awaited_moves.h"

namespace heliostat {

// Tells one leader which drained parts carry nothing any more, and what the others wait for.
class DrainWatch {
 public:
  // The arguments outlive this.
  DrainWatch(const Site& site, const CommittedState& state, const DemandTable& demand,
             const SwitchLinks& switches, const Rollout& rollout, Proposer& proposer)
      : site_(site),
        state_(state),
        demand_(demand),
        switches_(switches),
        rollout_(rollout),
        proposer_(proposer) {
    find_vacated();
  }

  // Call first. The fabric file says which ToRs are absent only until an operator has made some request.
  void drain_absent_tors();
  // For a new leader, whose fabric file may have other equipment than the log's drains were made for.
  void follow_cabling();
  // Looks at once if the drains have changed, and else once a report period. Comes after the rollout's turn.
  // Returns whether waiting() has shrunk.
  bool advance(Time now);
  // As in HostOrders. No later leader has a part in it that an earlier one had left out.
  [[nodiscard]] DrainSet waiting() const;
  // In the order of the state's drains.
  [[nodiscard]] const std::vector<DrainView>& views() const { return views_; }
  // The same with the planner's reasons, and the traffic of drained ToRs' own servers. Those take longer.
  [[nodiscard]] std::vector<DrainView> views_for_status() const;
  // Those that do not report, though nobody that the leader hears says that they are off. Sorted.
  [[nodiscard]] std::vector<HostId> unheard_hosts() const;

 private:
  // What a host last said, and what that is worth.
  struct Word {
    RequestId orders;
    DrainBits in_use;
    bool stale = false;
    bool off = false;  // These two only if it is stale, and all its ToRs are drained.
    bool emptied = false;
    bool lost = false;  // It is stale, and its last word went to an earlier leader.
    bool unwritten = false;

    friend auto operator<=>(const Word&, const Word&) = default;
  };

  void note_new_orders();
  [[nodiscard]] bool is_busy(TorId tor) const;
  [[nodiscard]] bool may_have_circuits(const Drain& part) const;
  bool find_vacated();
  void gather_words();
  [[nodiscard]] std::optional<std::vector<HostId>> hosts_off() const;
  [[nodiscard]] bool clears(const Word& word, const Drain& part) const;
  [[nodiscard]] bool trial_is_broken() const;
  void propose_room();
  [[nodiscard]] std::string wait_for_room(const Drain& part) const;
  std::string wait_for_circuits(Time now, const Drain& part);
  [[nodiscard]] std::string wait_for_switch(Time now, const Drain& part, SpineId spine) const;
  [[nodiscard]] bool is_lost(HostId host) const;
  [[nodiscard]] bool may_use(const Word& word, const Drain& part) const;
  void record_clearance(const Drain& part, bool safe);
  [[nodiscard]] std::string wait_for_hosts(const Drain& part) const;

  const Site& site_;
  const CommittedState& state_;
  const DemandTable& demand_;
  const SwitchLinks& switches_;
  const Rollout& rollout_;
  Proposer& proposer_;
  // For each part whose circuits have all left the log: the epochs that its switches have yet to hold.
  std::map<Drain, std::map<SpineId, AwaitedMoves>> awaited_;
  std::set<Drain> proposed_;                                  // As emptied, under the present orders.
  std::map<Drain, bool> clearances_;                          // The last proposed, likewise.
  std::deque<std::pair<RequestId, DrainSet>> recent_orders_;  // Newest first.
  std::map<Word, HostId> words_;                              // Each with the first host that gave it.
  std::vector<DrainView> views_;
  std::uint64_t orders_count_ = 0;
  bool room_proposed_ = false;  // Under the present orders.
  Time look_at_ = kLongAgo;
};

}  // namespace heliostat
