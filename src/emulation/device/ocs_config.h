#pragma once

#include <map>

#include "agents/switch/switch_driver.h"
#include "drivers/gnmi/ocs_model.h"
#include "drivers/gnmi/transport.h"
#include "fabric/matching.h"

namespace heliostat {

// "1A" is the port that ToR 0 transmits to, and "1B" the one that it receives from.
std::string port_name(SwitchPort port);
std::optional<SwitchPort> parse_port_name(std::string_view name, std::size_t ports);

// The configuration of an emulated device, in SONiC's OCS model. Not thread-safe.
class OcsConfig {
 public:
  explicit OcsConfig(std::size_t ports);

  // All or nothing. Returns the settings that have changed, with the disconnections first.
  GnmiResult<std::vector<PortSetting>> apply(const GnmiSet& set);
  [[nodiscard]] PortSetting setting(TorId src) const { return {src, matching_.dst_of(src), blocked_[src]}; }

 private:
  GnmiResult<> remove(const std::string& path);
  GnmiResult<> update(const GnmiUpdate& change);
  GnmiResult<> connect(std::string_view id, const std::string& value);
  [[nodiscard]] GnmiResult<PortSetting> parse_id(std::string_view id) const;
  void remember(TorId src) { before_.try_emplace(src, setting(src)); }

  OcsModel model_;
  PathPattern connection_path_{model_.connection_path};
  PathPattern block_path_{model_.block_path};
  Matching matching_;
  IdVector<TorId, bool> blocked_;
  std::optional<ElectionId> master_;
  std::map<TorId, PortSetting> before_;  // Of the ports that this transaction has touched.
};

}  // namespace heliostat
