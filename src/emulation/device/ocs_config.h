#pragma once

#include <simdjson.h>

#include "agents/switch/switch_driver.h"
#include "drivers/gnmi/ocs_model.h"
#include "drivers/gnmi/transport.h"
#include "emulation/device/habits.h"
#include "emulation/device/port_names.h"
#include "fabric/matching.h"

namespace heliostat {

// Refuses SONiC's databases, and origins other than the default.
GnmiResult<> check_model_scope(const GnmiScope& scope);

// The configuration of an emulated device, in SONiC's OCS model. Not thread-safe.
class OcsConfig {
 public:
  OcsConfig(PortNames ports, const Habits& habits, std::vector<SwitchPort> refused = {});

  // Refuses a Set whose id is below one that it has let through.
  GnmiResult<> arbitrate(const GnmiSet& set);
  // That, and the other checks that come before a Set waits for its turn.
  GnmiResult<> admit(const GnmiSet& set);

  struct Outcome {
    std::vector<PortSetting> changed;  // With the disconnections first.
    std::optional<GnmiError> error;
    std::vector<std::pair<TorId, bool>> output_blocks;  // Those that it has set.
  };
  // All or nothing, unless its habit is to keep what came before the entry that fails.
  Outcome apply(const GnmiSet& set);
  [[nodiscard]] PortSetting setting(TorId src) const { return {src, matching_.dst_of(src), blocked_[src]}; }
  // The cross-connects or the ports' settings, as JSON.
  [[nodiscard]] GnmiResult<GnmiUpdate> get(const std::string& path) const;

 private:
  GnmiResult<> remove(const std::string& path);
  GnmiResult<> update(const GnmiUpdate& change);
  [[nodiscard]] std::optional<SwitchPort> port_in(const PathPattern& pattern, std::string_view path) const;
  GnmiResult<> connect(std::string_view id, const GnmiUpdate& change);
  [[nodiscard]] GnmiResult<PortSetting> parse_id(std::string_view id) const;
  // The value without its wrapping. It lasts until the thread unwraps another.
  [[nodiscard]] GnmiResult<simdjson::dom::element> unwrap(const GnmiUpdate& change,
                                                          std::string_view name) const;
  void remember(TorId src);

  OcsModel model_;
  PortNames names_;
  Habits habits_;
  std::vector<SwitchPort> refused_;
  PathPattern connection_path_{model_.connection_path};
  PathPattern block_path_{model_.block_path};
  Matching matching_;
  IdVector<TorId, bool> blocked_;
  IdVector<TorId, bool> output_blocked_;
  std::vector<std::pair<TorId, bool>> output_blocks_;  // That this transaction asks for.
  std::optional<ElectionId> master_;
  std::vector<PortSetting> before_;  // Of the ports that this transaction has touched.
  IdVector<TorId, bool> touched_;
};

}  // namespace heliostat
