#include "drivers/gnmi/device_claim.h"

#include <tuple>

namespace heliostat {
namespace {

// It follows whatever the operator has written.
constexpr std::string_view kInUseMark = " [in use by heliostat ";
constexpr int kTriesOfASet = 3;

std::string without_mark(const std::string& label) { return label.substr(0, label.find(kInUseMark)); }

std::unexpected<Error> set_failure(const GnmiError& error) {
  const bool denied = error.code == GnmiError::Code::kPermissionDenied;
  if (!denied) return failed("{}", error.message);
  return failed(
      "it denies us ({}), as it does once a higher election id has claimed it. If no other cluster drives "
      "it, "
      "restart its gNMI server",
      error.message);
}

// Returns false if the device will not do that. These Sets move no circuit, so one may be repeated, or land
// late.
Result<bool> try_set(const DeviceReader& reader, GnmiSet set, ElectionId id) {
  set.election = id;
  for (int tries = 0; tries < kTriesOfASet; ++tries) {
    const GnmiResult<GnmiTime> done = reader.target.set(set, {reader.device.timeout, reader.stop});
    if (done) return true;
    if (set.empty() || !is_answer(done.error())) return set_failure(done.error());
    if (is_refusal(done.error())) break;
  }
  return false;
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
  std::optional<DeviceLabel> label = HELIO_TRY(reader.label());
  const bool at_rest = label && label->certain && all_answered_ &&
                       (!label->text.contains(kInUseMark) || label->text == marked_label_);
  if (!at_rest) HELIO_TRY(wait_for_earlier_sets());
  if (label && !label->certain) label = HELIO_TRY(reader.label());  // Lest the operator's text be lost.

  // Only a Set that writes waits for one that holds the device's write lock. Without a label, it deletes a
  // cross-connect that nobody makes: from a ToR to itself.
  boot_ = boot;
  marked_label_.reset();
  if (label) choose_label(label->text);
  marked_ = label && HELIO_TRY(try_set(reader, reader.codec.write_label(*marked_label_), id));
  if (!marked_) {
    if (at_rest) HELIO_TRY(wait_for_earlier_sets());  // An earlier agent could not leave its mark either.
    if (reader.device.model.connection_id.contains("{b}"))
      HELIO_TRY(try_set(reader, reader.codec.write({.disconnect = {{TorId(0), Peer{TorId(0)}}}}), id));
  }
  all_answered_ = true;
  return {};
}

void DeviceClaim::choose_label(const std::string& found) {
  marked_label_ = fmt::format("{}{}{}]", without_mark(found), kInUseMark, boot_);
}

// Any agent's mark makes the next one wait.
void DeviceClaim::note_label(const DeviceLabel& label) {
  if (!label.certain) return;
  marked_ = label.text.contains(kInUseMark);
  if (!marked_) choose_label(label.text);
}

Result<> DeviceClaim::note_marking(const GnmiResult<GnmiTime>& done) {
  marked_ = done.has_value();
  if (done || is_answer(done.error())) return {};
  return set_failure(done.error());
}

Result<> DeviceClaim::note_outcome(bool writes, const GnmiResult<GnmiTime>& done) {
  if (done) return {};
  if (writes && !is_refusal(done.error())) note_unfinished();
  return set_failure(done.error());
}

void DeviceClaim::give_up(const DeviceReader& reader, ElectionId id) {
  if (!marked_label_ || !all_answered_) return;
  if (const auto label = reader.label(); label && *label && (*label)->text == marked_label_)
    std::ignore = try_set(reader, reader.codec.write_label(without_mark(*marked_label_)), id);
}

}  // namespace heliostat
