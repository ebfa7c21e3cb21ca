#pragma once

#include <string>
#include <vector>

#include "experiment/results/present/comparison.h"

namespace heliostat {

// An HTML page that needs no other file and no network, for one run or a comparison of several.
std::string report_page(const std::vector<Candidate>& candidates);

// Puts the data where the page says REPORT_DATA.
std::string page_with_data(std::string_view page, const Json& data);

}  // namespace heliostat
