#include "drivers/gnmi/set_wording.h"

#include <algorithm>
#include <utility>

#include "drivers/gnmi/gnmi_errors.h"

namespace heliostat {

SetWording::Contents SetWording::Contents::of(const GnmiSet& set) {
  return {!set.updates.empty(), std::ranges::any_of(set.updates, &GnmiUpdate::is_bare_leaf)};
}

void SetWording::begin(const GnmiScope& likeliest) {
  const GnmiScope before = std::exchange(scope_, likeliest);
  if (json_works_) scope_.encoding = before.encoding;
  if (leaves_work_) scope_.typed_leaves = before.typed_leaves;
  changes_ = 0;
}

void SetWording::succeeded(Contents contents) {
  json_works_ = json_works_ || contents.values;
  leaves_work_ = leaves_work_ || contents.bare_leaves;
}

// The specification has a code for a wrong encoding, but none for a leaf of the wrong type.
bool SetWording::failed(Contents contents, const GnmiError& error) {
  constexpr int kOtherWordings = 3;
  const bool other_json = contents.values && !json_works_ && error.code == GnmiError::Code::kUnimplemented;
  const bool other_leaves = contents.bare_leaves && !leaves_work_ && may_be_wording(error) &&
                            error.code != GnmiError::Code::kFailedPrecondition &&
                            (!other_json || changes_ % 2 == 1);
  if (other_json)
    scope_.encoding = scope_.encoding == GnmiEncoding::kJson ? GnmiEncoding::kJsonIetf : GnmiEncoding::kJson;
  if (other_leaves) scope_.typed_leaves = !scope_.typed_leaves;
  return (other_json || other_leaves) && ++changes_ <= kOtherWordings;
}

}  // namespace heliostat
