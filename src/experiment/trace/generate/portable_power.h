#pragma once

#include <cmath>

namespace heliostat {

// `base` to an `exponent` in [0, 1), which counts to 16 binary places. std::pow differs in its last bit
// between libraries; IEEE 754 fixes every bit of a square root and a product.
inline double portable_power(double base, double exponent) {
  double power = 1;
  for (int place = 0; place < 16; ++place) {
    base = std::sqrt(base);
    exponent *= 2;
    if (exponent < 1) continue;
    power *= base;
    exponent -= 1;
  }
  return power;
}

}  // namespace heliostat
