// htsim's connection matrices: "Nodes N", "Connections C", then "src->dst [id n] start picoseconds size
// bytes".
#include <boost/algorithm/string/predicate.hpp>

#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/word_file.h"

namespace heliostat {
namespace {

constexpr std::string_view kArrow = "->";

bool is_one_of(std::string_view word, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](std::string_view keyword) {
    return word == keyword || (word.size() == keyword.size() && boost::iequals(word, keyword));
  });
}

struct Connection {
  HostFlow flow;
  bool timed = false;
  bool sized = false;
  bool triggered = false;
};

Result<> parse_attribute(const WordFile& file, std::string_view key, std::string_view value,
                         Connection& into) {
  if (is_one_of(key, {"size"})) {
    into.flow.bytes = Bytes(HELIO_TRY(file.whole(value, "size", kMaxRowBytes.value)));
    into.sized = true;
  } else if (is_one_of(key, {"start"})) {
    into.flow.start = HELIO_TRY(file.time(value, "start", 1e-3));
    into.timed = true;
  } else if (is_one_of(key, {"trigger"})) {
    into.triggered = true;
  } else if (!is_one_of(key, {"id", "prio", "send_done_trigger", "recv_done_trigger"})) {
    return file.lines().error("unknown attribute {}", in_quotes(key));
  }
  return {};
}

Result<Connection> parse_connection(const WordFile& file) {
  const auto words = file.words();
  const auto misshapen = [&] {
    return file.lines().error("expected: src->dst [id n] start picoseconds size bytes");
  };
  const std::size_t arrow = words[0].find(kArrow);
  if (arrow == std::string_view::npos || words.size() % 2 == 0) return misshapen();
  Connection connection;
  connection.flow.src = HELIO_TRY(file.host(words[0].substr(0, arrow)));
  connection.flow.dst = HELIO_TRY(file.host(words[0].substr(arrow + kArrow.size())));
  for (std::size_t key = 1; key < words.size(); key += 2) {
    HELIO_TRY(parse_attribute(file, words[key], words[key + 1], connection));
  }
  if (!connection.sized || connection.timed == connection.triggered) return misshapen();
  return connection;
}

Result<> add_connection(WordFile& file, ImportIntake& intake) {
  const Result<Connection> connection = parse_connection(file);
  if (!connection) return intake.malformed(connection.error());
  if (!connection->triggered) return file.add(connection->flow);
  HELIO_TRY(intake.count({.bytes = connection->flow.bytes, .line = file.lines().line_number()}));
  intake.skip(SkipCause::kTriggered, connection->flow.bytes);
  return {};
}

}  // namespace

Result<> read_connections(ImportIntake& intake) {
  WordFile file = HELIO_TRY(WordFile::open(intake));
  std::optional<std::int64_t> declared;
  std::int64_t found = 0;
  while (HELIO_TRY(file.next())) {
    const auto words = file.words();
    if (words.size() == 2 && is_one_of(words[0], {"Nodes"})) {
      HELIO_TRY(file.declare_hosts(words[1]));
    } else if (words.size() == 2 && is_one_of(words[0], {"Connections"})) {
      declared = HELIO_TRY(file.whole(words[1], "number of connections", INT64_MAX));
    } else if (!is_one_of(words[0], {"Triggers", "trigger", "Failures", "failure"})) {
      ++found;
      HELIO_TRY(add_connection(file, intake));
    }
  }
  return file.check_count("connections", declared.value_or(found), found);
}

}  // namespace heliostat
