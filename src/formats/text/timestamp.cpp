#include "formats/text/timestamp.h"

#include <optional>
#include <tuple>

#include "formats/text/fields.h"

namespace heliostat {
namespace {

using namespace std::chrono;

// -1 unless there are 1 to 18 digits and nothing else.
std::int64_t digits(std::string_view text) {
  if (text.empty() || text.size() > 18) return -1;
  std::int64_t number = 0;
  for (const char letter : text) {
    if (letter < '0' || letter > '9') return -1;
    number = number * 10 + (letter - '0');
  }
  return number;
}

std::optional<seconds> whole_seconds(std::string_view text) {
  if (const std::int64_t count = digits(text); count >= 0) return seconds(count);
  const bool laid_out = text.size() == 19 && (text[4] == '-' || text[4] == '/') && text[7] == text[4] &&
                        (text[10] == ' ' || text[10] == 'T') && text[13] == ':' && text[16] == ':';
  if (!laid_out) return std::nullopt;
  const auto field = [&](std::size_t at, std::size_t size) {
    return static_cast<unsigned>(digits(text.substr(at, size)));
  };
  const year_month_day date(year(static_cast<int>(field(0, 4))), month(field(5, 2)), day(field(8, 2)));
  const auto [hour, minute, second] = std::tuple(field(11, 2), field(14, 2), field(17, 2));
  if (!date.ok() || date.year() < 1969y || hour > 23 || minute > 59 || second > 60) return std::nullopt;
  return sys_days(date).time_since_epoch() + hours(hour) + minutes(minute) + seconds(second);
}

// Takes "Z" or "+02:00" off the end of the text, and gives the offset from UTC.
minutes take_zone(std::string_view& text) {
  constexpr std::size_t kDateAndTime = 19;
  constexpr std::size_t kZone = 6;
  if (text.ends_with('Z')) text.remove_suffix(1);
  if (text.size() < kDateAndTime + kZone) return 0min;
  const std::string_view zone = text.substr(text.size() - kZone);
  if ((zone[0] != '+' && zone[0] != '-') || zone[3] != ':') return 0min;
  const auto [hour, minute] = std::pair(digits(zone.substr(1, 2)), digits(zone.substr(4)));
  if (hour < 0 || hour > 23 || minute < 0 || minute > 59) return 0min;
  text.remove_suffix(kZone);
  return (zone[0] == '+' ? 1 : -1) * (hours(hour) + minutes(minute));
}

}  // namespace

// strptime and std::get_time know no fractions, and std::chrono::parse is not in g++ 12.
Result<Duration> parse_timestamp(std::string_view text) {
  // The second is nfdump's, the third Go's.
  if (text.empty() || text.starts_with("0000-00-00") || text.starts_with("0001-01-01")) return 0s;
  // As seconds, 13 digits would be thirty thousand years.
  if (const milliseconds count(text.size() == 13 ? digits(text) : -1);
      count >= 0s && count <= floor<milliseconds>(kLatestTimestamp))
    return count;
  std::string_view bare = text;
  const minutes zone = take_zone(bare);
  const std::size_t point = bare.find('.');
  const std::string_view fraction = point == std::string_view::npos ? "0" : bare.substr(point + 1);
  const std::optional<seconds> whole = whole_seconds(bare.substr(0, point));
  std::int64_t nanos = digits(fraction);
  if (!whole || *whole > floor<seconds>(kLatestTimestamp) || nanos < 0 || fraction.size() > 9) {
    return bad_input("{} is not a time like 2024-06-28 23:17:41.250, or seconds since 1970", in_quotes(text));
  }
  for (std::size_t place = fraction.size(); place < 9; ++place) nanos *= 10;
  return std::max<Duration>(*whole - zone + Duration(nanos), 0s);
}

bool may_be_local_time(std::string_view text) {
  std::string_view bare = text;
  take_zone(bare);
  return bare.size() == text.size() && text.contains(':');
}

}  // namespace heliostat
