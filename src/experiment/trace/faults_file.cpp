#include "experiment/trace/faults_file.h"

#include <algorithm>

#include "fabric/cabling.h"
#include "fabric/rack_classes.h"
#include "fabric/toml_file.h"
#include "formats/notice_file.h"
#include "formats/reservation_file.h"
#include "formats/text/fields.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

using Target = std::optional<NodeId>;

Result<Target> parse_target(std::string_view text, const Fabric& fabric, const Layout& layout) {
  if (text == "leader") return std::nullopt;
  const std::size_t colon = text.find(':');
  const Result<Role> role = parse_enum<Role>(text.substr(0, colon));
  if (colon == std::string_view::npos || !role || *role == Role::kGateway || *role == Role::kClient) {
    return bad_input(
        "{} is not leader, controller:N, collector:N, switch:N, device:N, port:SPINE:TOR or tor:N",
        in_quotes(text));
  }
  const std::string_view number = trim(text.substr(colon + 1));
  if (*role == Role::kTor) return node_of(layout.host_of(HELIO_TRY(parse_tor(number, fabric.tors))));

  const EnumArray<Role, std::size_t> counts{
      {fabric.consensus.replicas, layout.collectors, fabric.switch_count()}};
  const auto index = static_cast<std::uint32_t>(HELIO_TRY(parse_whole(number, UINT32_MAX)));
  if (index >= counts[*role]) {
    return bad_input("there is no {}; the cluster has {}, numbered from 0", text, counts[*role]);
  }
  return NodeId{*role, index};
}

constexpr std::string_view kDevicePrefix = "device:";
constexpr std::string_view kPortPrefix = "port:";
constexpr std::size_t kMostFaults = 1'000'000;

Result<> aim_at_port(std::string_view numbers, const Fabric& fabric, Fault& fault) {
  const std::size_t colon = numbers.find(':');
  if (colon == std::string_view::npos) return bad_input("a port is written as port:SPINE:TOR");
  const SpineId spine(HELIO_TRY(parse_whole(trim(numbers.substr(0, colon)), fabric.spine_count() - 1)));
  if (fabric.kind_of(spine) != SpineKind::kDemandAware)
    return bad_input("spine {} is not demand-aware", spine);
  if (fault.action != FaultAction::kKill && fault.action != FaultAction::kLosePackets &&
      fault.action != FaultAction::kRestart)
    return bad_input("a port takes only kill, which fails it, lose-packets, and restart, which repairs it");
  fault.port = HELIO_TRY(parse_tor(trim(numbers.substr(colon + 1)), fabric.tors));
  HELIO_TRY(check_has_port(fabric, spine, fault.port.value()));
  fault.target = node_of(spine);
  return {};
}

Result<> aim_at_device(std::string_view number, const Cabling& cabling, Fault& fault) {
  const auto whole = static_cast<std::int64_t>(HELIO_TRY(parse_whole(trim(number), UINT32_MAX)));
  const auto [spine, device] = HELIO_TRY(cabling.find_device(whole));
  if (fault.action == FaultAction::kRestartOld) return bad_input("a device has no old disk to restart from");
  fault.device = device;
  fault.target = node_of(spine);
  return {};
}

Drain read_part(const TomlValue& entry, const Fabric& fabric, const Cabling& cabling) {
  const auto id = [&]<class Id>(std::string_view key, std::size_t count, std::optional<Id>& field) {
    if (!entry[key].present()) return;
    std::size_t number = 0;
    entry[key].read(number, 0, count - 1);
    field = Id(number);
  };
  Drain part;
  id("spine", fabric.spine_count(), part.spine);
  id("tor", fabric.tors, part.tor);
  id("device", kMaxDevices, part.device);
  if (part.device.has_value() == (part.spine || part.tor))
    entry["action"].reject("needs spine, tor, both for one port, or else device");
  if (part.spine && part.tor) {
    if (const Result<> cabled = check_has_port(fabric, *part.spine, *part.tor); !cabled)
      entry["tor"].reject(cabled.error().message);
  }
  if (!part.device) return part;
  const Result<Drain> found = Drain::of_device(cabling, part.device->value);
  if (!found) entry["device"].reject(found.error().message);
  return found.value_or(part);
}

Reserve read_reservation(const TomlValue& entry, bool releases, const std::filesystem::path& folder,
                         std::size_t tors) {
  Reserve asked{"job"};
  entry["job"].required().read(asked.job);
  if (const Result<> named = check_job_name(asked.job); !named) entry["job"].reject(named.error().message);
  if (releases) return asked;
  std::size_t priority = 0;
  entry["priority"].read(priority, 0, kHighestPriority);
  asked.priority = static_cast<std::uint32_t>(priority);
  entry["ttl_ms"].required().read(asked.ttl, kShortestReservation, kLongestReservation);
  std::string file;
  entry["pairs"].required().read(file);
  const auto pairs = [&]() -> Result<std::vector<ReservedPair>> {
    return read_reserved_pairs(HELIO_TRY(LineReader::open(folder / file)), tors);
  }();
  if (!pairs) entry["pairs"].reject(pairs.error().message);
  asked.pairs = pairs.value_or(asked.pairs);
  std::ranges::sort(asked.pairs);  // The search for spines finds a pair's reverse by their order.
  return asked;
}

// The action says which other keys an entry may have. Without one, none that some action takes is blamed.
bool read_action(const TomlValue& entry, FaultAction& action) {
  std::string word;
  entry["action"].required().read(word);
  entry["action"].read(action);
  if (parse_enum<FaultAction>(boost::to_lower_copy(word))) return true;
  for (const char* key :
       {"target", "percent", "spine", "tor", "device", "force", "job", "priority", "ttl_ms", "pairs"})
    std::ignore = entry[key];
  return false;
}

Fault read_fault(const TomlValue& entry, const Fabric& fabric, const Cabling& cabling, const Layout& layout,
                 const std::filesystem::path& folder) {
  Fault fault;
  entry["at_ms"].required().read(fault.at, 0ms, kMaxTraceLength);
  if (!read_action(entry, fault.action)) return fault;
  if (fault.action == FaultAction::kReserve || fault.action == FaultAction::kRelease) {
    fault.reservation = std::make_shared<const Reserve>(
        read_reservation(entry, fault.action == FaultAction::kRelease, folder, fabric.tors));
    return fault;
  }
  if (fault.action == FaultAction::kDrain || fault.action == FaultAction::kUndrain) {
    fault.part = read_part(entry, fabric, cabling);
    if (fault.action == FaultAction::kDrain) entry["force"].read(fault.force);
    return fault;
  }
  std::string target = "leader";
  entry["target"].required().read(target);
  if (fault.action == FaultAction::kLosePackets) {
    entry["percent"].required().read(fault.percent, Factor(1), kOnce * 100);
    if (!target.starts_with(kPortPrefix))
      entry["target"].reject("lose-packets needs a port, as in port:48:7");
  }
  if (target.starts_with(kDevicePrefix)) {
    const Result<> aimed =
        aim_at_device(std::string_view(target).substr(kDevicePrefix.size()), cabling, fault);
    if (!aimed) entry["target"].reject(aimed.error().message);
  } else if (target.starts_with(kPortPrefix)) {
    const Result<> aimed = aim_at_port(std::string_view(target).substr(kPortPrefix.size()), fabric, fault);
    if (!aimed) entry["target"].reject(aimed.error().message);
  } else if (const Result<Target> parsed = parse_target(target, fabric, layout)) {
    fault.target = *parsed;
  } else {
    entry["target"].reject(parsed.error().message);
  }
  return fault;
}

// How many times an entry's fault happens, and how far apart. 0 times if the entry has been rejected.
std::pair<std::size_t, Duration> read_repeats(const TomlValue& entry, Duration first,
                                              std::size_t faults_before) {
  std::size_t times = 1;
  Duration every{};
  if (entry["times"].present() || entry["every_ms"].present()) {
    entry["times"].required().read(times, 1, kMostFaults);
    entry["every_ms"].required().read(every, 1ms, kMaxTraceLength);
  }
  if (faults_before + times > kMostFaults) {
    entry["action"].reject(fmt::format("a file may have at most {} faults, with their repeats", kMostFaults));
  } else if (every > 0s && std::cmp_greater(times - 1, (kMaxTraceLength - first) / every)) {
    entry["times"].reject("its last repeat would come after the end of the longest trace");
  } else {
    return {times, every};
  }
  return {};
}

}  // namespace

Result<std::vector<Fault>> load_faults(const std::filesystem::path& path, const Fabric& fabric,
                                       const Layout& layout) {
  const TomlFile file = HELIO_TRY(TomlFile::load(path));
  const Cabling cabling(fabric);
  std::vector<std::pair<Fault, TomlValue>> entries;
  for (const TomlValue& entry : file.root()["fault"].items()) {
    Fault fault = read_fault(entry, fabric, cabling, layout, path.parent_path());
    const auto [times, every] = read_repeats(entry, fault.at, entries.size());
    for (std::size_t count = 0; count < times; ++count, fault.at += every) entries.emplace_back(fault, entry);
  }
  std::ranges::stable_sort(entries, {}, [](const auto& entry) { return entry.first.at; });

  std::vector<Fault> faults;
  bool leader_was_hit = false;
  for (const auto& [fault, entry] : entries) {
    faults.push_back(fault);
    if (fault.target || fault.is_request()) continue;
    const bool undoes = fault.action == FaultAction::kResume || fault.action == FaultAction::kHeal;
    if (undoes && !leader_was_hit) {
      entry["target"].reject(fmt::format(
          "in {}, leader means the replica that an earlier fault on leader hit, and there is none",
          name_of(fault.action)));
    }
    leader_was_hit = true;
  }
  HELIO_TRY(file.finish());
  return faults;
}

}  // namespace heliostat
