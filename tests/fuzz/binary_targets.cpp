// What arrives over the network, and what a replica finds on its disk.
#include "base/check.h"
#include "base/codec.h"
#include "control/consensus/disk_format.h"
#include "control/consensus/recovery.h"
#include "control/controller/notices/notice_keeper.h"
#include "control/controller/state/stored_form.h"
#include "fuzz/arbitrary.h"
#include "fuzz/target.h"
#include "protocol/message.h"
#include "protocol/report_stream.h"

namespace heliostat {
namespace {

const Fabric kFabric{
    .tors = 4, .statics = {.spines = 1}, .rotors = {.spines = 0}, .demand_aware = {.spines = 2}};
constexpr IdLimits kLimits{.tors = 4, .spines = 3, .hosts = 4};

// The seeds are those of some arbitrary values of T that `run` accepts. `Made` is T, or the base that holds
// its value.
template <class T, class Made = T>
FuzzTarget target_of(std::string name, auto to_bytes, bool (*run)(std::string_view)) {
  FuzzTarget target{.name = std::move(name), .run = run};
  Random random(1);
  for (int tries = 0; tries < 50'000 && target.seeds.size() < 200; ++tries) {
    T value{};
    make_arbitrary<Made>(value, random);
    if (std::string bytes = to_bytes(value); run(bytes)) target.seeds.push_back(std::move(bytes));
  }
  return target;
}

std::string message_bytes(const Message& message) {
  std::string bytes;
  encode_message(message, bytes);
  return bytes;
}

bool run_message(std::string_view bytes) {
  const Result<Message> message = decode_message(bytes, kLimits);
  HELIO_CHECK(!message || message_bytes(*message) == bytes);
  return message.has_value();
}

// A report, and the same rows again as changes.
std::string packed_bytes(Reports reports) {
  reports.stamp.sequence = 1;
  reports.rows = packed({{.src = TorId(0), .remainder = gbps(3), .pairs = {{TorId(2), gbps(70), 40}}}});
  ReportPacker packer;
  std::array<std::string, 2> frames;
  for (std::string& frame : frames) {
    packer.pack(reports, frame);
    ++reports.stamp.sequence;
    reports.rows.pairs[0].dst = TorId(3);
  }
  return encode(frames);
}

bool run_packed(std::string_view bytes) {
  static const Site site(kFabric, {kFabric.tors, 2, 1});
  ReportUnpacker unpacker(site, HostId(0));
  const auto frames = decode<std::array<std::string, 2>>(bytes);
  return frames && std::ranges::all_of(*frames, [&](const std::string& frame) {
           const std::optional<Reports> reports = unpacker.unpack(frame).value_or(std::nullopt);
           HELIO_CHECK(!reports || run_message(message_bytes(*reports)));
           return reports.has_value();
         });
}

// Accepts only a disk without damage.
bool recover_from(const DiskImage& disk) {
  const Result<Recovered> state = recover(disk, {.voters = ReplicaSet::first(3)});
  if (!state) return false;
  HELIO_CHECK(state->log.base() == state->snapshot.last && state->log.holds(state->log.last()));
  return state->damage.empty();
}

// The records of a disk, before checksums would stop a mutation from reaching the code behind them.
struct Records {
  struct LogFile {
    std::uint64_t cycle = 0;
    std::vector<LogRecord> records;
  };

  std::vector<LogFile> logs;
  std::vector<SnapshotRecord> snapshots;  // Only the last counts.
};

DiskImage disk_of(const Records& records) {
  DiskImage disk;
  for (const auto& [term, snapshot, cluster] : records.snapshots)
    disk[kSnapshotFile] = write_frame(term, snapshot, cluster);
  for (std::size_t file = 0; file < std::min(kLogFiles.size(), records.logs.size()); ++file) {
    const Records::LogFile& log = records.logs[file];
    for (const LogRecord& record : log.records) disk[kLogFiles[file]] += write_frame(log.cycle, record);
  }
  return disk;
}

bool run_records(std::string_view bytes) {
  const Result<Records> records = decode<Records>(bytes);
  return records && recover_from(disk_of(*records));
}

// The files in order of name, each but the last ended by this.
constexpr std::string_view kEndOfFile = "\nEOF\n";

std::string disk_bytes(const Records& records) {
  return fmt::format("{}", fmt::join(disk_of(records) | std::views::values, kEndOfFile));
}

bool run_disk(std::string_view bytes) {
  DiskImage disk;
  for (const char* name : {kLogFiles[0], kLogFiles[1], kSnapshotFile}) {
    const std::size_t end = bytes.find(kEndOfFile);
    disk[name] = bytes.substr(0, end);
    if (end == std::string_view::npos) break;
    bytes.remove_prefix(end + kEndOfFile.size());
  }
  return recover_from(disk);
}

bool run_entry(std::string_view bytes) {
  const Result<Entry> entry = decode_entry(bytes, kLimits);
  CommittedState state(kFabric);
  return entry && state.apply(Token(1), *entry);
}

std::string snapshot_bytes(const std::array<Entry, 2>& entries) {
  CommittedState state(kFabric);
  for (const Entry& entry : entries) {
    if (!decode_entry(encode_entry(entry), kLimits) || !state.apply(Token(1), entry)) return {};
  }
  return encode_snapshot(state);
}

bool run_snapshot(std::string_view bytes) {
  CommittedState state(kFabric);
  if (!restore_snapshot(bytes, kLimits, state)) return false;
  CommittedState again(kFabric);
  HELIO_CHECK(restore_snapshot(encode_snapshot(state), kLimits, again) && again.wiring() == state.wiring());
  return true;
}

// A session with one replica: messages that decode and commit, each followed by the forecaster's turn.
struct NoticeStep {
  NoticePart part;
  std::uint16_t pause_ms = 0;
};

std::string notice_session_bytes(std::array<NoticeStep, 3> steps) {
  for (NoticeStep& step : steps) step.part.job = step.part.job.empty() ? "a" : "b";
  steps[0].part = {RequestId(1), "a", false, 0, 1, {{Time(20ms), 5ms, mib(400), TorId(0), TorId(1)}}};
  return encode(steps);
}

bool run_notice_session(std::string_view bytes) {
  const auto steps = decode<std::array<NoticeStep, 3>>(bytes, kLimits);
  if (!steps) return false;
  NoticeLedger ledger;
  Forecaster forecaster(kFabric);
  Time now;
  for (const auto& [part, pause_ms] : *steps) {
    const NoticeEffect& effect = ledger.apply({now, 0s, part});
    HELIO_CHECK(effect.text.empty() == (effect.outcome == Outcome::kDone));
    if (effect.withdraws) forecaster.withdraw(now, part.job);
    if (effect.added) forecaster.announce(now, part.job, effect.added->notices());
    now += 1ms * pause_ms;
    forecaster.advance(now, [](TorId) { return RowView(); });
  }
  return true;
}

}  // namespace

std::vector<FuzzTarget> binary_targets() {
  return {target_of<Message, MessageBody>("wire", message_bytes, run_message),
          target_of<Reports>("packed_reports", packed_bytes, run_packed),
          target_of<std::array<NoticeStep, 3>>("notice_messages", notice_session_bytes, run_notice_session),
          target_of<Records>("raft_files", disk_bytes, run_disk),
          target_of<Records>("raft_records", encode<Records>, run_records),
          target_of<Entry>(
              "controller_entry", [](const Entry& entry) { return encode_entry(entry); }, run_entry),
          target_of<std::array<Entry, 2>>("controller_snapshot", snapshot_bytes, run_snapshot)};
}

}  // namespace heliostat
