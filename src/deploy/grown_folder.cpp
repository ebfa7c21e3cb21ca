#include "deploy/grown_folder.h"

#include <unistd.h>

#include "deploy/growth_places.h"
#include "fabric/fabric_file.h"
#include "fabric/growth.h"
#include "runtime/cluster/credentials.h"
#include "runtime/cluster/equipment_files.h"
#include "runtime/system/files.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;

fs::path earlier_file(const fs::path& path) { return path.string() + ".before"; }

// Fails now, and not after the commit, if the file is read-only.
Result<> prepare_to_replace(const fs::path& path) {
  if (std::error_code ignored; !fs::exists(path, ignored)) return {};
  HELIO_TRY(edit_whole_file(path, [](const std::string& same) { return same; }));
  return keep_earlier_file(path);
}

}  // namespace

Result<> keep_earlier_file(const fs::path& path) {
  return save_whole_file(earlier_file(path), HELIO_TRY(read_whole_file(path)), kPublicFile);
}

Result<> write_growth(const Cluster& present, const Cluster& grown, FileTexts equipment) {
  FileTexts files = std::move(equipment);
  files[Cluster::kFabricFileName] = to_toml(grown.site->fabric);
  files[Cluster::kFileName] = roster_text(grown);
  const fs::path committed = present.folder / Cluster::kGrowthFolderName;
  const fs::path draft = committed.string() + std::string(kUnfinishedSuffix);
  std::error_code ignored;
  fs::remove_all(draft, ignored);
  // A copy that an earlier growth has left must not be put back if this one is called off.
  for (const std::string_view name : {kDevicesFileName, kTorsFileName})
    fs::remove(earlier_file(present.folder / name), ignored);
  for (const std::string_view name : files | std::views::keys)
    HELIO_TRY(prepare_to_replace(present.folder / name));

  std::vector<Member> added = grown.members;
  std::erase_if(added, [&](const Member& member) { return present.find(member.id) != nullptr; });
  if (!added.empty()) HELIO_TRY(issue_further_credentials(present.credentials(), added));

  HELIO_TRY(make_private_folder(draft));
  for (const auto& [name, text] : files) HELIO_TRY(replace_whole_file(draft / name, text, kPublicFile));
  HELIO_TRY(sync_path(draft));
  if (rename(draft.c_str(), committed.c_str()) != 0) return system_failure("rename", draft.string());
  HELIO_TRY(sync_path(present.folder));
  return finish_writing_growth(present.folder);
}

Result<> finish_writing_growth(const fs::path& folder) {
  const fs::path committed = folder / Cluster::kGrowthFolderName;
  for (const std::string_view name :
       {kDevicesFileName, kTorsFileName, Cluster::kFabricFileName, Cluster::kFileName}) {
    const fs::path file = committed / name;
    if (std::error_code ignored; !fs::exists(file, ignored)) continue;
    const std::string text = HELIO_TRY(read_whole_file(file));
    HELIO_TRY(save_whole_file(folder / name, text, kPublicFile));
    if (unlink(file.c_str()) != 0) return system_failure("remove", file.string());
    HELIO_TRY(sync_path(committed));
  }
  return {};
}

std::optional<Cluster> before_growth(const Cluster& cluster) {
  if (std::error_code ignored; !fs::exists(cluster.folder / Cluster::kGrowthFolderName, ignored))
    return std::nullopt;
  const fs::path roster_file = earlier_file(cluster.folder / Cluster::kFileName);
  Result<Fabric> fabric = load_fabric(earlier_file(cluster.folder / Cluster::kFabricFileName));
  Result<Roster> roster = parse_roster(read_whole_file(roster_file).value_or(""), roster_file.string());
  if (!fabric || !roster || !check_growth(*fabric, cluster.site->fabric).value_or(false)) return std::nullopt;
  return with_files(cluster, *std::move(fabric), *std::move(roster));
}

void unmark_growth(const fs::path& folder) { rmdir((folder / Cluster::kGrowthFolderName).c_str()); }

}  // namespace heliostat
