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
  IpAddress exporter = 0;
  std::uint64_t line = 0;

  [[nodiscard]] auto outer_first() const { return std::pair(range.first, ~range.last); }
};

Result<PrefixMap> PrefixMap::load(const std::filesystem::path& path) {
  enum Column : std::uint8_t { kPrefix, kTor, kExporter };
  const std::vector<CsvColumn> columns = {{{"prefix"}}, {{"tor"}}, {{"exporter", "exporters"}, false}};
  CsvReader csv = HELIO_TRY(CsvReader::open(path, columns));
  PrefixMap map;
  std::vector<Entry> entries;
  while (HELIO_TRY(csv.next())) {
    if (entries.size() == kMaxPrefixes)
      return csv.lines().error("a map holds at most {} prefixes", kMaxPrefixes);
    Entry entry{.line = csv.lines().line_number()};
    entry.range = HELIO_TRY(csv.parse(kPrefix, parse_prefix));
    entry.place.tor = HELIO_TRY(csv.parse(kTor, parse_tor, kMaxTors));
    if (!csv.text(kExporter).empty()) entry.exporter = HELIO_TRY(csv.parse(kExporter, parse_address));
    map.tors_ = std::max<std::size_t>(map.tors_, entry.place.tor.value + 1);
    entries.push_back(entry);
  }
  if (entries.empty()) return csv.lines().error("the map has no prefixes");

  std::ranges::stable_sort(entries, {}, &Entry::outer_first);
  const auto clash = std::ranges::adjacent_find(entries, [](const Entry& a, const Entry& b) {
    return a.outer_first() == b.outer_first() &&
           (a.place.tor != b.place.tor || (a.exporter == 0) != (b.exporter == 0));
  });
  if (clash != entries.end()) {
    return bad_input("{}:{}: line {} gives the same prefix {}", path.string(), clash[1].line, clash[0].line,
                     clash[0].place.tor != clash[1].place.tor
                         ? "another ToR"
                         : "too, and only one of the two names an exporter");
  }
  map.join_exporters(entries);
  // An IPv6 prefix such as ::/0 covers no IPv4 address.
  const Entry no_ipv4{.range = kAllIpv4};
  entries.insert(std::ranges::lower_bound(entries, no_ipv4.outer_first(), {}, &Entry::outer_first), no_ipv4);
  map.flatten(entries);
  return map;
}

// Gives each entry the exporters of all those with its prefix, which lie together.
void PrefixMap::join_exporters(std::vector<Entry>& entries) {
  // Places point into the list, so it must not move.
  exporters_.reserve(entries.size() - std::ranges::count(entries, IpAddress{0}, &Entry::exporter));
  for (std::span<Entry> rest = entries; !rest.empty();) {
    const std::span<Entry> same =
        std::ranges::equal_range(rest, rest.front().outer_first(), {}, &Entry::outer_first);
    rest = rest.subspan(same.size());
    if (same.front().exporter == 0) continue;
    for (const Entry& entry : same) exporters_.push_back(entry.exporter);
    const std::span<IpAddress> named = std::span(exporters_).last(same.size());
    std::ranges::sort(named);
    for (Entry& entry : same) entry.place.exporters = named;
  }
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
