#include "emulation/device/wording.h"

#include <fmt/format.h>

#include "formats/text/json_text.h"

namespace heliostat {
namespace {

// In each list of the model, the first member of an entry is its key.
// NOLINTNEXTLINE(misc-no-recursion): no deeper than the device's own JSON.
void add_leaves(const std::string& path, const Json& value, GnmiNotification& leaves) {
  if (value.is_array()) {
    for (const Json& entry : value)
      add_leaves(fmt::format("{}[{}={}]", path, entry.begin().key(), entry.front().get<std::string>()), entry,
                 leaves);
  } else if (value.is_object()) {
    for (const auto& [name, member] : value.items()) {
      const bool wrapping = name.contains(':');
      add_leaves(wrapping ? path : fmt::format("{}/{}", path, name), member, leaves);
    }
  } else if (value.get<std::string>().empty()) {
    leaves.deletes.push_back(path);
  } else {
    leaves.updates.push_back({path, value.dump()});
  }
}

GnmiNotification leaves_and_deletes(const GnmiNotification& trees) {
  GnmiNotification leaves{.time = trees.time};
  for (const GnmiUpdate& tree : trees.updates) add_leaves(tree.path, Json::parse(tree.value), leaves);
  return leaves;
}

}  // namespace

GnmiNotification split_into_leaves(const GnmiNotification& trees) {
  GnmiNotification leaves = leaves_and_deletes(trees);
  leaves.deletes.clear();
  return leaves;
}

std::vector<GnmiNotification> reword_rows(GnmiNotification rows, const Habits& habits) {
  std::vector<GnmiNotification> said;
  if (habits.atomic) {
    for (GnmiUpdate& leaf : split_into_leaves(rows).updates) {
      const std::string row = leaf.path.substr(0, leaf.path.rfind('/'));
      if (said.empty() || said.back().atomic != row) said.push_back({.time = rows.time, .atomic = row});
      said.back().updates.push_back(std::move(leaf));
    }
  } else if (habits.samples) {
    said.push_back(split_into_leaves(rows));
  } else {
    said.push_back(habits.leaf_by_leaf || habits.proto ? leaves_and_deletes(rows) : std::move(rows));
  }
  return said;
}

}  // namespace heliostat
