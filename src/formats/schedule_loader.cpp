// Gathers the lines of a schedule file into steps, and finds the conflicts between them.
#include <set>

#include "fabric/other_half.h"
#include "formats/schedule_file.h"
#include "formats/schedule_line.h"

namespace heliostat {
namespace {

constexpr std::size_t kMaxProblemsNamed = 100;
// The largest fabric takes 120 MB on one line, with every circuit committed, lit, pinned and in the target.
constexpr std::size_t kMaxShownWiringBytes = std::size_t{256} << 20;

class ScheduleLoader {
 public:
  ScheduleLoader(LineReader lines, const Fabric& fabric)
      : lines_(std::move(lines)),
        fabric_(fabric),
        wiring_(fabric),
        uses_(fabric.demand_aware.spines * fabric.tors) {}

  Result<Schedule> load(bool* shown_wiring) {
    const auto header = HELIO_TRY(lines_.next(kMaxShownWiringBytes));
    if (!header) return bad_input("{}:1: the file is empty, but needs at least a header", lines_.path());
    if (header->starts_with("Committed up to epoch"))
      return lines_.error("to apply what `schedule show` prints, save it with --json");
    if (*header == "{" || header->contains(R"("spines")")) {
      if (shown_wiring != nullptr) *shown_wiring = true;
      return load_shown_wiring(std::string(*header));
    }
    if (header->size() > kMaxLineBytes)
      return lines_.error("the line is longer than {} MiB", kMaxLineBytes >> 20);
    const auto object = HELIO_TRY(lines_.locate(parse_json_line(parser_, *header)));
    header_ = HELIO_TRY(lines_.locate(parse_schedule_header(object)));
    schedule_.staged = header_.staged;

    while (const auto text = HELIO_TRY(lines_.next())) {
      if (const Result<> added = add_line(*text); !added) problem("{}", added.error().message);
      if (size_ > kMaxScheduleChanges)
        return lines_.error("a schedule holds at most {} changes", kMaxScheduleChanges);
      if (problems_.size() == kMaxProblemsNamed) {
        problems_.push_back(lines_.error("too many problems; the rest was not checked").error().message);
        break;
      }
    }
    if (!problems_.empty()) return bad_input("{}", fmt::join(problems_, "\n"));
    close_step();
    return std::move(schedule_);
  }

 private:
  // A line of the file that used a port, and the ToR at the other end.
  struct Use {
    std::uint64_t line = 0;
    TorId peer;
  };
  struct PortUses {
    Use sends;
    Use receives;
    Use disconnected;
  };

  template <class... Args>
  void problem(fmt::format_string<Args...> format, Args&&... args) {
    if (problems_.size() == kMaxProblemsNamed) return;
    problems_.push_back(lines_.error(format, std::forward<Args>(args)...).error().message);
  }

  // One object, which a JSON tool may have spread over many lines.
  Result<Schedule> load_shown_wiring(std::string text) {
    const std::string place = fmt::format("{}:{}", lines_.path(), lines_.line_number());
    while (const auto line = HELIO_TRY(lines_.next(kMaxShownWiringBytes))) {
      if (text.append("\n").append(*line).size() > kMaxShownWiringBytes)
        return bad_input("{}: a wiring takes at most {} MiB", place, kMaxShownWiringBytes >> 20);
    }
    simdjson::dom::array spines;
    if (parser_.parse(text)["spines"].get(spines) != simdjson::SUCCESS) {
      return bad_input(
          "{}: each line must be one whole JSON object, unless the file is what `schedule show --json` "
          "prints",
          place);
    }
    Result<Schedule> schedule = parse_shown_wiring(spines, fabric_);
    if (!schedule) return bad_input("{}: {}", place, schedule.error().message);
    return schedule;
  }

  Result<> add_line(std::string_view text) {
    const auto object = HELIO_TRY(parse_json_line(parser_, text));
    const ScheduleLine line = HELIO_TRY(parse_schedule_line(object, fabric_));
    HELIO_TRY(enter_step(line));
    const std::size_t pairs = line.connect.size() + line.disconnect.size();
    size_ += std::max<std::size_t>(pairs, 1);
    for (const auto& [src, dst] : line.disconnect) disconnect({*line.spine, src, dst});
    for (const auto& [src, dst] : line.connect) connect({*line.spine, src, dst});
    if (schedule_.staged && line.spine && pairs == 0) only_named_.insert(*line.spine);
    return {};
  }

  Result<> enter_step(const ScheduleLine& line) {
    if (line.blackout && !schedule_.staged) return bad_input("only a staged schedule can ask for a blackout");
    const ScheduleStep* open = schedule_.steps.empty() ? nullptr : &schedule_.steps.back();
    if (open != nullptr && line.at < open->at) {
      return bad_input("time goes back: at_us is {} here, but {} on line {}", whole_us(line.at),
                       whole_us(open->at), step_line_);
    }
    if (open != nullptr && line.at == open->at && line.stage == stage_number_) {
      if (line.blackout == open->stage.blackout) return {};
      return bad_input("blackout differs from line {}, which is in the same stage", step_line_);
    }
    close_step();
    schedule_.steps.push_back({line.at, {.blackout = line.blackout}});
    step_line_ = lines_.line_number();
    stage_number_ = line.stage;
    return {};
  }

  void close_step() {
    if (schedule_.steps.empty()) return;
    std::vector<Change>& changes = schedule_.steps.back().stage.changes;
    changes.insert(changes.end(), connects_.begin(), connects_.end());
    connects_.clear();
    for (const Change& change : changes) {
      const std::optional<Change> other = other_half(wiring_[change.spine], change);
      wiring_.apply(change);
      if (other && fabric_.demand_aware.duplex) wiring_.apply(*other);
      only_named_.erase(change.spine);
    }
    schedule_.steps.back().only_named.assign(only_named_.begin(), only_named_.end());
    only_named_.clear();
  }

  void connect(const Circuit& circuit) {
    const auto [spine, src, dst] = circuit;
    if (!joins_two_tors(circuit)) return;
    PortUses& sender = uses(spine, src);
    PortUses& receiver = uses(spine, dst);
    if (in_step(sender.sends)) {
      return problem("spine {}: ToR {} cannot send to {}, as line {} has it send to {} at the same time",
                     spine, src, dst, sender.sends.line, sender.sends.peer);
    }
    if (in_step(receiver.receives)) {
      return problem(
          "spine {}: ToR {} cannot receive from {}, as line {} has it receive from {} at the same time",
          spine, dst, src, receiver.receives.line, receiver.receives.peer);
    }
    if (contradicts(sender.disconnected, circuit)) return;
    sender.sends = {lines_.line_number(), dst};
    receiver.receives = {lines_.line_number(), src};
    connects_.push_back({spine, src, dst});
  }

  // A port that the file has not connected may still hold a circuit in a live cluster, so that is allowed.
  void disconnect(const Circuit& circuit) {
    const auto [spine, src, dst] = circuit;
    if (!joins_two_tors(circuit)) return;
    PortUses& sender = uses(spine, src);
    if (in_step(sender.disconnected)) {
      return problem("spine {}: line {} already disconnects ToR {} at the same time", spine,
                     sender.disconnected.line, src);
    }
    if (const TorId held = wiring_[spine].dst_of(src); held != kNoTor && held != dst) {
      return problem("spine {}: cannot disconnect [{}, {}], as ToR {} sends to {} by then", spine, src, dst,
                     src, held);
    }
    if (contradicts(sender.sends, circuit)) return;
    sender.disconnected = {lines_.line_number(), dst};
    schedule_.steps.back().stage.changes.push_back({spine, src, kNoTor});
  }

  bool joins_two_tors(const Circuit& circuit) {
    if (circuit.src == circuit.dst)
      problem("spine {}: ToR {} cannot be joined to itself", circuit.spine, circuit.src);
    return circuit.src != circuit.dst;
  }

  bool contradicts(const Use& opposite, const Circuit& circuit) {
    if (!in_step(opposite) || opposite.peer != circuit.dst) return false;
    problem("spine {}: [{}, {}] is both connected and disconnected at the same time, here and on line {}",
            circuit.spine, circuit.src, circuit.dst, opposite.line);
    return true;
  }

  [[nodiscard]] bool in_step(const Use& use) const { return use.line >= step_line_; }

  PortUses& uses(SpineId spine, TorId tor) {
    return uses_[(spine.value - fabric_.first_spine(SpineKind::kDemandAware)) * fabric_.tors + tor.value];
  }

  LineReader lines_;
  const Fabric& fabric_;
  simdjson::dom::parser parser_;
  ScheduleHeader header_;
  Schedule schedule_;
  std::size_t size_ = 0;  // Changes, with an empty line counted as one.
  std::vector<std::string> problems_;

  Wiring wiring_;  // Before the open step.
  std::vector<PortUses> uses_;
  std::uint64_t step_line_ = 0;  // Where the open step began.
  std::int64_t stage_number_ = 0;
  std::vector<Change> connects_;  // They follow the open step's disconnects.
  std::set<SpineId> only_named_;  // By lines of the open step that change nothing.
};

}  // namespace

Result<Schedule> load_schedule(const std::filesystem::path& path, const Fabric& fabric, bool* shown_wiring) {
  return load_schedule(HELIO_TRY(LineReader::open(path)), fabric, shown_wiring);
}

Result<Schedule> load_schedule(LineReader lines, const Fabric& fabric, bool* shown_wiring) {
  return ScheduleLoader(std::move(lines), fabric).load(shown_wiring);
}

}  // namespace heliostat
