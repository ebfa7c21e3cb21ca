// How a replica reaches its forecaster, which may work on another thread.
#pragma once

#include <memory>
#include <mutex>

#include "control/forecast/forecaster.h"

namespace heliostat {

// This one runs the forecaster within advance(), as rehearsal needs. All calls come from the replica's
// thread.
class Forecasts {
 public:
  // The forecaster, which does nothing else while this lasts.
  struct Held {
    Forecaster* forecaster = nullptr;
    std::unique_lock<std::mutex> lock;

    Forecaster* operator->() const { return forecaster; }
  };

  // `fabric` outlives this.
  explicit Forecasts(const Fabric& fabric) : forecaster_(fabric) {}
  virtual ~Forecasts() = default;

  // As the forecaster's own.
  virtual void heard(TorId tor) { forecaster_.heard(tor); }
  virtual Forecaster::Slice advance(Time now, const Forecaster::RowReader& rows) {
    return forecaster_.advance(now, rows);
  }
  [[nodiscard]] virtual GuessTotals totals() { return forecaster_.totals(); }
  // May wait for one slice of work.
  virtual Held hold() { return {&forecaster_}; }

 protected:
  Forecaster& forecaster() { return forecaster_; }

 private:
  Forecaster forecaster_;
};

}  // namespace heliostat
