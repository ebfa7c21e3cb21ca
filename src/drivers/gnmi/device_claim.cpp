#include "drivers/gnmi/device_claim.h"

#include <tuple>

namespace heliostat {
namespace {

// It follows whatever the operator has written.
constexpr std::string_view kInUseMark = " [in use by heliostat ";

std::string without_mark(const std::string& label) { return label.substr(0, label.find(kInUseMark)); }

std::unexpected<Error> set_failure(const GnmiError& error) {
  const bool denied = error.code == GnmiError::Code::kPermissionDenied;
  return failed("{}{}", denied ? "it denies us, as it does once another agent has claimed it: " : "",
                error.message);
}

// Returns false if the device will not do that.
Result<bool> try_set(const DeviceReader& reader, GnmiSet set, ElectionId id) {
  set.election = id;
  const GnmiResult<GnmiTime> done = reader.target.set(set, {reader.device.timeout, reader.stop});
  if (!done && (set.empty() || !is_refusal(done.error()))) return set_failure(done.error());
  return done.has_value();
}

}  // namespace

Result<> DeviceClaim::take(const DeviceReader& reader, ElectionId id, Epoch boot,
                           const std::function<void()>& waiting) {
  const auto wait_for_earlier_sets = [&]() -> Result<> {
    waiting();
    if (!pause(reader.stop, reader.device.timeout)) return failed("stopped");
    return {};
  };
  HELIO_TRY(try_set(reader, reader.codec.write({}), id));
  const std::optional<std::string> label = HELIO_TRY(reader.label());
  const bool at_rest = label && (!label->contains(kInUseMark) || (label == marked_label_ && all_answered_));
  if (!at_rest) HELIO_TRY(wait_for_earlier_sets());

  // Only a Set that writes waits for one that holds the device's write lock. Without a label, it deletes a
  // cross-connect that nobody makes: from a ToR to itself.
  marked_label_ =
      label ? std::optional(fmt::format("{}{}{}]", without_mark(*label), kInUseMark, boot)) : label;
  if (!label || !HELIO_TRY(try_set(reader, reader.codec.write_label(*marked_label_), id))) {
    marked_label_.reset();
    if (at_rest) HELIO_TRY(wait_for_earlier_sets());  // An earlier agent could not leave its mark either.
    if (reader.device.model.connection_id.contains("{b}"))
      HELIO_TRY(try_set(reader, reader.codec.write({.disconnect = {{TorId(0), Peer{TorId(0)}}}}), id));
  }
  all_answered_ = true;
  return {};
}

Result<> DeviceClaim::note_outcome(bool writes, const GnmiResult<GnmiTime>& done) {
  if (done) return {};
  if (writes && !is_refusal(done.error())) note_unfinished();
  return set_failure(done.error());
}

void DeviceClaim::give_up(const DeviceReader& reader, ElectionId id) {
  if (!marked_label_ || !all_answered_) return;
  if (const Result<std::optional<std::string>> label = reader.label(); label && *label == marked_label_)
    std::ignore = try_set(reader, reader.codec.write_label(without_mark(*marked_label_)), id);
}

}  // namespace heliostat
