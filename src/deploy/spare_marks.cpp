#include "deploy/spare_marks.h"

#include "runtime/system/files.h"

namespace heliostat {
namespace {

// TOML has many ways to write an entry. These are the edits that could be the right one.
std::vector<std::string> possible_edits(const std::string& text, ReplicaId replica, bool spare) {
  std::vector<std::string> edits;
  const auto offer = [&](std::size_t at, std::size_t length, std::string_view with) {
    edits.push_back(std::string(text).replace(at, length, with));
  };
  const std::string word = fmt::to_string(!spare);
  for (std::size_t at = text.find(word); at != std::string::npos; at = text.find(word, at + 1))
    offer(at, word.size(), fmt::to_string(spare));
  if (!spare) return edits;

  const std::string name = node_of(replica).name();
  for (std::size_t at = text.find(name); at != std::string::npos; at = text.find(name, at + 1)) {
    if (const std::size_t brace = text.find('}', at); brace != std::string::npos)
      offer(text.find_last_not_of(" \t", brace - 1) + 1, 0, ", spare = true");
    offer(text.rfind('\n', at) + 1, 0, text.contains('\r') ? "spare = true\r\n" : "spare = true\n");
  }
  return edits;
}

// The parser says which edit is the one.
Result<std::string> with_mark(const std::string& text, const std::string& file, ReplicaId replica,
                              bool spare) {
  const ReplicaSet before = HELIO_TRY(parse_roster(text, file)).started_controllers();
  const ReplicaSet wanted = spare ? before - ReplicaSet::of(replica) : before | ReplicaSet::of(replica);
  if (wanted == before) return text;
  for (const std::string& edited : possible_edits(text, replica, spare)) {
    const Result<Roster> roster = parse_roster(edited, file);
    if (roster && roster->started_controllers() == wanted) return edited;
  }
  return failed("{}: found no place to set `spare = {}` for controller {}", file, spare, replica);
}

}  // namespace

Result<bool> set_spare(const std::filesystem::path& folder, ReplicaId replica, bool spare) {
  const std::filesystem::path path = folder / Cluster::kFileName;
  bool changed = false;
  const auto edit = [&](const std::string& text) {
    Result<std::string> edited = with_mark(text, path.string(), replica, spare);
    changed = edited && *edited != text;
    return edited;
  };
  HELIO_TRY(edit_whole_file(path, edit));
  return changed;
}

void note_spare(const Cluster& cluster, ReplicaId replica, bool spare) {
  const Result<bool> changed = set_spare(cluster.folder, replica, spare);
  if (!changed) {
    fmt::print(stderr, "note: set `spare = {}` for controller {} by hand: {}\n", spare, replica,
               changed.error().message);
  } else if (*changed) {
    fmt::print(stderr, "note: controller {} is {} spare in {}\n", replica, spare ? "now" : "no longer",
               (cluster.folder / Cluster::kFileName).string());
  }
}

}  // namespace heliostat
