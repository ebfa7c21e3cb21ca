#include "control/controller/earlier/earlier_records.h"

#include <charconv>
#include <cmath>

namespace heliostat::version2 {
namespace {

constexpr std::string_view kBeforeChecksum = " #";

// The word that follows the first `mark`, or nothing.
std::string_view word_after(std::string_view text, std::string_view mark) {
  const std::size_t found = text.find(mark);
  if (found == std::string_view::npos) return {};
  text.remove_prefix(found + mark.size());
  return text.substr(0, text.find(' '));
}

template <class Number = std::uint64_t>
std::optional<Number> number_after(std::string_view text, std::string_view mark, auto... base) {
  const std::string_view word = word_after(text, mark);
  Number number{};
  if (std::from_chars(word.data(), word.data() + word.size(), number, base...).ec != std::errc())
    return std::nullopt;
  return number;
}

RequestKind kind_in(std::string_view text) {
  using enum RequestKind;
  if (text.starts_with("schedule apply")) return text.contains("(steps: 0,") ? kCancel : kSchedule;
  constexpr auto kCommands =
      std::to_array<std::pair<std::string_view, RequestKind>>({{"schedule rollback", kRollback},
                                                               {"schedule pause", kPause},
                                                               {"restore", kRestore},
                                                               {"drain", kDrain},
                                                               {"undrain", kUndrain},
                                                               {"fabric apply", kSettings},
                                                               {"replica add", kAddReplica},
                                                               {"replica remove", kRemoveReplica},
                                                               {"replica clear-halt", kClearHalt},
                                                               {"credential issue", kIssue},
                                                               {"credential rotate", kRotate},
                                                               {"credential revoke", kRevoke}});
  for (const auto& [start, kind] : kCommands) {
    if (text.starts_with(start)) return kind;
  }
  return kOther;
}

Asked asked_in(std::string_view text) {
  using enum RequestKind;
  Asked asked{kind_in(text)};
  if (asked.kind == kSchedule || asked.kind == kRestore) {
    asked.checksum = number_after(text, kBeforeChecksum, 16).value_or(0);
    asked.keeps_planning = text.contains(" --keep-planning");
    if (const double seconds = number_after<double>(text, " --at ").value_or(0); seconds > 0 && seconds < 4e9)
      asked.start = Time(std::chrono::milliseconds(std::llround(seconds * 1000)));
  } else if (asked.kind == kDrain || asked.kind == kUndrain) {
    asked.spine = number_after(text, " --spine ");
    asked.tor = number_after(text, " --tor ");
  } else if (asked.kind == kAddReplica || asked.kind == kRemoveReplica) {
    asked.replica = number_after(text, asked.kind == kAddReplica ? " add " : " remove ");
  } else if (asked.is_about_credentials()) {
    asked.credential = word_after(text.substr(text.find(' ') + 1), " ");
    for (const Credential kind : kFolderCredentials) {
      if (name_of(kind) == word_after(text, " --kind ")) asked.issued_as = kind;
    }
  }
  return asked;
}

}  // namespace

// A record kept its checksum for as long as it could be repeated.
void widen(RequestRecord& old, StoredRequest& now) {
  now = {old.number,
         old.request,
         old.at,
         std::move(old.by),
         old.what.substr(0, old.what.find(kBeforeChecksum)),
         old.epoch,
         asked_in(old.what)};
  now.repeatable = now.asked.checksum != 0;
  now.never_began = !now.repeatable;  // Or it may have. Its rollback point, if any, then decides.
}

}  // namespace heliostat::version2
