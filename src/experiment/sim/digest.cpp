#include "experiment/sim/digest.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace heliostat {

void Digest::add(std::string_view bytes) {
  value_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), value_);
}

void Digest::add(std::uint64_t number) { value_ = XXH3_64bits_withSeed(&number, sizeof number, value_); }

Bytes Digest::add(Time at, NodeId to, const Message& message) {
  thread_local std::string encoded;
  encoded.clear();
  encode_message(message, encoded);
  add(at.time_since_epoch().count());
  add(hash_value(to));
  add(XXH3_64bits(encoded.data(), encoded.size()));
  return Bytes(std::ssize(encoded));
}

void Digest::add(Time at, const DiskOp& op) {
  add(at.time_since_epoch().count());
  add(static_cast<std::uint64_t>(op.kind));
  add(op.file);
  add(op.offset);
  add(op.bytes);
}

}  // namespace heliostat
