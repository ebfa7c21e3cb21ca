#include "live/cluster/spare_marks.h"

#include "live/system/files.h"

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
  const ReplicaSet before = HELIO_TRY(parse_roster(text, file)).in_service();
  const ReplicaSet wanted = spare ? before - ReplicaSet::of(replica) : before | ReplicaSet::of(replica);
  if (wanted == before) return text;
  for (const std::string& edited : possible_edits(text, replica, spare)) {
    const Result<Roster> roster = parse_roster(edited, file);
    if (roster && roster->in_service() == wanted) return edited;
  }
  return failed("{}: found no place to set `spare = {}` for controller {}", file, spare, replica);
}

Result<ReplicaSet> set_marks(const std::filesystem::path& folder, bool spare,
                             const std::function<Result<ReplicaSet>()>& choose) {
  const std::filesystem::path path = folder / Cluster::kFileName;
  ReplicaSet changed;
  const auto edit = [&](std::string text) -> Result<std::string> {
    const ReplicaSet chosen = HELIO_TRY(choose());
    for (const ReplicaId replica : chosen.ids()) {
      std::string edited = HELIO_TRY(with_mark(text, path.string(), replica, spare));
      if (edited != text) changed.add(replica);
      text = std::move(edited);
    }
    return text;
  };
  HELIO_TRY(edit_whole_file(path, edit));
  return changed;
}

}  // namespace

Result<ReplicaSet> put_in_service(const std::filesystem::path& folder, ReplicaId replica) {
  return set_marks(folder, false, [&] { return ReplicaSet::of(replica); });
}

Result<ReplicaSet> mark_spare(const std::filesystem::path& folder,
                              const std::function<Result<ReplicaSet>()>& choose) {
  return set_marks(folder, true, choose);
}

}  // namespace heliostat
