// Set's two messages, as bytes. A burst has thousands of paths, and libprotobuf makes about ten objects of
// each, which took half of a device's and of an agent's time.
#pragma once

#include <grpcpp/support/byte_buffer.h>

#include "drivers/gnmi/transport.h"

namespace heliostat::grpc_module {

inline constexpr const char* kSetMethod = "/gnmi.gNMI/Set";

grpc::ByteBuffer encode_set(const GnmiSet& set);
GnmiResult<GnmiTime> decode_set_answer(const grpc::ByteBuffer& response);

struct ReceivedSet {
  GnmiSet set;
  std::string answer;  // Should it succeed, but for the timestamp.
};
GnmiResult<ReceivedSet> decode_set(const grpc::ByteBuffer& request);
grpc::ByteBuffer stamp_answer(std::string answer, GnmiTime time);
// As an old server says that a Set has failed.
grpc::ByteBuffer failed_answer(const GnmiError& error);

}  // namespace heliostat::grpc_module
