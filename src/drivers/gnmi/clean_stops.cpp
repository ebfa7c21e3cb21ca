#include "drivers/gnmi/clean_stops.h"

#include <fmt/format.h>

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

}  // namespace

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
  idle_.erase(address);
  write_locked();
}

bool CleanStops::predecessor_died_idle(const std::string& address, const Authority& authority) const {
  return ended_ && authority.earlier_boot != Incarnation() &&
         found_.contains("\nidle " + stop_line(authority.earlier_boot, authority.token, address));
}

void CleanStops::set_idle(const std::string& address, const Authority& authority, bool idle) {
  const std::scoped_lock lock(mutex_);
  if (idle) idle_[address] = "idle " + own_lines(address, authority);
  if (idle || idle_.erase(address) > 0) write_locked();
}

void CleanStops::write_locked() {
  std::string text = left_;
  for (const auto& [address, line] : idle_) text += line;
  keep_(text);
}

}  // namespace heliostat
