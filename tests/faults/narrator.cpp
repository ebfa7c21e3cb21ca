#include "faults/narrator.h"

#include "base/overloaded.h"

namespace heliostat::faults {
namespace {

std::string describe(const auto& ports) {
  std::string text;
  for (const auto& port : ports)
    text += fmt::format(" {}:{}->{}", port.spine, port.src,
                        port.dst == kNoTor ? "none" : std::to_string(port.dst.value));
  return text;
}

std::string describe_request(const OperatorRequest& request) {
  return std::visit(
      Overloaded{
          [](const ApplySchedule& apply) {
            std::string text = apply.schedule.staged ? "staged schedule" : "schedule";
            for (const ScheduleStep& step : apply.schedule.steps)
              text += fmt::format(" at {} ms{};", in_ms(step.at), describe(step.stage.changes));
            return text;
          },
          [](const SetPins& pins) { return "pin" + describe(pins.pin) + ", unpin" + describe(pins.unpin); },
          [](const SetPaused& paused) { return std::string(paused.paused ? "pause" : "resume"); },
          [](const SetDrained& change) {
            return (change.drained ? "drain " : "undrain ") + change.part.name();
          },
          [](const ChangeMembers& change) {
            return fmt::format("{} replica {}", change.add ? "add" : "remove", change.replica);
          },
          [](const auto& /*question*/) { return std::string("question"); },
      },
      request.body);
}

std::string describe_vote(const RaftMessage& raft) {
  if (const auto* request = std::get_if<VoteRequest>(&raft.body))
    return fmt::format("asks for a {}vote with entry {} of term {}", request->trial ? "trial " : "",
                       request->last.index, request->last.term);
  if (const auto* reply = std::get_if<VoteReply>(&raft.body))
    return fmt::format("{}vote: {}", reply->trial ? "trial " : "", name_of(reply->verdict));
  return {};
}

}  // namespace

void Narrator::received(Time now, Life to, NodeId /*from*/, const Message& message) {
  const auto* request = std::get_if<OperatorRequest>(&message);
  if (request == nullptr || std::holds_alternative<ShowStatus>(request->body)) return;
  notes_.push_back(
      {now, to.node, fmt::format("  gets request {}, {}", request->id, describe_request(*request))});
}

void Narrator::sent(Time now, Life from, NodeId to, const Message& message) {
  const auto tell = [&](const std::string& text) {
    notes_.push_back({now, from.node, fmt::format("  to {}: {}", to.name(), text)});
  };
  std::visit(Overloaded{
                 [&](const OperatorReply& reply) {
                   if (!reply.status)
                     tell(fmt::format("request {} is {} {}", reply.id, name_of(reply.outcome), reply.text));
                 },
                 [&](const SwitchCommand& command) {
                   if (!command.whole && command.changes.empty()) return;
                   tell(fmt::format("token {}, {}epoch {}:{}", command.token, command.whole ? "whole " : "",
                                    command.stamp.epoch, describe(command.changes)));
                 },
                 [&](const SwitchRest& rest) {
                   tell(fmt::format("token {}, rests {} circuits", rest.token, rest.circuits.size()));
                 },
                 [&](const SwitchPrepare& prepare) {
                   for (const Circuit& each : prepare.circuits)
                     tell(fmt::format("token {}, prepares {}->{}", prepare.token, each.src, each.dst));
                 },
                 [&](const Downlink& down) {
                   for (const Confirmation& each : down.confirmations)
                     tell(fmt::format("confirms {}->{} in epoch {}", each.src, each.dst, each.epoch));
                   for (const PortGrant& each : down.release_requests)
                     tell(fmt::format("recalls the circuit of {}", each.src));
                   if (down.closed) tell(fmt::format("session {} is closed", down.header.session));
                 },
                 [&](const Uplink& up) {
                   for (const PortGrant& each : up.releases)
                     tell(fmt::format("releases the circuit of {}", each.src));
                   if (up.header.sequence == 0) tell(fmt::format("asks for session {}", up.header.session));
                 },
                 [&](const RaftMessage& raft) {
                   if (const std::string text = describe_vote(raft); !text.empty())
                     tell(fmt::format("{} in term {}, {}", name_of(raft.standing), raft.term, text));
                 },
                 [](const auto& /*other*/) {},
             },
             message);
}

}  // namespace heliostat::faults
