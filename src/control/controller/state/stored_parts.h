// How the shared parts of the committed state are stored. Only for the files that include base/codec.h.
#pragma once

#include "base/codec.h"
#include "control/controller/state/committed_state.h"

namespace heliostat {

// As a vector of steps.
void save(Encoder& out, const StepList& steps);
void load(Decoder& in, StepList& steps);
// As a vector of notices.
void save(Encoder& out, const NoticeRun& run);
void load(Decoder& in, NoticeRun& run);
void save(Encoder& out, const KeptPorts& ports);
void load(Decoder& in, KeptPorts& ports);

// Earlier releases numbered their formats below any cluster version, so those have no Since field.
template <class T>
Result<T> decode_body(std::string_view bytes, const IdLimits& limits) {
  Result<T> value = decode<T>(without_version(bytes), limits, version_of(bytes));
  if (!value) return bad_input("the log does not fit this fabric: {}", value.error().message);
  return value;
}

}  // namespace heliostat
