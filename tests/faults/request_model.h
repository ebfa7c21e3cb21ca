// What the manual says that operators' requests do, with planning paused, one request at a time. It shares
// no code with the controller, and knows nothing of logs, stages or switches.
#pragma once

#include <map>
#include <set>

#include "fabric/drain.h"
#include "fabric/fabric.h"
#include "fabric/schedule.h"

namespace heliostat::faults {

class RequestModel {
 public:
  using Circuits = std::set<Circuit>;
  // The reservation of one pair.
  struct Job {
    TorId src;
    TorId dst;
    std::size_t count = 0;  // Of circuits. 0 releases it.
    std::uint32_t priority = 0;
    Circuits circuits;
    Circuits moved_from;
  };
  using Jobs = std::map<std::string, Job>;
  struct Saved {
    Circuits wiring;
    Circuits pins;
    Jobs jobs;
  };

  RequestModel(const Cabling& cabling, const Fabric& fabric)
      : cabling_(cabling), fabric_(fabric), duplex_(fabric.demand_aware.duplex) {}

  // Each returns false, and changes nothing, if the request is invalid. `name` is the same for a schedule or
  // a backup and its repeats.
  bool apply(const std::string& name, const Schedule& schedule);
  bool apply_for_later(const Schedule& schedule);
  // Its last step is far off.
  bool apply_all_but_last(const std::string& name, const Schedule& schedule);
  bool cancel();
  bool roll_back();
  bool roll_back_before(std::uint64_t number);
  bool restore(const std::string& name, const Saved& backup);
  bool pin(const Circuit& circuit);
  bool unpin(const Circuit& circuit);
  bool set_drained(const Drain& part, bool drained);
  bool reserve(const std::string& name, const Job& asked);
  // The controller chooses the spines. This takes its choice after any request, and says whether that was
  // allowed.
  bool take_choice(const std::map<std::string, Circuits>& chosen);

  [[nodiscard]] const Circuits& wiring() const { return wiring_; }
  [[nodiscard]] const Circuits& pins() const { return pins_; }
  [[nodiscard]] const Jobs& jobs() const { return jobs_; }
  [[nodiscard]] const DrainSet& drains() const { return drains_; }
  // The numbers of the requests that a rollback could name, if all were kept.
  [[nodiscard]] std::vector<std::uint64_t> numbers() const;

 private:
  [[nodiscard]] bool is_in_way_of(const Change& change, const Circuit& circuit) const;
  void carry_out(const Change& change, Circuits& wiring) const;
  [[nodiscard]] bool allows(const Change& change) const;
  [[nodiscard]] bool allows(const Schedule& schedule) const;
  [[nodiscard]] Circuits locked() const;
  // The job's circuits on each spine where they could go, if those of `yielding` made way.
  [[nodiscard]] Circuits open_to(const Job& job, const Circuits& yielding) const;
  void begin_schedule();
  void begin_to_wire(const std::string& name);
  bool go_back_to(const Circuits& earlier);
  void move_to(Circuits wiring);

  const Cabling& cabling_;
  const Fabric& fabric_;
  bool duplex_;
  Jobs jobs_;
  std::map<std::string, Circuits> choices_;  // For each job that lacks circuits, those that it may be given.
  Circuits wiring_;
  Circuits pins_;
  DrainSet drains_;
  std::uint64_t requests_ = 1;  // The pause was the first.
  std::map<std::uint64_t, Circuits> before_;
  bool waiting_ = false;          // The last schedule has yet to begin.
  bool running_ = false;          // It has steps to come.
  std::optional<Circuits> undo_;  // Where a rollback without a number goes.
  bool rolled_back_ = false;      // Since the last schedule or restore began.
  std::string repeatable_;        // The name of that one, until another request moves a circuit.
};

}  // namespace heliostat::faults
