#include "emulation/device/state_view.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/result.h"
#include "emulation/device/ocs_config.h"

namespace heliostat {
namespace {

constexpr std::string_view kStateTable = "/OCS_PORT_TABLE";

std::string peer_name(const PortNames& names, const PortRow& row) {
  return row.peer == kNoTor ? "" : names.name({row.peer, !row.port.receives});
}

// A row's name and peer, with the JSON around them, take fewer.
constexpr std::size_t kMostLettersOfRow = 96;

char* write_name(const PortNames& names, SwitchPort port, char* out) {
  return fmt::format_to(out, FMT_COMPILE("{}{}"), names.number(port.tor), port.receives ? 'B' : 'A');
}

char* write_text(std::string_view text, char* out) { return std::ranges::copy(text, out).out; }

char* write_row(const PortNames& names, const PortRow& row, char* out) {
  out = write_text(R"({"oper_status":")", out);
  out = write_text(row.status, out);
  out = write_text(R"(","target_simplex_port_id":")", out);
  if (row.peer != kNoTor) out = write_name(names, {row.peer, !row.port.receives}, out);
  return write_text("\"}", out);
}

std::string row_of(const PortNames& names, const PortRow& row) {
  std::string text(kMostLettersOfRow + row.status.size(), ' ');
  text.resize(write_row(names, row, text.data()) - text.data());
  return text;
}

std::string table_of(const PortNames& names, std::span<const PortRow> rows) {
  std::size_t most = 0;
  for (const PortRow& row : rows) most += kMostLettersOfRow + row.status.size();
  std::string text;
  text.resize_and_overwrite(most, [&](char* begin, std::size_t /*room*/) {
    char* out = begin;
    for (const PortRow& row : rows) {
      out = write_name(names, row.port, write_text(out == begin ? "{\"" : ",\"", out));
      out = write_row(names, row, write_text("\":", out));
    }
    return write_text("}", out) - begin;
  });
  return text;
}

}  // namespace

bool is_under(std::string_view path, std::string_view wanted) {
  for (;;) {
    const auto same = std::ranges::mismatch(path, wanted).in1 - path.begin();
    path.remove_prefix(same);
    wanted.remove_prefix(same);
    if (wanted.empty()) return path.empty() || path.starts_with('/') || path.starts_with('[');
    const bool any_key = wanted.starts_with("*]");
    if (!any_key && !(path.starts_with('[') && wanted.starts_with('/'))) return false;
    path.remove_prefix(std::min(path.size(), path.find(']') + 1));
    wanted.remove_prefix(any_key ? 2 : 0);
  }
}

GnmiResult<StateView> StateView::of(const GnmiScope& scope, const std::vector<std::string>& paths,
                                    bool needs_target, PortNames names) {
  using enum GnmiError::Code;
  StateView view;
  view.names_ = names;
  view.database_ = scope.origin.empty() && scope.target == OcsModel().state_target;
  if (!view.database_) HELIO_TRY(check_model_scope(scope));
  if (!view.database_ && needs_target)
    return std::unexpected(
        GnmiError{kUnimplemented, "the state is only in the target STATE_DB, with no origin"});
  const std::string model_table = without_modules("/sonic-ocs" + std::string(kStateTable));
  const std::string_view table = view.database_ ? kStateTable : model_table;
  for (const std::string& path : paths) {
    const std::string& plain = view.paths_.emplace_back(without_modules(path));
    if (!is_under(plain, table) && (view.database_ || !is_under(table, plain)))
      return std::unexpected(GnmiError{kNotFound, fmt::format("there is no state at {}", path)});
  }
  return view;
}

std::vector<GnmiUpdate> StateView::describe(std::span<const PortRow> rows) const {
  std::vector<GnmiUpdate> updates;
  if (rows.empty()) return updates;
  if (std::ranges::count(paths_, kStateTable) > 0) {
    updates.push_back({std::string(kStateTable), table_of(names_, rows)});
    return updates;
  }
  const OcsModel model;
  for (const PortRow& row : rows) {
    const auto add_leaf = [&](std::string_view pattern, std::string_view text) {
      const std::string path = for_port(pattern, names_.name(row.port));
      const auto wants = [plain = without_modules(path), this](const std::string& wanted) {
        return database_ ? plain == wanted : is_under(plain, wanted);
      };
      if (std::ranges::any_of(paths_, wants)) updates.push_back({path, fmt::format("\"{}\"", text)});
    };
    if (row.new_peer)
      add_leaf(database_ ? model.peer_path.c_str() : OcsModel::kYangPeerPath, peer_name(names_, row));
    if (row.new_status)
      add_leaf(database_ ? model.status_path.c_str() : OcsModel::kYangStatusPath, row.status);
    const std::string whole = fmt::format("{}/{}", kStateTable, names_.name(row.port));
    if (std::ranges::count(paths_, whole) > 0) updates.push_back({whole, row_of(names_, row)});
  }
  return updates;
}

}  // namespace heliostat
