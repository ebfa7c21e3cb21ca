// Reads and writes the [[class]] tables of a fabric file.
#pragma once

#include <string>

#include "fabric/fabric.h"
#include "fabric/toml_file.h"

namespace heliostat {

// The fabric's ToRs, spines and packet network must have been read.
void read_classes(const TomlValue& tables, Fabric& fabric);
// Only the keys that each class sets, so that the others go on following the whole fabric's.
std::string classes_to_toml(const Fabric& fabric);
// A comment that shows every key, with its meaning.
std::string_view class_example();

}  // namespace heliostat
