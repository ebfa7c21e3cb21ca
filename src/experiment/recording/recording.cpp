#include "experiment/recording/recording.h"

#include <fmt/ranges.h>
#include <sys/stat.h>

#include "fabric/cabling.h"
#include "fabric/fabric_file.h"
#include "fabric/toml_file.h"
#include "formats/notice_file.h"
#include "formats/schedule_file.h"
#include "formats/text/output_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kStateVersion = 1;
constexpr std::string_view kRecordedTrace = "trace.csv";
constexpr std::string_view kRecordedSettings = "settings.toml";
constexpr std::string_view kRecordedWiring = "wiring.jsonl";
constexpr std::string_view kRecordedState = "state.toml";

Result<> save_text(const fs::path& path, std::string_view text) {
  const std::unique_ptr<OutputFile> file = HELIO_TRY(OutputFile::create(path));
  HELIO_TRY(file->write(text));
  return file->commit();
}

template <class SomeId>
std::optional<SomeId> read_id(const TomlValue& value, std::size_t first, std::size_t end) {
  if (!value.present()) return std::nullopt;
  auto number = static_cast<std::int64_t>(first);
  value.read(number, number, static_cast<std::int64_t>(end) - 1);
  return SomeId(number);
}

void read_drain(const TomlValue& entry, const Fabric& fabric, const Cabling& cabling, FabricState& state) {
  bool waiting = false;
  entry["waiting"].read(waiting);
  DrainSet& drains = waiting ? state.waiting_drains : state.drains;
  Result<Drain> part = Drain{read_id<SpineId>(entry["spine"], 0, fabric.spine_count()),
                             read_id<TorId>(entry["tor"], 0, fabric.tors)};
  if (const TomlValue device = entry["device"]; device.present() == part->well_formed()) {
    part = bad_input("a drain takes `spine`, `tor` or both, or else `device`");
  } else if (device.present()) {
    std::int64_t number = 0;
    device.read(number, 0, std::numeric_limits<std::int32_t>::max());
    part = Drain::of_device(cabling, number);
  }
  if (!part) return entry.reject(part.error().message);
  if (state.drain_count() == kMostDrains) return entry.reject(fmt::format("there are over {}", kMostDrains));
  drains.set(*part, true);
}

void read_failures(const TomlValue& root, const Fabric& fabric, const Cabling& cabling, FabricState& state) {
  for (const TomlValue& entry : root["dead_tors"].items()) {
    const TorId tor = read_id<TorId>(entry, 0, fabric.tors).value_or(kNoTor);
    if (!state.drains.has({.tor = tor})) return entry.reject("a dead ToR needs a drain that is not waiting");
    state.dead_tors.push_back(tor);
  }
  std::ranges::sort(state.dead_tors);
  for (const TomlValue& entry : root["failed_fibres"].items()) {
    constexpr std::size_t kDevices = std::numeric_limits<decltype(DeviceId::value)>::max();
    const auto from = read_id<DeviceId>(entry["from_device"].required(), 0, kDevices);
    const auto to = read_id<DeviceId>(entry["to_device"].required(), 0, kDevices);
    std::int64_t count = 1;
    entry["count"].required().read(count, 1, kMaxDevicePorts);
    if (!from || !to) continue;
    if (from == to || !cabling.spine_of(*from) || cabling.spine_of(*from) != cabling.spine_of(*to))
      return entry.reject("fibres join two devices of one spine");
    state.lost_fibres.push_back({*from, *to, static_cast<std::size_t>(count)});
  }
}

std::vector<Circuit> read_circuits(const TomlValue& list, const Fabric& fabric, std::string_view kind) {
  Wiring held(fabric);
  for (const TomlValue& entry : list.items()) {
    const auto spine = read_id<SpineId>(entry["spine"].required(),
                                        fabric.first_spine(SpineKind::kDemandAware), fabric.spine_count());
    const auto src = read_id<TorId>(entry["src"].required(), 0, fabric.tors);
    const auto dst = read_id<TorId>(entry["dst"].required(), 0, fabric.tors);
    if (!spine || !src || !dst || spine->value >= fabric.spine_count()) continue;
    if (src == dst || held[*spine].dst_of(*src) != kNoTor || held[*spine].src_of(*dst) != kNoTor) {
      entry.reject(fmt::format("a {0} needs two ToRs, whose ports no other {0} holds", kind));
    } else {
      held.apply({*spine, *src, *dst});
    }
  }
  return held.circuits();
}

Reserve read_job(const TomlValue& entry, const Fabric& fabric) {
  Reserve job{"job"};
  entry["job"].required().read(job.job);
  if (const Result<> named = check_job_name(job.job); !named) entry["job"].reject(named.error().message);
  std::size_t priority = 0;
  entry["priority"].read(priority, 0, kHighestPriority);
  job.priority = static_cast<std::uint32_t>(priority);
  entry["ttl_ms"].required().read(job.ttl, kShortestReservation, kLongestReservation);
  for (const TomlValue& pair : entry["pairs"].required().items()) {
    const auto src = read_id<TorId>(pair["src"].required(), 0, fabric.tors);
    const auto dst = read_id<TorId>(pair["dst"].required(), 0, fabric.tors);
    std::int64_t mbps = 1;
    pair["mbps"].required().read(mbps, 1, kMaxDemand.value);
    if (src && src == dst) pair.reject("a pair needs two ToRs");
    if (src && dst) job.pairs.push_back({*src, *dst, Rate(mbps)});
  }
  std::ranges::sort(job.pairs);
  const auto ends = [](const ReservedPair& pair) { return std::pair(pair.src, pair.dst); };
  if (job.pairs.empty() || job.pairs.size() > kMostReservedPairs ||
      std::ranges::adjacent_find(job.pairs, {}, ends) != job.pairs.end())
    entry.reject(fmt::format("a reservation needs 1 to {} different pairs", kMostReservedPairs));
  return job;
}

Result<FabricState> load_state(const fs::path& path, const Fabric& fabric) {
  const TomlFile file = HELIO_TRY(TomlFile::load(path));
  std::int64_t version = 0;
  file.root()["version"].required().read(version, kStateVersion, kStateVersion);
  FabricState state;
  file.root()["planning_paused"].read(state.paused);
  state.pins = read_circuits(file.root()["pin"], fabric, "pin");
  for (const TomlValue& entry : file.root()["reservation"].items()) {
    if (state.jobs.size() == kMostReservations) {
      entry.reject(fmt::format("there are over {}", kMostReservations));
      break;
    }
    state.jobs.push_back(
        {read_job(entry, fabric), read_circuits(entry["circuits"], fabric, "reserved circuit")});
  }
  const Cabling cabling(fabric);
  for (const TomlValue& entry : file.root()["drain"].items()) read_drain(entry, fabric, cabling, state);
  read_failures(file.root(), fabric, cabling, state);
  HELIO_TRY(file.finish());
  return state;
}

std::string job_text(const StandingJob& job) {
  const Reserve& request = job.request;
  std::string text = fmt::format("\n[[reservation]]\njob = \"{}\"\npriority = {}\nttl_ms = {}\npairs = [\n",
                                 request.job, request.priority, request.ttl / 1ms);
  for (const auto& [src, dst, rate] : request.pairs)
    text += fmt::format("  {{src = {}, dst = {}, mbps = {}}},\n", src, dst, rate.value);
  text += "]\ncircuits = [\n";
  for (const auto [spine, src, dst] : job.circuits)
    text += fmt::format("  {{spine = {}, src = {}, dst = {}}},\n", spine, src, dst);
  return text + "]\n";
}

std::string state_text(const FabricState& state, const std::vector<std::string>& notes) {
  std::string text;
  for (const std::string& note : notes) text += fmt::format("# {}\n", note);
  text += fmt::format("version = {}\nplanning_paused = {}\n", kStateVersion, state.paused);
  if (!state.dead_tors.empty()) text += fmt::format("dead_tors = [{}]\n", fmt::join(state.dead_tors, ", "));
  for (const auto [from, to, count] : state.lost_fibres)
    text +=
        fmt::format("\n[[failed_fibres]]\nfrom_device = {}\nto_device = {}\ncount = {}\n", from, to, count);
  for (const auto [spine, src, dst] : state.pins)
    text += fmt::format("\n[[pin]]\nspine = {}\nsrc = {}\ndst = {}\n", spine, src, dst);
  for (const StandingJob& job : state.jobs) text += job_text(job);
  DrainSet drains = state.drains;
  drains.add(state.waiting_drains);
  for (const auto& [spine, tor, device] : drains.parts) {
    text += "\n[[drain]]\n";
    if (device) text += fmt::format("device = {}\n", *device);
    if (spine && !device) text += fmt::format("spine = {}\n", *spine);
    if (tor) text += fmt::format("tor = {}\n", *tor);
    if (state.waiting_drains.has({spine, tor, device})) text += "waiting = true\n";
  }
  return text;
}

}  // namespace

Result<Recording> Recording::load(const fs::path& folder) {
  if (std::error_code ignored; !fs::exists(folder / kRecordedState, ignored)) {
    return bad_input("{}: is not a folder that `heliostat record` wrote, as it has no {}", folder.string(),
                     kRecordedState);
  }
  Recording recording{folder, HELIO_TRY(load_fabric(folder / kRecordedSettings))};
  recording.state = HELIO_TRY(load_state(folder / kRecordedState, recording.fabric));
  const Schedule schedule = HELIO_TRY(load_schedule(folder / kRecordedWiring, recording.fabric));
  Wiring wiring(recording.fabric);
  for (const ScheduleStep& step : schedule.steps) {
    for (const Change& change : step.stage.changes) wiring.apply(change);
  }
  recording.state.circuits = wiring.circuits();
  find_waiting_pins(recording.fabric, recording.state);
  return recording;
}

Result<> Recording::make_room(const fs::path& folder) {
  if (folder.empty()) return bad_input("the name of the recording's folder is empty");
  for (const std::string_view name : {kRecordedTrace, kRecordedSettings, kRecordedWiring, kRecordedState}) {
    if (std::error_code ignored; fs::exists(fs::symlink_status(folder / name, ignored)))
      return bad_input("{}: the recording would replace this file; choose another --out",
                       (folder / name).string());
  }
  if (const Result<> made = make_folder(folder, ACCESSPERMS); !made)
    return bad_input("{}: cannot record there: {}", folder.string(), made.error().message);
  return {};
}

Result<> Recording::save(const std::vector<std::string>& notes) const {
  ScheduleStep step;
  for (const auto [spine, src, dst] : state.circuits) step.stage.changes.push_back({spine, src, dst});
  HELIO_TRY(save_text(settings_file(), to_toml(fabric)));
  HELIO_TRY(
      save_text(folder / kRecordedWiring,
                schedule_header(false) + (state.circuits.empty() ? "" : ScheduleWriter(fabric).lines(step))));
  return save_text(folder / kRecordedState, state_text(state, notes));
}

fs::path Recording::trace_file() const { return folder / kRecordedTrace; }
fs::path Recording::settings_file() const { return folder / kRecordedSettings; }

}  // namespace heliostat
