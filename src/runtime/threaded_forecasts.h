#pragma once

#include "control/forecast/forecasts.h"

namespace heliostat {

// Runs the forecaster on a thread of its own, which gives way to the live loop. advance() only hands over the
// rows that have changed, and returns the news so far. `wake` is called from the other thread when there is
// some, and must lead to that call.
std::unique_ptr<Forecasts> forecast_on_own_thread(const Fabric& fabric, std::function<void()> wake);

}  // namespace heliostat
