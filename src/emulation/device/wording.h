// The forms, other than one tree of JSON, in which an emulated device may say what it holds.
#pragma once

#include "drivers/gnmi/transport.h"
#include "emulation/device/habits.h"

namespace heliostat {

// An update for each leaf. One with empty text is left out.
GnmiNotification split_into_leaves(const GnmiNotification& trees);

// What a subscriber is sent for some whole rows of the state.
std::vector<GnmiNotification> reword_rows(GnmiNotification rows, const Habits& habits);

}  // namespace heliostat
