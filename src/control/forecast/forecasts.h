// How a replica reaches its forecaster, which may work on another thread.
#pragma once

#include <memory>

#include "control/forecast/forecaster.h"

namespace heliostat {

// This one runs the forecaster within advance(), as rehearsal needs. All calls come from the replica's
// thread.
class Forecasts {
 public:
  // `fabric` outlives this.
  explicit Forecasts(const Fabric& fabric) : forecaster_(fabric) {}
  virtual ~Forecasts() = default;

  // As the forecaster's own.
  virtual void heard(TorId tor) { forecaster_.heard(tor); }
  virtual Forecaster::Slice advance(Time now, const Forecaster::RowReader& rows) {
    return forecaster_.advance(now, rows);
  }
  [[nodiscard]] virtual GuessTotals totals() { return forecaster_.totals(); }
  // Tries to have the forecaster stand still until the next advance(). If it is at work, this returns false,
  // and the replica is woken to try again.
  virtual bool reserve() { return true; }
  // Only while it is reserved.
  Forecaster& forecaster() { return forecaster_; }

 private:
  Forecaster forecaster_;
};

}  // namespace heliostat
