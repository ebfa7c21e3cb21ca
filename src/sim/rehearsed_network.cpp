#include "sim/rehearsed_network.h"

#include "sim/digest.h"

namespace heliostat {

Conditions::Delays RehearsedNetwork::carry(Time now, NodeId from, NodeId to, const Message* message) {
  const bool with_client = from.role == Role::kClient || to.role == Role::kClient;
  if (!with_client && (isolated_.contains(from) || isolated_.contains(to))) return {};
  if (std::get_if<Reports>(message) != nullptr && unheard(now, from, to)) return {};
  return Conditions::carry(now, from, to, message);
}

// A hash rather than a stream of random numbers, which would depend on which thread drew first.
bool RehearsedNetwork::unheard(Time now, NodeId host, NodeId by) const {
  if (settings().lost_reports_percent == 0 || now < start_) return false;
  Digest draw;
  draw.add(seed_);
  draw.add(host.index);
  draw.add(hash_value(by));
  draw.add((now - start_) / settings().lost_reports_span);
  return std::cmp_less(draw.value() % 100, settings().lost_reports_percent);
}

}  // namespace heliostat
