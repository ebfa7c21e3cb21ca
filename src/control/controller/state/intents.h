// The committed table of what the last schedule asks of each transmit port.
#pragma once

#include <boost/dynamic_bitset.hpp>
#include <optional>
#include <span>

#include "base/enum_names.h"
#include "fabric/displaced.h"

namespace heliostat {

// Stored as in tagged_codec.h.
struct Intent {
  enum class State : std::uint8_t {
    kWaiting,  // No stage has carried it.
    kStaged,   // One has, or the wiring had it already. A stage that was planned earlier may yet undo it.
    kSettled,  // Planning may have moved the port since. It is kept only because later steps count on it.
  };

  Change change;
  std::uint32_t step = 0;  // The first that asked for this.
  State state = State::kWaiting;

  [[nodiscard]] bool well_formed() const { return is_tor(change.src); }
  friend bool operator==(const Intent&, const Intent&) = default;
};
constexpr auto enum_names(Intent::State) {
  return std::to_array<std::string_view>({"waiting", "staged", "settled"});
}

// A step joins the table when it comes due. A later step replaces an earlier one's intent for the same port,
// so the table is always a wiring that the switches could hold, and its intents can be carried out in any
// order. They all belong to one request, as a new schedule empties the table. An intent is *open* until it is
// settled.
//
// Every spine must be demand-aware.
class Intents {
 public:
  // `wiring` is the committed one, and outlives this.
  Intents(const Fabric& fabric, const Wiring& wiring);

  // See TargetEntry for `displaces_for_good`.
  void add(std::uint32_t step, std::span<const Change> changes, bool displaces_for_good);
  void staged(std::span<const Change> changes);
  void settle_all();
  void clear();
  void put(const Intent& intent);  // From a snapshot.

  [[nodiscard]] std::optional<Intent> at(SpineId spine, TorId src) const;
  [[nodiscard]] bool asks_for(const Circuit& circuit) const { return peers_.has(circuit); }
  [[nodiscard]] bool is_open(SpineId spine, TorId src) const { return open_.test(index_of(spine, src)); }
  // Whether the port has an intent that no stage has carried, and that the wiring lacks.
  [[nodiscard]] bool waits(SpineId spine, TorId src) const;
  // Whether an open intent takes a port of the circuit for another.
  [[nodiscard]] bool displaces(const Circuit& circuit) const;
  // Whether a step before this one has asked for a circuit.
  [[nodiscard]] bool has_circuits_before(std::uint32_t step) const { return first_to_connect_ < step; }
  // Whether any step may count on the circuits of another.
  [[nodiscard]] bool has_dependent_steps() const { return has_circuits_before(last_step_); }
  // The circuits that it asks for.
  [[nodiscard]] const Wiring& circuits() const { return peers_; }

  [[nodiscard]] std::size_t open_count() const { return open_count_; }
  [[nodiscard]] std::size_t size() const { return size_; }
  // Both in order of port.
  [[nodiscard]] std::vector<Intent> open() const { return list(open_); }
  [[nodiscard]] std::vector<Intent> all() const { return list(named_); }

  // The rest lets a reader keep up with the open intents without reading them all. It goes by a count of
  // their changes, which is this replica's own and is not stored. A block is a run of ports.
  [[nodiscard]] std::uint64_t changes() const { return changes_; }
  [[nodiscard]] std::size_t blocks() const { return changed_at_.size(); }
  [[nodiscard]] std::uint64_t changed_at(std::size_t block) const { return changed_at_[block]; }
  [[nodiscard]] std::vector<Intent> open_in(std::size_t block) const;
  // When a step last named the port, which must have an intent.
  [[nodiscard]] std::uint64_t asked_at(SpineId spine, TorId src) const {
    return asked_at_[index_of(spine, src)];
  }

 private:
  static constexpr std::uint32_t kNoStep = ~std::uint32_t{0};
  static constexpr std::size_t kPortsInBlock = 256;

  [[nodiscard]] std::size_t index_of(SpineId spine, TorId src) const {
    return ((spine.value - first_spine_) * tors_) + src.value;
  }
  [[nodiscard]] Intent named_at(std::size_t port) const;
  void note_change(std::size_t port) { changed_at_[port / kPortsInBlock] = ++changes_; }
  void set_peer(const Change& change);
  [[nodiscard]] std::vector<Intent> list(const boost::dynamic_bitset<>& ports) const;
  void ask(std::uint32_t step, const Change& change, bool displaces_for_good);

  const Wiring& wiring_;
  std::size_t tors_;
  std::size_t first_spine_;
  bool duplex_;
  Wiring peers_;
  // These five are by transmit port. Each set is within the one before it.
  boost::dynamic_bitset<> named_;
  boost::dynamic_bitset<> open_;
  boost::dynamic_bitset<> waiting_;
  std::vector<std::uint32_t> steps_;
  std::vector<std::uint64_t> asked_at_;
  std::vector<std::uint64_t> changed_at_;
  std::uint64_t changes_ = 0;
  std::size_t size_ = 0;
  std::size_t open_count_ = 0;
  std::uint32_t last_step_ = 0;
  std::uint32_t first_to_connect_ = kNoStep;
};

}  // namespace heliostat
