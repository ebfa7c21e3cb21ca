// What the circuits of a stage cost in virtual time, beyond their messages. Both engines charge these.
#pragma once

#include "fabric/settings/rehearsal.h"
#include "protocol/switch_control.h"

namespace heliostat {

// They are shares of `message`, which stands for the speed of the machines. See journal/rehearsal-costs.md.
struct CircuitCosts {
  static CircuitCosts of(const RehearsalSettings& settings, const SwitchPrepare& prepare) {
    // The leader has encoded and logged the stage. The agent recalls circuits, and turns mirrors.
    return {share(settings, prepare.circuits.size(), 150), share(settings, prepare.circuits.size(), 40)};
  }
  static CircuitCosts of(const RehearsalSettings& settings, const SwitchCommand& command) {
    // The leader has decoded, applied and split the stage. The agent applies its part, and confirms it.
    return {share(settings, command.changes.size(), 75), share(settings, command.changes.size(), 24)};
  }

  Duration leader{};  // Before it sends the message.
  Duration agent{};   // Before the switch acts on it, or on any later one.

 private:
  static Duration share(const RehearsalSettings& settings, std::size_t circuits, std::int64_t a_message) {
    return std::chrono::round<std::chrono::microseconds>(settings.message *
                                                         static_cast<std::int64_t>(circuits) / a_message);
  }
};

}  // namespace heliostat
