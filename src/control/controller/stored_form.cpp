#include "control/controller/stored_form.h"

#include "base/codec.h"

namespace heliostat {
namespace {

constexpr char kVersion = 1;

struct StoredState {
  CommittedFacts facts;
  std::vector<Circuit> circuits;
  std::vector<Change> target;
};

template <class T>
std::string encode_versioned(const T& value) {
  std::string bytes(1, kVersion);
  encode_to(bytes, value);
  return bytes;
}

template <class T>
Result<T> decode_versioned(std::string_view bytes, const IdLimits& limits) {
  if (!bytes.starts_with(kVersion))
    return bad_input("the log was written in a format that this version cannot read");
  Result<T> value = decode<T>(bytes.substr(1), limits);
  if (!value) return bad_input("the log does not fit this fabric: {}", value.error().message);
  return value;
}

}  // namespace

std::string encode_entry(const Entry& entry) { return encode_versioned(entry); }

Result<Entry> decode_entry(std::string_view bytes, const IdLimits& limits) {
  return decode_versioned<Entry>(bytes, limits);
}

std::string encode_snapshot(const CommittedState& state) {
  return encode_versioned(StoredState{state.facts(), state.wiring().circuits(), state.target()});
}

Result<> restore_snapshot(std::string_view bytes, const IdLimits& limits, CommittedState& state) {
  StoredState snapshot = HELIO_TRY(decode_versioned<StoredState>(bytes, limits));
  return state.restore(std::move(snapshot.facts), snapshot.circuits, snapshot.target);
}

}  // namespace heliostat
