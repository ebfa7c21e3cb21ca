// htsim's connection matrices: "Nodes N", "Connections C", then "src->dst [id n] start time size bytes".
#include <boost/algorithm/string/predicate.hpp>
#include <cfloat>

#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/triggers.h"

namespace heliostat {
namespace {

constexpr std::string_view kArrow = "->";

// These name or order flows, and change no flow's size or start.
constexpr auto kIdleAttributes = std::to_array<std::string_view>({"id", "prio"});
// Nor do these, of htsim's forks, in which `addon` has no value and `msg` may have none.
constexpr auto kBareAttributes = std::to_array<std::string_view>({"addon", "msg"});

bool is_keyword(std::string_view word, std::string_view keyword) {
  return word == keyword || (word.size() == keyword.size() && boost::iequals(word, keyword));
}

bool is_one_of(std::string_view word, const auto& keywords) {
  return std::ranges::any_of(keywords, [&](std::string_view keyword) { return is_keyword(word, keyword); });
}

// A row's words, each empty if the row lacks it.
struct Attributes {
  std::string_view size;
  std::string_view start;
  std::string_view trigger;
  std::string_view send_done;
  std::string_view recv_done;
  std::string_view unknown;  // The name of the first attribute that means nothing here.

  // Null for a name that says nothing about the traffic.
  std::string_view* value_of(std::string_view name) {
    if (is_keyword(name, "size")) return &size;
    if (is_keyword(name, "start")) return &start;
    if (is_keyword(name, "send_done_trigger")) return &send_done;
    if (is_keyword(name, "recv_done_trigger")) return &recv_done;
    return is_keyword(name, "trigger") ? &trigger : nullptr;
  }
};

class MatrixReader {
 public:
  MatrixReader(WordFile file, ImportIntake& intake)
      : file_(std::move(file)), intake_(intake), options_(intake.options().matrix) {}

  Result<> read() {
    std::optional<std::int64_t> declared;
    std::int64_t found = 0;
    std::int64_t failures = 0;
    while (HELIO_TRY(file_.next())) {
      const auto words = file_.words();
      if (words.size() == 2 && is_keyword(words[0], "Nodes")) {
        HELIO_TRY(file_.declare_hosts(words[1]));
      } else if (words.size() == 2 && is_keyword(words[0], "Connections")) {
        declared =
            declared.value_or(0) + HELIO_TRY(file_.whole(words[1], "number of connections", INT32_MAX));
      } else if (is_keyword(words[0], "failure")) {
        ++failures;
      } else if (is_keyword(words[0], "trigger")) {
        HELIO_TRY(triggers_.declare(file_));
      } else if (!is_one_of(words[0], std::array{"Triggers", "Failures"})) {
        ++found;
        HELIO_TRY(add_connection());
      }
    }
    if (failures > 0) {
      intake_.report().warnings.push_back(fmt::format(
          "a trace holds only traffic, so the file's failed links were left out ({} of them)", failures));
    }
    HELIO_TRY(file_.check_count("connections", declared.value_or(found), found));
    HELIO_TRY(triggers_.finish(intake_));
    return check_start_unit();
  }

 private:
  [[nodiscard]] std::unexpected<Error> misshapen() const {
    return file_.lines().error("expected: src->dst [id n] start time size bytes");
  }

  [[nodiscard]] bool is_idle(std::string_view name) const {
    return is_one_of(name, kIdleAttributes) || is_one_of(name, kBareAttributes) ||
           is_one_of(name, options_.ignored_attributes);
  }

  [[nodiscard]] Result<Attributes> parse_attributes() const {
    Attributes found;
    const auto words = file_.words();
    for (std::size_t next = 1; next < words.size();) {
      const std::string_view name = words[next++];
      if (std::isalpha(static_cast<unsigned char>(name.front())) == 0) return misshapen();
      const bool has_value =
          next < words.size() && found.value_of(words[next]) == nullptr && !is_idle(words[next]);
      const std::string_view value = has_value ? words[next++] : "";
      if (std::string_view* slot = found.value_of(name)) {
        if (!has_value) return misshapen();
        if (!slot->empty()) return file_.lines().error("{} is given twice", in_quotes(name));
        *slot = value;
      } else if (!is_idle(name)) {
        if (found.unknown.empty()) found.unknown = name;
      } else if (is_one_of(name, kBareAttributes) && has_value && !parse_whole(value, INT64_MAX)) {
        --next;  // It is the next attribute's name.
      }
    }
    if (found.size.empty() || found.start.empty() == found.trigger.empty()) return misshapen();
    return found;
  }

  [[nodiscard]] Result<HostFlow> parse_flow(const Attributes& attributes) const {
    constexpr EnumArray<StartUnit, double> kNanoseconds{{1e-3, 1, 1e3}};
    const std::string_view ends = file_.words()[0];
    const std::size_t arrow = ends.find(kArrow);
    if (arrow == std::string_view::npos) return misshapen();
    HostFlow flow;
    flow.src = HELIO_TRY(file_.host(ends.substr(0, arrow)));
    flow.dst = HELIO_TRY(file_.host(ends.substr(arrow + kArrow.size())));
    flow.bytes = Bytes(HELIO_TRY(file_.whole(attributes.size, "size", kMaxRowBytes.value)));
    if (attributes.trigger.empty()) {
      const double unit = kNanoseconds[options_.start_unit.value_or(StartUnit::kPicoseconds)];
      flow.start = HELIO_TRY(file_.time(attributes.start, "start", unit));
    }
    return flow;
  }

  // A row that only needs an option is not malformed, so --skip-malformed does not drop it.
  Result<> add_connection() {
    const Result<Attributes> attributes = parse_attributes();
    Result<HostFlow> flow = attributes ? parse_flow(*attributes) : std::unexpected(attributes.error());
    if (!flow) return intake_.malformed(flow.error());
    if (!attributes->unknown.empty()) {
      return file_.lines().error(
          "unknown attribute {}; if it changes neither the flow's size nor its start, name it with "
          "--ignore-attribute",
          in_quotes(attributes->unknown));
    }
    if (flow->bytes == Bytes(0)) {
      if (!options_.endless_bytes) {
        return file_.lines().error(
            "a flow of size 0 never ends in htsim, but a trace needs its length; give --endless-bytes");
      }
      flow->bytes = *options_.endless_bytes;
    }
    latest_start_ = std::max(latest_start_, flow->start);
    if (!first_late_line_ && parse_decimal(attributes->start, DBL_MAX).value_or(0) > 0)
      first_late_line_ = file_.lines().line_number();
    const Triggers::Uses uses = HELIO_TRY(parse_triggers(*attributes));
    if (!uses.started_by && uses.fires.empty()) return file_.add(*flow);
    return file_.lines().locate(triggers_.add(HELIO_TRY(file_.row_of(*flow)), uses));
  }

  // A flow has one end here, where htsim tells its sender's from its receiver's.
  [[nodiscard]] Result<Triggers::Uses> parse_triggers(const Attributes& attributes) const {
    Triggers::Uses uses;
    if (!attributes.trigger.empty())
      uses.started_by = HELIO_TRY(file_.whole(attributes.trigger, "trigger", INT64_MAX));
    for (const std::string_view fired : {attributes.send_done, attributes.recv_done}) {
      if (!fired.empty()) uses.fires.push_back(HELIO_TRY(file_.whole(fired, "trigger", INT64_MAX)));
    }
    return uses;
  }

  // htsim counts picoseconds, and Ultra Ethernet's fork microseconds. Nobody spreads starts over less than a
  // microsecond, so such a file is more likely the fork's.
  [[nodiscard]] Result<> check_start_unit() const {
    if (options_.start_unit || !first_late_line_ || latest_start_ >= 1us) return {};
    return intake_.error_at(
        {.line = *first_late_line_},
        bad_input("in picoseconds, every flow would start within a microsecond. Give --start-unit "
                  "us if the file is for Ultra Ethernet's htsim, or else --start-unit ps")
            .error());
  }

  WordFile file_;
  ImportIntake& intake_;
  const MatrixOptions& options_;
  Triggers triggers_;
  Duration latest_start_{};
  std::optional<std::uint64_t> first_late_line_;  // Whose start is not 0.
};

}  // namespace

Result<> read_connections(ImportIntake& intake) {
  return MatrixReader(HELIO_TRY(WordFile::open(intake)), intake).read();
}

}  // namespace heliostat
