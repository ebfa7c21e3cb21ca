// Set's two messages, as bytes. A burst has thousands of paths, and libprotobuf makes about ten objects of
// each, which took half of a device's and of an agent's time.
#pragma once

#include "drivers/gnmi/transport.h"

namespace heliostat::gnmi_wire {

std::string encode_set(const GnmiSet& set);
GnmiResult<GnmiTime> decode_set_answer(std::string_view response);

struct ReceivedSet {
  GnmiSet set;
  std::string answer;  // Should it succeed, but for the timestamp.
};
GnmiResult<ReceivedSet> decode_set(std::string_view request);
std::string stamp_answer(std::string answer, GnmiTime time);
// As an old server says that a Set has failed.
std::string failed_answer(const GnmiError& error);

}  // namespace heliostat::gnmi_wire
