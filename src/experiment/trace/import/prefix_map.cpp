#include "experiment/trace/import/prefix_map.h"

#include <algorithm>

#include "base/id_limits.h"
#include "formats/text/csv_reader.h"
#include "formats/trace_file.h"

namespace heliostat {
namespace {

constexpr std::size_t kMaxPrefixes = std::size_t{1} << 22;

}  // namespace

struct PrefixMap::Entry {
  IpRange range;
  Place place;
  std::uint64_t line = 0;
};

Result<PrefixMap> PrefixMap::load(const std::filesystem::path& path) {
  enum Column : std::uint8_t { kPrefix, kTor, kExporter };
  const std::vector<CsvColumn> columns = {{{"prefix"}}, {{"tor"}}, {{"exporter"}, false}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  PrefixMap map;
  std::vector<Entry> entries;
  while (HELIO_TRY(csv.next())) {
    if (entries.size() == kMaxPrefixes)
      return csv.lines().error("a map holds at most {} prefixes", kMaxPrefixes);
    Entry entry{.line = csv.lines().line_number()};
    entry.range = HELIO_TRY(csv.parse(kPrefix, parse_prefix));
    entry.place.tor = HELIO_TRY(csv.parse(kTor, parse_tor, kMaxTors));
    if (!csv.text(kExporter).empty()) entry.place.exporter = HELIO_TRY(csv.parse(kExporter, parse_address));
    map.tors_ = std::max<std::size_t>(map.tors_, entry.place.tor.value + 1);
    entries.push_back(entry);
  }
  if (entries.empty()) return csv.lines().error("the map has no prefixes");

  const auto outer_first = [](const Entry& entry) { return std::pair(entry.range.first, ~entry.range.last); };
  std::ranges::stable_sort(entries, {}, outer_first);
  const auto clash = std::ranges::adjacent_find(entries, [&](const Entry& a, const Entry& b) {
    return outer_first(a) == outer_first(b) && a.place != b.place;
  });
  if (clash != entries.end()) {
    return bad_input("{}:{}: line {} gives the same prefix another ToR or exporter", path.string(),
                     clash[1].line, clash[0].line);
  }
  // An IPv6 prefix such as ::/0 covers no IPv4 address.
  const Entry no_ipv4{.range = kAllIpv4};
  entries.insert(std::ranges::lower_bound(entries, outer_first(no_ipv4), {}, outer_first), no_ipv4);
  map.flatten(entries);
  return map;
}

// Prefixes nest or lie apart, and come here with the outer ones first, so a stack holds those still open.
void PrefixMap::flatten(const std::vector<Entry>& entries) {
  std::vector<const Entry*> open;
  const auto close_below = [&](IpAddress limit) {
    while (!open.empty() && open.back()->range.last < limit) {
      const IpAddress after = open.back()->range.last + 1;
      open.pop_back();
      begin_stretch(after, open.empty() ? Place{} : open.back()->place);
    }
  };
  for (const Entry& entry : entries) {
    close_below(entry.range.first);
    begin_stretch(entry.range.first, entry.place);
    open.push_back(&entry);
  }
  close_below(~IpAddress{0});
}

void PrefixMap::begin_stretch(IpAddress first, const Place& place) {
  if (firsts_.back() == first) {
    places_.back() = place;
    return;
  }
  firsts_.push_back(first);
  places_.push_back(place);
}

const PrefixMap::Place& PrefixMap::find(IpAddress address) const {
  return places_[std::ranges::upper_bound(firsts_, address) - firsts_.begin() - 1];
}

}  // namespace heliostat
