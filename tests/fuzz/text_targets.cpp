// The files that users write.
#include "experiment/trace/faults_file.h"
#include "experiment/trace/import/import.h"
#include "experiment/trace/stats.h"
#include "fabric/cabling.h"
#include "fabric/cabling_file.h"
#include "fabric/fabric_file.h"
#include "formats/notice_file.h"
#include "formats/schedule_file.h"
#include "fuzz/target.h"
#include "trace/sample_files.h"

namespace heliostat {
namespace {

constexpr std::size_t kTors = 16;
constexpr std::string_view kMap =
    "prefix,tor,exporter\n10.0.1.0/24,1,\n10.0.0.0/8,2,\n2001:db8::/32,3,192.0.2.1\n";

const SampleFolder& folder() {
  static const SampleFolder instance;
  return instance;
}

// A fresh file each time, as ext4 flushes one that is truncated and rewritten.
std::filesystem::path as_file(std::string_view bytes, std::string_view name = "input") {
  remove(folder().path(name));
  return folder().write(name, bytes);
}

// A refusal must blame the input, and name a file.
template <class T>
bool accepted(const Result<T>& result) {
  HELIO_CHECK(result || result.error().kind == Error::Kind::kBadInput);
  HELIO_CHECK(result || result.error().message.contains(folder().path("").string()));
  return result.has_value();
}

bool run_trace(std::string_view bytes) {
  const Result<Trace> trace = Trace::load(as_file(bytes), kTors);
  if (!accepted(trace)) return false;
  TraceTotals totals;
  Duration latest_start{};
  const auto cursor = trace->rows(TorId(0), TorId(kTors));
  while (const std::optional<TraceRow> row = cursor->next()) {
    HELIO_CHECK(totals.add(*row) == true && row->start >= latest_start && row->duration >= 0s);
    latest_start = row->start;
  }
  HELIO_CHECK(totals.bytes == trace->bytes() && totals.tors <= kTors);
  HELIO_CHECK(measure_trace(*trace, kTors, gbps(1)).busiest_sender.bytes <= totals.bytes);
  return true;
}

bool run_notices(std::string_view bytes) {
  const Result<NoticeFile> file = NoticeFile::load(as_file(bytes), kTors, 10ms);
  if (!accepted(file)) return false;
  Duration told{};
  for (NoticeFile::Cursor rows(*file); const std::optional<NoticeRow> row = rows.next();) {
    HELIO_CHECK(row->counted_from(Time()).well_formed() && row->told >= told);
    HELIO_CHECK(std::max(row->src, row->dst).value < kTors && is_job_name(file->jobs().at(row->job)));
    told = row->told;
  }
  return true;
}

bool run_job_notices(std::string_view bytes) {
  const auto read = read_job_notices(LineReader::from_text(folder().path("body"), bytes), kTors, "a", 4);
  if (!accepted(read)) return false;
  HELIO_CHECK(read->rows.size() <= 4);
  for (const NoticeRow& row : read->rows)
    HELIO_CHECK(row.counted_from(Time()).well_formed() && row.start <= kMaxNoticeSpan);
  return true;
}

Wiring final_wiring(const Schedule& schedule, const Fabric& fabric) {
  Wiring wiring(fabric);
  for (const ScheduleStep& step : schedule.steps) {
    HELIO_CHECK(step.well_formed());
    for (const Change& change : step.stage.changes) {
      HELIO_CHECK(change.well_formed());
      wiring.apply(change);
    }
  }
  return wiring;
}

bool run_schedule(std::string_view bytes) {
  const Fabric fabric{.tors = kTors};
  const Result<Schedule> schedule = load_schedule(as_file(bytes), fabric);
  if (!accepted(schedule)) return false;
  HELIO_CHECK(schedule->well_formed());
  ScheduleWriter writer(fabric);
  std::string text = schedule_header(schedule->staged);
  for (const ScheduleStep& step : schedule->steps) text += writer.lines(step);
  const Result<Schedule> again = load_schedule(as_file(text), fabric);
  HELIO_CHECK(again && again->steps.size() == schedule->steps.size());
  HELIO_CHECK(final_wiring(*again, fabric) == final_wiring(*schedule, fabric));
  return true;
}

bool run_faults(std::string_view bytes) {
  const auto faults = load_faults(as_file(bytes), Fabric{.tors = kTors}, Layout::for_one_machine(kTors));
  if (!accepted(faults)) return false;
  HELIO_CHECK(std::ranges::is_sorted(*faults, {}, &Fault::at));
  return true;
}

bool run_fabric(std::string_view bytes) {
  const Result<Fabric> fabric = load_fabric(as_file(bytes), 4);  // Checking a large topology is slow.
  if (!accepted(fabric)) return false;
  const Result<Fabric> again = parse_fabric(to_toml(*fabric), "again");
  HELIO_CHECK(again && to_toml(*again) == to_toml(*fabric));
  return true;
}

Fabric small_devices() { return {.tors = 4, .demand_aware = {.spines = 1, .ports = 3}}; }

std::string sample_cabling(CablingPattern pattern) {
  Fabric fabric = small_devices();
  fabric.demand_aware.cabling.pattern = pattern;
  return std::string(kCablingHeader) + fibre_rows(fibres_of(fabric, fabric.spines().back()));
}

bool run_cabling(std::string_view bytes) {
  Fabric fabric = small_devices();
  const auto fibres = read_fibres(LineReader::from_text(folder().path("input").string(), bytes), fabric);
  if (!accepted(fibres)) return false;
  fabric.demand_aware.cabling.own = std::make_shared<const std::vector<Fibre>>(*fibres);
  const Cabling cabling(fabric);
  std::size_t inner = 0;
  for (const BundleId bundle : cabling.bundles(fabric.spines().back()))
    inner += cabling.fibres(bundle).size();
  HELIO_CHECK(inner + 2 * fabric.tors == fibres->size());
  return true;
}

bool run_jobs(std::string_view bytes) {
  const Result<Trace> trace = Trace::load_with_graph(as_file(bytes), kTors);
  if (!accepted(trace)) return false;
  const Result<Trace> expanded = trace->at_earliest_starts();
  HELIO_CHECK(expanded.has_value());
  TraceTotals totals;
  const auto cursor = expanded->rows(TorId(0), TorId(kTors));
  while (const std::optional<TraceRow> row = cursor->next()) HELIO_CHECK(totals.add(*row) == true);
  HELIO_CHECK(totals.rows == trace->row_count() && totals.bytes == trace->bytes());
  return true;
}

bool run_import(ImportFormat format, std::string_view bytes, std::string_view map) {
  ImportOptions options{.input = as_file(bytes), .format = format};
  if (!map.empty()) options.map = as_file(map, "map");
  if (format == ImportFormat::kAicb) options.training.ranks_per_tor = 1;
  const Result<ImportReport> report = import_trace(options, "/dev/null");
  if (!accepted(report)) return false;
  Bytes accounted = report->kept.bytes;
  for (const RecordCount& skipped : report->skipped.items) accounted += skipped.bytes;
  HELIO_CHECK(accounted == report->read.bytes && report->written.bytes == report->kept.bytes);
  return true;
}

FuzzTarget importer(ImportFormat format, std::vector<std::string> seeds, std::string_view map = {}) {
  return {std::string(name_of(format)), std::move(seeds),
          [=](std::string_view bytes) { return run_import(format, bytes, map); }};
}

std::string flow_records(std::string_view header, std::string (*line)(const SampleFlow&)) {
  return std::string(header) + line({.reply_bytes = 9}) + line({.start = 3ms, .exporter = "192.0.2.2"}) +
         line({.duration = 0s, .dst = "2001:db8::1", .sampling_rate = 0});
}

}  // namespace

std::vector<FuzzTarget> text_targets() {
  const std::string flows = flow_records("", goflow2_line);
  const std::vector<std::string> notices = {
      "notice_us,start_us,src,dst,bytes,duration_us\n9,50,1,*,9000,70\n7,900000,3,4,1500000,99000000000\n1,0,"
      "3,4,7,\n",
      "Title\r\n\"dst\";src;job;bytes;start_us;notice_us\r\n1;2;\"a\";1e3;7.0;2\r\n;;;;;\r\n"};
  return {
      {"trace",
       {"start_us,src,dst,bytes,duration_us\n50,1,*,9000,70\n0,3,4,1500000,100\n10,3,4,77,\n5,2,2,1,1\n",
        "Title\r\n\"dst\";src;note;bytes;start_us\r\n1;2;\"a;\r\nb\";1e3;7.0\r\n;;;;\r\n"},
       run_trace},
      {"jobs",
       {"start_us,src,dst,bytes,job,id,after,delay_us,collective,tors\n0,1,2,9,j,a,,,,\n0,,,80,j,b,a "
        "c,5,all_to_all,0-4/2x2 7\n3,0,0,0,k,c,a,,,\n"},
       run_jobs},
      {"notices", notices, run_notices},
      {"job_notices", notices, run_job_notices},
      {"schedule",
       {R"({"version": 1, "staged": false}
{"at_us": 0, "spine": 48, "connect": [[0, 7], [7, 0]]}
{"at_us": 250, "spine": 48, "connect": [[0, 9]], "disconnect": [[7, 0]]})",
        R"({"version": 1, "staged": true}
{"at_us": 5, "stage": 1, "blackout": true, "spine": 50, "connect": [[1, 2]]}
{"at_us": 5, "stage": 1, "blackout": true, "spine": 51, "connect": []}
{"at_us": 5, "stage": 2})"},
       run_schedule},
      {"faults",
       {"[[fault]]\nat_ms = 9\naction = \"kill\"\ntarget = \"leader\"\n[[fault]]\nat_ms = 1.5\naction = "
        "\"pause\"\ntarget = \"tor:7\"\n",
        "fault = [{at_ms = 1, action = \"restart-old\", target = \"controller:2\"}]\n"},
       run_faults},
      {"fabric",
       {"link_gbps = 100\nbuffer_mib = 128\n[static]\nspines = 2\n[rotor]\nspines = "
        "3\n[demand_aware]\nspines = 4\nreconfiguration_us = 10000\n",
        "[static]\nspines = 1\nmatchings = [[1, 2, 3, 0]]\n", to_toml(Fabric{.tors = 4})},
       run_fabric},
      {"cabling",
       {sample_cabling(CablingPattern::kTwoStage), sample_cabling(CablingPattern::kSpread)},
       run_cabling},
      importer(ImportFormat::kCoflow, {"9 2\n1 5 3 0 1 2 1 2:1.0\n2 2 1 4 2 5:0.5 6:2.0\n"}),
      importer(ImportFormat::kHtsim, {"62 66 560 182729\n6 11 9 0\n5 6 400 1999"}),
      importer(ImportFormat::kConnections,
               {"Nodes 4\nConnections 2\n0->1 id 1 start 7000000 size 20\n1->2 msg start 0 size 30 addon\n"}),
      {"triggers",
       {"0->1 start 0 size 20 send_done_trigger 1\n1->2 trigger 1 size 30 recv_done_trigger 2\n2->0 trigger "
        "2 size 5\ntrigger id 1 multishot\ntrigger id 2 barrier count 1\n"},
       [](std::string_view text) { return run_import(ImportFormat::kConnections, text, {}); }},
      importer(ImportFormat::kAicb,
               {"MICRO ep: 2 pp: 2 ga: 2 all_gpus: 8 pp_comm: 9\n2\na -1 5 ALLTOALL_EP 64 1 NONE 0 1 "
                "ALLREDUCE 80 1\na -1 5 ALLTOALL_EP 64 1 NONE 0 1 NONE 0 1\n",
                "[rank0 ~ "
                "rank3]\ncomm_type,comm_group,comm_group_size,msg_size\nall_reduce,tp_group,2,8\nepoch_end,"
                "None,None,0\nbroadcast,dp_group,2,9\n"}),
      importer(ImportFormat::kNfdump,
               {flow_records(kOldNfdumpHeader, old_nfdump_line) + "Summary\nflows,bytes\n1,2,3,4,5,6\n",
                flow_records(kNewNfdumpHeader, new_nfdump_line)},
               kMap),
      importer(ImportFormat::kGoflow2, {flows}, kMap),
      {"prefix_map",
       {std::string(kMap)},
       [=](std::string_view map) { return !map.empty() && run_import(ImportFormat::kGoflow2, flows, map); }},
  };
}

}  // namespace heliostat
