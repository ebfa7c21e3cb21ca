#include "emulation/device/state_view.h"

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

void append_row(const PortNames& names, const PortRow& row, std::string& text) {
  text.append(R"({"oper_status":")").append(row.status);
  text.append(R"(","target_simplex_port_id":")").append(peer_name(names, row)).append("\"}");
}

std::string table_of(const PortNames& names, std::span<const PortRow> rows) {
  std::string text;
  for (const PortRow& row : rows) {
    text.append(text.empty() ? "{\"" : ",\"").append(names.name(row.port)).append("\":");
    append_row(names, row, text);
  }
  return text + '}';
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
  if (std::ranges::count(paths_, kStateTable) > 0)
    return {{std::string(kStateTable), table_of(names_, rows)}};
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
    if (std::ranges::count(paths_, whole) > 0) append_row(names_, row, updates.emplace_back(whole).value);
  }
  return updates;
}

}  // namespace heliostat
