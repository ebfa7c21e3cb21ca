// The files in a cluster's folder that describe real equipment.
#pragma once

#include <string_view>

namespace heliostat {

inline constexpr std::string_view kDevicesFileName = "devices.toml";
inline constexpr std::string_view kTorsFileName = "tors.toml";

}  // namespace heliostat
