// A dry run as operators are shown it. docs/requests.md describes the fields.
#pragma once

#include <nlohmann/json.hpp>

#include "control/dry_run/dry_run.h"

namespace heliostat {

struct DryAnswer {
  OperatorReply reply;  // Done if there is a result. Else what the real request would have been told.
  std::optional<DryRun> result;

  [[nodiscard]] nlohmann::ordered_json json() const;
};

// `shown` is the outcome of a ShowSituation request.
DryAnswer answer_dry_run(const Site& site, OperatorReply shown, OperatorRequest request, SteadyModel model);

std::string dry_run_text(const DryRun& result);

}  // namespace heliostat
