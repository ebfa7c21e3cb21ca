#include "runtime/clients/presence.h"

#include "runtime/clients/member_key.h"
#include "runtime/clients/operator_client.h"
#include "runtime/net/tls.h"

namespace heliostat {

Result<std::map<NodeId, Presence>> look_for(const Cluster& cluster, std::span<const NodeId> nodes) {
  Survey survey;
  for (const NodeId id : nodes) survey.ask(id, RecordRequest{.events = false});
  HELIO_TRY(conduct(with_member_key(cluster).value_or(cluster), survey));
  const auto presence_of = [&](NodeId id) {
    if (survey.answer<Record>(id) != nullptr) return Presence::kRunning;
    if (!survey.was_turned_away_by(id)) return Presence::kSilent;
    return survey.why_silent(id) == kOtherAuthority ? Presence::kOtherCluster : Presence::kRunning;
  };
  std::map<NodeId, Presence> found;
  for (const NodeId id : nodes) found[id] = presence_of(id);
  return found;
}

}  // namespace heliostat
