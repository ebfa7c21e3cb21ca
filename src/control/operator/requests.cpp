#include "control/operator/requests.h"

#include <charconv>

#include "formats/text/timestamp.h"

namespace heliostat {
namespace {

using Seconds = std::chrono::duration<double>;

Result<Seconds> time_since(std::string_view text, Time now) {
  // The client, the replica and the operator may each be in another zone, so a date must name its own.
  if (text.contains(':') && !may_be_local_time(text)) {
    if (const Result<Duration> date = parse_timestamp(text)) return now.time_since_epoch() - *date;
  }
  constexpr auto kUnits = std::to_array<std::pair<std::string_view, Duration>>(
      {{"ms", 1ms}, {"s", 1s}, {"m", 60s}, {"h", 1h}, {"d", 24h}});
  double number = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
  const std::string_view suffix(end, text.end());
  const auto* unit = std::ranges::find(kUnits, suffix, [](const auto& each) { return each.first; });
  const bool is_span = text.starts_with('-');
  if (error != std::errc() || !std::isfinite(number) || (is_span ? unit == kUnits.end() : !suffix.empty()))
    return bad_input(
        "`at` must be a span before now, such as -500ms, -90s, -10m, -2h or -1d, a date with its zone, such "
        "as 2027-01-08T20:30:00Z, or Unix time in seconds");
  return is_span ? -number * Seconds(unit->second) : Seconds(now.time_since_epoch()) - Seconds(number);
}

}  // namespace

Result<Time> past_time(std::string_view text, Time now) {
  const Seconds ago = HELIO_TRY(time_since(text, now));
  if (ago < 0s || ago > now.time_since_epoch()) return bad_input("`at` must be a time between 1970 and now");
  return now - std::chrono::round<Duration>(ago);
}

Result<TorId> tor_id(const Fabric& fabric, std::int64_t number) {
  if (number < 0 || std::cmp_greater_equal(number, fabric.tors))
    return bad_input("there is no ToR {}: they run from 0 to {}", number, fabric.tors - 1);
  return TorId(number);
}

Result<Explain> explain_request(const Fabric& fabric, std::int64_t src, std::int64_t dst, std::string_view at,
                                Time now) {
  Explain pair{HELIO_TRY(tor_id(fabric, src)), HELIO_TRY(tor_id(fabric, dst))};
  if (pair.src == pair.dst) return bad_input("a ToR needs no circuit to itself");
  if (!at.empty()) pair.at = HELIO_TRY(past_time(at, now));
  return pair;
}

Result<SetPins> pin_request(const Fabric& fabric, bool pin, std::int64_t spine, std::int64_t src,
                            std::int64_t dst) {
  const std::size_t first = fabric.first_spine(SpineKind::kDemandAware);
  if (std::cmp_less(spine, first) || std::cmp_greater_equal(spine, fabric.spine_count())) {
    return bad_input("spine {} is not demand-aware: this fabric has {} of those, from number {}", spine,
                     fabric.demand_aware.spines, first);
  }
  const Explain pair = HELIO_TRY(explain_request(fabric, src, dst));
  SetPins request;
  (pin ? request.pin : request.unpin).push_back({SpineId(spine), pair.src, pair.dst});
  return request;
}

Result<SetDrained> drain_request(const Site& site, bool drained, std::optional<std::int64_t> spine,
                                 std::optional<std::int64_t> tor, std::optional<std::int64_t> device,
                                 std::optional<std::int64_t> last_tor) {
  if (device && (spine || tor || last_tor)) return bad_input("name a device by itself, with no spine or ToR");
  if (device) return SetDrained{HELIO_TRY(Drain::of_device(site.cabling, *device)), drained};
  if (!spine && !tor) return bad_input("name a spine, a device, a ToR, or a spine and a ToR for one port");
  const Fabric& fabric = site.fabric;
  if (spine && (*spine < 0 || std::cmp_greater_equal(*spine, fabric.spine_count())))
    return bad_input("there is no spine {}: they run from 0 to {}", *spine, fabric.spine_count() - 1);
  SetDrained request{.drained = drained};
  if (spine) request.part.spine = SpineId(*spine);
  if (tor) request.part.tor = HELIO_TRY(tor_id(fabric, *tor));
  if (last_tor && (!tor || last_tor < tor))
    return bad_input("a range needs a first ToR, no higher than its last");
  if (last_tor && last_tor != tor) request.last_tor = HELIO_TRY(tor_id(fabric, *last_tor));
  return request;
}

}  // namespace heliostat
