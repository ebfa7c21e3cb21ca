#include "control/controller/live/restart_hold.h"

namespace heliostat {

std::string RestartHold::ask(Time now, NodeId client, SpineId spine, const Planner* planner,
                             const Claims& claims) {
  if (spine_ && client != client_)
    return fmt::format("another command is restarting {}", node_of(*spine_).name());
  spine_ = spine;
  client_ = client;
  asked_at_ = now;
  if (planner == nullptr) return "the leader is not planning, and so cannot tell whether its traffic fits";
  const Sparing found = planner->progress().sparing;
  if (claims.restart != Restart{spine, found.asked_at})
    return "the leader has yet to see whether its traffic fits";
  if (found.senders == 0) return "";
  return fmt::format("the traffic of ToR {}{} does not fit on the other spines", found.example,
                     found.senders > 1 ? fmt::format(" and {} more", found.senders - 1) : "");
}

}  // namespace heliostat
