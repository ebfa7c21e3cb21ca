// What the manual says that operators' requests do, with planning paused, one request at a time. It shares
// no code with the controller, and knows nothing of logs, stages or switches.
#pragma once

#include <map>
#include <set>

#include "fabric/drain.h"
#include "fabric/schedule.h"

namespace heliostat::faults {

class RequestModel {
 public:
  using Circuits = std::set<Circuit>;
  struct Saved {
    Circuits wiring;
    Circuits pins;
  };

  RequestModel(const Cabling& cabling, bool duplex) : cabling_(cabling), duplex_(duplex) {}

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

  [[nodiscard]] const Circuits& wiring() const { return wiring_; }
  [[nodiscard]] const Circuits& pins() const { return pins_; }
  [[nodiscard]] const DrainSet& drains() const { return drains_; }
  // The numbers of the requests that a rollback could name, if all were kept.
  [[nodiscard]] std::vector<std::uint64_t> numbers() const;

 private:
  [[nodiscard]] bool is_in_way_of(const Change& change, const Circuit& circuit) const;
  void carry_out(const Change& change, Circuits& wiring) const;
  [[nodiscard]] bool allows(const Change& change) const;
  [[nodiscard]] bool allows(const Schedule& schedule) const;
  void begin_schedule();
  void begin_to_wire(const std::string& name);
  bool go_back_to(const Circuits& earlier);
  void move_to(Circuits wiring);

  const Cabling& cabling_;
  bool duplex_;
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
