// opera-sim's flow lists: "src_host dst_host bytes start_ns" on each line.
#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/word_file.h"

namespace heliostat {
namespace {

Result<HostFlow> parse_flow(const WordFile& file) {
  const auto words = file.words();
  if (words.size() != 4) return file.lines().error("expected four numbers: src_host dst_host bytes start_ns");
  HostFlow flow;
  flow.src = HELIO_TRY(file.host(words[0]));
  flow.dst = HELIO_TRY(file.host(words[1]));
  flow.bytes = Bytes(HELIO_TRY(file.whole(words[2], "bytes", kMaxRowBytes.value)));
  flow.start = HELIO_TRY(file.time(words[3], "start_ns", 1));
  return flow;
}

}  // namespace

Result<> read_htsim(ImportIntake& intake) {
  WordFile file = HELIO_TRY(WordFile::open(intake));
  while (HELIO_TRY(file.next())) {
    const Result<HostFlow> flow = parse_flow(file);
    HELIO_TRY(flow ? file.add(*flow) : intake.malformed(flow.error()));
  }
  return {};
}

}  // namespace heliostat
