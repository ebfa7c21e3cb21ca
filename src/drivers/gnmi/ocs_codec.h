#pragma once

#include <memory>

#include "drivers/gnmi/devices_file.h"
#include "drivers/gnmi/ocs_terms.h"

namespace heliostat {

// Translates between ToRs and one device's paths and values. Any number of threads may call it.
class OcsCodec {
 public:
  virtual ~OcsCodec() = default;

  // The ways to ask for the state, from the narrowest paths to the widest.
  [[nodiscard]] virtual std::vector<std::vector<std::string>> state_paths() const = 0;
  [[nodiscard]] virtual Result<StateChanges> read_state(const GnmiNotification& notification) const = 0;
  // Fails if the device has none of the cabled ports on one of its sides, as when the model is wrong.
  [[nodiscard]] virtual Result<> check_cabling(const DeviceState& state) const = 0;

  // The branches that hold the cross-connects and the blocks. The second is empty if the model has none.
  [[nodiscard]] virtual std::string connections_branch() const = 0;
  [[nodiscard]] virtual std::string blocks_branch() const = 0;
  // These two add what a Get of that branch has said.
  virtual Result<> read_connections(const GnmiNotification& answer, DeviceConfig& config) const = 0;
  virtual Result<> read_blocks(const GnmiNotification& answer, DeviceConfig& config) const = 0;

  [[nodiscard]] virtual GnmiSet write(const ConfigChanges& changes) const = 0;
  // So many moves fit in a message that any server takes.
  [[nodiscard]] virtual std::size_t most_ports_in_set() const = 0;
  // A Set that writes, and changes nothing: it deletes a cross-connect that would run against the light.
  [[nodiscard]] virtual GnmiSet write_nothing() const = 0;
};

// The settings outlive it.
std::unique_ptr<OcsCodec> make_ocs_codec(const DeviceSettings& device);

// Gives devices that have the same model and the same names for their ports one codec. Its tables then stay
// in the cache as an agent turns from one device to the next. The codecs may outlive this.
class SharedCodecs {
 public:
  std::shared_ptr<const OcsCodec> for_device(const DeviceSettings& device);

 private:
  struct Entry;

  std::vector<std::shared_ptr<const Entry>> entries_;
};

}  // namespace heliostat
