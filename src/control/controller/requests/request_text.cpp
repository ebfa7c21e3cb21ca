#include "control/controller/requests/request_text.h"

#include <fmt/format.h>

#include "base/overloaded.h"

namespace heliostat {
namespace {

std::string describe_pins(std::string_view verb, const std::vector<Circuit>& pins) {
  if (pins.size() != 1) return fmt::format("schedule {} ({} circuits)", verb, pins.size());
  return fmt::format("schedule {} {} {} {}", verb, pins.front().spine, pins.front().src, pins.front().dst);
}

std::string describe_schedule(const ApplySchedule& apply) {
  const std::uint64_t steps = apply.steps_ahead + apply.schedule.steps.size();
  std::string text = "schedule apply";
  if (!apply.pause_planning) text += " --keep-planning";
  if (apply.start) text += fmt::format(" --at {:.3f}", in_ms(apply.start->time_since_epoch()) / 1000);
  text += fmt::format(" (steps: {}", steps);
  if (apply.steps_ahead == 0) text += fmt::format(", changes: {}", apply.schedule.size());
  return text + ")";
}

}  // namespace

std::string describe(const OperatorRequest& request) {
  using std::string;
  return std::visit(
      Overloaded{
          [](const ApplySchedule& apply) { return describe_schedule(apply); },
          [](const SetPins& pins) {
            if (pins.unpin.empty()) return describe_pins("pin", pins.pin);
            return describe_pins("unpin", pins.unpin) +
                   (pins.pin.empty() ? "" : "; " + describe_pins("pin", pins.pin));
          },
          [](const SetPaused& set) { return string(set.paused ? "schedule pause" : "schedule resume"); },
          [](const ChangeMembers& change) {
            if (change.destroyed) return fmt::format("replica remove {} --destroyed", change.replica);
            return fmt::format("replica {} {}", change.add ? "add" : "remove", change.replica);
          },
          [](const ForceResume& force) {
            return fmt::format("replica force-resume ({} gone)", force.gone.size());
          },
          [](const ClearHalt&) { return string("replica clear-halt"); },
          [](const Finalize& finalize) {
            return fmt::format("cluster finalize (version: {})", finalize.version);
          },
          [](const ChangeCredential& change) {
            const bool issues = change.action == ChangeCredential::Action::kIssue;
            return fmt::format("credential {} {:.64}{}{}{}", name_of(change.action), change.name,
                               issues ? " --kind " : "", issues ? name_of(change.kind) : "",
                               as_options(*change.limits));
          },
          [](const RollBack& back) {
            return "schedule rollback" + (back.before ? fmt::format(" {}", *back.before) : "");
          },
          [](const Restore& restore) {
            return fmt::format("restore{}{}{}", restore.undo_later ? " --undo-later" : "",
                               restore.other_cluster ? " --other-cluster" : "",
                               restore.old_tokens ? " --old-tokens" : "");
          },
          [](const SetDrained& change) {
            const auto& [spine, tor, device] = change.part;
            const char* verb = change.drained ? "drain" : "undrain";
            if (device) return fmt::format("{} --device {}", verb, *device);
            return fmt::format("{}{}{}{}", verb, spine ? fmt::format(" --spine {}", *spine) : "",
                               tor ? fmt::format(" --tor {}", *tor) : "",
                               change.last_tor ? fmt::format(" --last-tor {}", *change.last_tor) : "");
          },
          [](const Reserve& asked) {
            if (asked.pairs.empty()) return "reservation release " + asked.job;
            return fmt::format("reservation make {} --priority {} --ttl {:g} (pairs: {})", asked.job,
                               asked.priority, in_ms(asked.ttl) / 1000, asked.pairs.size());
          },
          [](const ApplyFabric& apply) {
            return fmt::format("fabric apply{} (policy: {:.16}, ToRs: {:.8}, demand-aware spines: {:.8})",
                               apply.cancels_growths ? " --cancel-growth" : "",
                               value_of(apply.settings, "planner.policy"), value_of(apply.settings, "tors"),
                               value_of(apply.settings, "demand_aware.spines"));
          },
          [](const auto&) { return string(); },
      },
      request.body);
}

std::string requester_name(const Keyring& keyring, const OperatorRequest& request) {
  if (!request.by) return "(the cluster)";
  const NamedCredential* known = keyring.find(*request.by);
  return known != nullptr ? known->name : fmt::format("(an unlisted {})", name_of(request.by->kind));
}

Checked<> check_requester(const Keyring& keyring, const OperatorRequest& request) {
  if (!request.by || keyring.find(*request.by) != nullptr) return {};
  return because(Reason::kCredential, failed("this credential has been revoked"));
}

}  // namespace heliostat
