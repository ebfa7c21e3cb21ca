#include "drivers/gnmi/clean_stops.h"

#include <fmt/format.h>

#include "protocol/generation.h"

namespace heliostat {
namespace {

std::string stop_line(Incarnation boot, Token token, const std::string& address) {
  return fmt::format("{} {} {}\n", boot.value, generation_of(token).value, address);
}

}  // namespace

bool CleanStops::left_by_predecessor(const std::string& address, const Authority& authority) const {
  return authority.earlier_boot != Incarnation() &&
         found_.contains('\n' + stop_line(authority.earlier_boot, authority.token, address));
}

void CleanStops::leave(const std::string& address, const Authority& authority) {
  const std::scoped_lock lock(mutex_);
  keep_(left_ += stop_line(authority.boot, authority.token, address));
}

}  // namespace heliostat
