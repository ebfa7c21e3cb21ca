// The layers other than hot spots. Rates are in links, and like counts hold at a load of 1.
#pragma once

#include <memory>

#include "experiment/trace/generate/layer.h"

namespace heliostat {

// Each ToR spreads `links` over all others. It is steady, or redrawn within `wobble` of that every 100 ms.
std::unique_ptr<Layer> make_background(double links, Micros start, double wobble = 0);

// Each ToR always has 8 streams of at most a tenth of a link, to ToRs drawn evenly, for 20 to 400 ms each.
std::unique_ptr<Layer> make_small_pairs(const Workload& workload);

// Streams of 0.6 to 2 links that last 0.5 to 8 ms.
std::unique_ptr<Layer> make_bursts(double per_tor_second);

// Flows of 100 kB to 4 GB.
std::unique_ptr<Layer> make_flows(double per_tor_second);

// Up to 64 ToRs each send 1 to 16 MB to one other, within 100 µs.
std::unique_ptr<Layer> make_incasts(double per_tor_second);

}  // namespace heliostat
