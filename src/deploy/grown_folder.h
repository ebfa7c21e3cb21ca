// Changes a cluster's folder for a growth, so that it can be interrupted at any point.
//
// The files that describe a cluster only load together. So the new ones are first written into a folder of
// their own, and one rename of that commits them. They are then put in place one by one, which whoever comes
// next can finish. Until then the cluster's folder does not load. The emptied folder stays, as a mark that
// processes may still run with the old files. Those are kept as NAME.before.
//
// The caller holds the lock of the cluster's folder.
#pragma once

#include <map>

#include "runtime/cluster/cluster.h"

namespace heliostat {

using FileTexts = std::map<std::string_view, std::string>;  // By name in the cluster's folder.

// Makes keys for the processes that only `grown` has, and replaces the fabric file, the cluster file and any
// `equipment` files.
Result<> write_growth(const Cluster& present, const Cluster& grown, FileTexts equipment);
// Puts in place any files that an interrupted write_growth() has committed.
Result<> finish_writing_growth(const std::filesystem::path& folder);

// The cluster as it was before a growth that is still marked. Empty if the old files have been put back.
std::optional<Cluster> before_growth(const Cluster& cluster);
// Call this once no process runs with the old files.
void unmark_growth(const std::filesystem::path& folder);

// Keeps a copy of the file as NAME.before, as it may hold an operator's comments.
Result<> keep_earlier_file(const std::filesystem::path& path);

}  // namespace heliostat
