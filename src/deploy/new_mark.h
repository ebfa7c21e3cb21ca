// The mark of a new cluster, which lets its empty replicas found a log once.
//
// Folders get copied, so no copy may renew that right. Whoever allows a founding records it in a file that no
// share brings along, and so none overwrites. A replica that cannot needs the leave of a command, which only
// the mark that `cluster init` wrote can give, and no copy of it, unless an operator says that the cluster is
// new.
#pragma once

#include <functional>
#include <stop_token>

#include "runtime/cluster/cluster.h"

namespace heliostat {

// Holds those records. It is empty in a new share, and a service may write there but not in the share itself.
inline constexpr std::string_view kFoundingFolderName = "founding";

// A line of text that no copy of the file shares with it.
Result<std::string> identity_of_file(const std::filesystem::path& path);

// For a cluster that has just been created: lets its mark be told from copies.
Result<> note_original_mark(const Cluster& cluster);
bool is_marked_new(const Cluster& cluster);
// For a cluster whose log has been founded: spends the mark of its folder, and of the shares in it.
void unmark_new(const Cluster& cluster);
bool can_unmark_new(const Cluster& cluster);
// Whether a replica needs that leave. It also does once the mark is an hour old, or the machine has started
// since it was made. The mark may then be in a copy that was saved before the first start, and no memo would
// show that.
bool needs_leave_to_found(const Cluster& cluster);
// For a replica that knows of a log of the cluster `id`. Until it is stopped, writes the record in `folder`
// whenever it is missing: a share may have lost its mark without one, and a copy may delete it.
void keep_founding_recorded(const std::filesystem::path& folder, ClusterId id, const std::stop_token& stop);

// A step to repeat while waiting for the cluster. In the folder that `cluster init` wrote, while that is
// marked, it gives replicas with read-only shares leave to found the log, and unmarks it once they have.
std::function<Result<>()> attend_founding(const Cluster& cluster);
// The same on an operator's word, from any folder. Fails if that has no replica's key.
Result<std::function<Result<>()>> attend_founding_by_order(const Cluster& cluster);

}  // namespace heliostat
