#include "deploy/switch_sparing.h"

#include "control/operator/sparing_probe.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {

Result<> await_spare(const Cluster& cluster, Runtime& runtime, SpineId spine, Duration patience) {
  // Its twin carries all of the packet network, and hosts turn to that when this one says that it is leaving.
  if (cluster.site->fabric.kind_of(spine) == SpineKind::kPacket) return {};
  SparingProbe probe(replicas_of(cluster), spine, RequestId(fresh_incarnation().value));
  const Duration deadline = runtime.time_listened() + patience;
  HELIO_TRY(runtime.run(probe, [&] { return probe.is_spare() || runtime.time_listened() >= deadline; }));
  if (runtime.stopped()) return failed("interrupted");
  if (probe.is_spare()) return {};
  return failed("{} was not restarted: after {} s, {}. --force restarts it anyway, which may drop traffic",
                node_of(spine).name(), patience / 1s, probe.why_not());
}

}  // namespace heliostat
