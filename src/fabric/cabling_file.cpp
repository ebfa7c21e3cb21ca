#include "fabric/cabling_file.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>

#include "fabric/cabling_checks.h"
#include "formats/text/csv_reader.h"

namespace heliostat {
namespace {

enum FibreColumn : std::uint8_t { kSpineColumn, kFromColumn, kFromPortColumn, kToColumn, kToPortColumn };

// An end without its port.
Result<FibreEnd> parse_fibre_end(std::string_view text, std::size_t tors) {
  const std::size_t colon = text.find(':');
  const std::string_view kind = trim(text.substr(0, colon));
  const bool tor = boost::iequals(kind, "tor");
  if (text.empty()) return bad_input("this end is missing; write it as in tor:17 or device:3");
  if (colon == std::string_view::npos || !(tor || boost::iequals(kind, "device")))
    return bad_input("{} is not an end such as tor:17 or device:3", in_quotes(text));
  const auto highest = static_cast<std::int64_t>(tor ? tors : kMaxDevices) - 1;
  const std::int64_t number = HELIO_TRY(parse_whole(trim(text.substr(colon + 1)), highest));
  return tor ? FibreEnd{.tor = TorId(number)} : FibreEnd{.at = {DeviceId(number)}};
}

Result<FibreEnd> parse_end_port(std::string_view text, FibreEnd end, std::size_t ports) {
  if (end.is_tor()) {
    if (!text.empty()) return bad_input("a ToR has one port on each spine, so leave this empty");
    return end;
  }
  if (text.empty()) return bad_input("the port of device {} is missing", end.at.device);
  end.at.port = static_cast<std::uint16_t>(HELIO_TRY(parse_whole(text, kMaxDevicePorts)));
  if (ports > 0 && end.at.port > ports)
    return bad_input("there is no port {}, as demand_aware.ports is {}", end.at.port, ports);
  return end;
}

Result<SpineId> parse_cabled_spine(std::string_view text, const Fabric* fabric) {
  const SpineId spine(HELIO_TRY(parse_whole(text, kMaxSpines)));
  const auto spines = fabric->spines(SpineKind::kDemandAware);
  if (spines.empty()) return bad_input("the fabric has no demand-aware spines");
  if (spine < spines.front() || spine > spines.back())
    return bad_input("{} is not a demand-aware spine; those are {} to {}", spine, spines.front(),
                     spines.back());
  return spine;
}

Result<Fibre> parse_fibre(const CsvReader& row, const Fabric& fabric) {
  const auto end = [&](FibreColumn name, FibreColumn port) -> Result<FibreEnd> {
    const FibreEnd named = HELIO_TRY(row.parse(name, parse_fibre_end, fabric.tors));
    return row.parse(port, parse_end_port, named, fabric.demand_aware.ports);
  };
  return Fibre{HELIO_TRY(row.parse(kSpineColumn, parse_cabled_spine, &fabric)),
               HELIO_TRY(end(kFromColumn, kFromPortColumn)), HELIO_TRY(end(kToColumn, kToPortColumn))};
}

void append_end(std::string& text, FibreEnd end) {
  if (end.is_tor()) {
    fmt::format_to(std::back_inserter(text), ",tor:{},", end.tor);
  } else {
    fmt::format_to(std::back_inserter(text), ",device:{},{}", end.at.device, end.at.port);
  }
}

}  // namespace

Result<std::vector<Fibre>> read_fibres(LineReader lines, const Fabric& fabric) {
  const std::array<CsvColumn, 5> columns{{{{"spine"}}, {{"from"}}, {{"from_port"}}, {{"to"}}, {{"to_port"}}}};
  CsvReader rows = HELIO_TRY(CsvReader::open(std::move(lines), columns));
  CablingChecks checks(fabric, rows.lines().path());
  std::vector<Fibre> fibres;
  while (HELIO_TRY(rows.next())) {
    if (fibres.size() == kMaxFibres)
      return rows.lines().error("more than the limit of {} fibres", kMaxFibres);
    fibres.push_back(HELIO_TRY(parse_fibre(rows, fabric)));
    HELIO_TRY(rows.lines().locate(checks.add(fibres.back(), rows.lines().line_number())));
  }
  HELIO_TRY(checks.finish(rows.lines().line_number()));
  std::ranges::sort(fibres);
  return fibres;
}

std::string fibre_rows(std::span<const Fibre> fibres) {
  std::string text;
  for (const auto& [spine, from, to] : fibres) {
    fmt::format_to(std::back_inserter(text), "{}", spine);
    append_end(text, from);
    append_end(text, to);
    text += '\n';
  }
  return text;
}

}  // namespace heliostat
