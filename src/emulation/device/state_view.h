// The state of an emulated device's ports, as gNMI clients see it.
#pragma once

#include <span>

#include "drivers/gnmi/transport.h"
#include "emulation/device/port_names.h"

namespace heliostat {

struct PortRow {
  SwitchPort port;
  TorId peer = kNoTor;
  std::string_view status;
  bool new_peer = true;  // Since the row was last published.
  bool new_status = true;
};

// The part of the state that some paths name: in SONiC's state database, or in its YANG model.
class StateView {
 public:
  // Refuses a scope or a path that the device does not have.
  static GnmiResult<StateView> of(const GnmiScope& scope, const std::vector<std::string>& paths,
                                  bool needs_target, PortNames names);

  // A database gives whole rows, and the model only the leaves that are new.
  [[nodiscard]] std::vector<GnmiUpdate> describe(std::span<const PortRow> rows) const;

 private:
  PortNames names_;
  bool database_ = false;
  std::vector<std::string> paths_;  // Without modules.
};

// Whether `path` is at or below `wanted`, in which a key may be * or left out. Neither names modules.
bool is_under(std::string_view path, std::string_view wanted);

}  // namespace heliostat
