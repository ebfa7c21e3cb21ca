#include "control/controller/state/last_request.h"

#include "control/consensus/applier.h"
#include "control/controller/state/stored_form.h"

namespace heliostat {
namespace {

class LogReplay final : public StateMachine {
 public:
  explicit LogReplay(const Site& site) : limits_(site.id_limits()), state_(site.fabric) {}

  Result<> apply(LogPosition position, std::string_view payload) override {
    const Entry entry = HELIO_TRY(decode_next_entry(payload, limits_, state_));
    return state_.admits(entry) ? state_.apply(position.term, entry) : Result<>();
  }
  [[nodiscard]] FrozenState snapshot() const override { return freeze(state_); }
  [[nodiscard]] std::size_t snapshot_bytes() const override { return snapshot_bytes_of(state_); }
  Result<> restore(std::string_view snapshot) override { return restore_snapshot(snapshot, limits_, state_); }

  [[nodiscard]] const CommittedState& state() const { return state_; }

 private:
  IdLimits limits_;
  CommittedState state_;
};

}  // namespace

Result<std::optional<StoredRequest>> last_request_in(const Site& site, const Recovered& disk) {
  LogReplay replay(site);
  HELIO_TRY(
      Applier(0).apply_through(disk.log.last().index, disk.log, FrozenSnapshot::of(disk.snapshot), replay));
  HELIO_TRY(replay.state().check_growth());
  const std::vector<StoredRequest>& records = replay.state().facts().history.records;
  return records.empty() ? std::nullopt : std::optional(records.back());
}

}  // namespace heliostat
