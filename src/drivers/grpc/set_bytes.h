// Set's two messages, as bytes. A burst has thousands of paths, and libprotobuf makes about ten objects of
// each, which took half of a device's and of an agent's time.
#pragma once

#include <grpcpp/support/byte_buffer.h>

#include "drivers/gnmi/transport.h"

namespace heliostat::grpc_module {

inline constexpr const char* kSetMethod = "/gnmi.gNMI/Set";

grpc::ByteBuffer encode_set(const GnmiSet& set);
GnmiResult<GnmiTime> decode_set_time(const grpc::ByteBuffer& response);

// Passes the request to the target, and encodes its answer.
GnmiResult<grpc::ByteBuffer> answer_set(const grpc::ByteBuffer& request, GnmiTarget& target);

}  // namespace heliostat::grpc_module
