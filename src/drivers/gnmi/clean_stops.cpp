#include "drivers/gnmi/clean_stops.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "protocol/generation.h"

namespace heliostat {
namespace {

std::string stop_line(Incarnation boot, Token token, const std::string& address) {
  return fmt::format("{} {} {}\n", boot.value, generation_of(token).value, address);
}

std::string admission_prefix(const std::string& address) { return fmt::format("admitted {} ", address); }

std::string own_lines(const std::string& address, const Authority& authority) {
  return fmt::format("{}{}{}\n", stop_line(authority.boot, authority.token, address),
                     admission_prefix(address), authority.admitted.value);
}

// The marks' offset follows it.
std::string marks_prefix(const DeviceSettings& device) {
  std::string names;
  for (const Cable& cable : device.cabling) names.append(cable.a).append("\n").append(cable.b).append("\n");
  return fmt::format("marks {} {} ", device.address, std::hash<std::string>()(names));
}

}  // namespace

CleanStops::CleanStops(std::string found, std::function<void(const std::string&)> keep,
                       std::span<std::uint8_t> marks)
    : found_('\n' + std::move(found)),
      found_marks_(marks.begin(), marks.end()),
      keep_(std::move(keep)),
      marks_(marks) {
  std::ranges::fill(marks, 0);
}

Epoch CleanStops::predecessors_admission(const std::string& address) const {
  const std::string prefix = '\n' + admission_prefix(address);
  Epoch admitted;
  if (const std::size_t at = found_.find(prefix); at != std::string::npos)
    std::from_chars(found_.data() + at + prefix.size(), found_.data() + found_.size(), admitted.value);
  return admitted;
}

bool CleanStops::left_by_predecessor(const std::string& address, const Authority& authority) const {
  return authority.earlier_boot != Incarnation() &&
         found_.contains('\n' + stop_line(authority.earlier_boot, authority.token, address));
}

void CleanStops::leave(const std::string& address, const Authority& authority) {
  const std::scoped_lock lock(mutex_);
  left_ += own_lines(address, authority);
  vouched_.erase(address);
  write_locked();
}

std::optional<std::vector<SwitchPort>> CleanStops::marked_by_predecessor(const DeviceSettings& device,
                                                                         const Authority& authority) const {
  const std::string prefix = '\n' + marks_prefix(device);
  const std::size_t at = found_.find(prefix);
  if (authority.earlier_boot == Incarnation() || at == std::string::npos ||
      !found_.contains("\nmarking " + stop_line(authority.earlier_boot, authority.token, device.address)))
    return std::nullopt;
  std::size_t offset = found_marks_.size();
  std::from_chars(found_.data() + at + prefix.size(), found_.data() + found_.size(), offset);
  if (offset + device.cabling.size() > found_marks_.size()) return std::nullopt;
  return PortMarks::read(std::span(found_marks_).subspan(offset, device.cabling.size()));
}

PortMarks CleanStops::make_marks(const DeviceSettings& device) {
  const std::scoped_lock lock(mutex_);
  if (marks_used_ + device.cabling.size() > marks_.size()) return {};
  const std::size_t offset = std::exchange(marks_used_, marks_used_ + device.cabling.size());
  return {marks_.subspan(offset, device.cabling.size()), offset};
}

void CleanStops::vouch_for_marks(const DeviceSettings& device, const Authority& authority,
                                 const PortMarks& marks) {
  if (!marks.kept()) return;
  const std::scoped_lock lock(mutex_);
  vouched_[device.address] = fmt::format("marking {}{}{}\n", own_lines(device.address, authority),
                                         marks_prefix(device), marks.offset());
  write_locked();
}

void CleanStops::withdraw_marks(const std::string& address) {
  const std::scoped_lock lock(mutex_);
  if (vouched_.erase(address) > 0) write_locked();
}

void CleanStops::write_locked() {
  std::string text = left_;
  for (const auto& [address, line] : vouched_) text += line;
  keep_(text);
}

}  // namespace heliostat
