// AICB's workloads for real clusters: a CSV of the calls that each rank makes. A line like "[rank0 ~
// rank127]" or
// "[ pp_stage0: [rank0, rank1] ]" may head each stage. The calls before the first of two epoch_end set the
// job up.
#include <charconv>
#include <cmath>

#include "experiment/trace/import/training/parallel_job.h"
#include "experiment/trace/import/training/placement.h"
#include "formats/text/csv_reader.h"

namespace heliostat {
namespace {

// The number after the last `word` in the text.
std::optional<std::int64_t> number_after(std::string_view word, std::string_view text) {
  const std::size_t at = text.rfind(word);
  std::int64_t number = -1;
  if (at != std::string_view::npos)
    std::from_chars(text.data() + at + word.size(), text.data() + text.size(), number);
  return number >= 0 && number < kMaxRanks ? std::optional(number) : std::nullopt;
}

// A spreadsheet may have put it in quotes.
bool is_stage_title(std::string_view line) {
  return (trim(line).starts_with('[') || trim(line).starts_with("\"[")) && line.contains("rank");
}

// AICB also has PyTorch's names for the forms that take one tensor.
Result<Collective> parse_call(std::string_view name) {
  if (plain_name(name) == "allgatherintotensor") return Collective::kAllGather;
  if (plain_name(name) == "reducescattertensor") return Collective::kReduceScatter;
  return parse_collective(name);
}

std::int64_t place_in_group(std::int64_t rank, const RankGroups& groups, std::int64_t stage_ranks) {
  const std::int64_t in_earlier_stages = groups.across_stages ? rank / stage_ranks * groups.size : 0;
  return in_earlier_stages + (rank / groups.stride % groups.size);
}

class CallReader {
 public:
  explicit CallReader(ImportIntake& intake) : intake_(intake) {}

  Result<> read(LineReader lines) {
    const std::string_view first = HELIO_TRY(lines.next()).value_or("");
    if (is_stage_title(first))
      HELIO_TRY(lines.locate(begin_stage(first)));
    else
      lines.put_back(first);
    const std::vector<CsvColumn> columns = {
        {{"comm_type"}},   {{"comm_group"}},        {{"comm_group_size"}, false},
        {{"msg_size"}},    {{"additional"}, false}, {{"count"}, false},
        {{"src"}, false},  {{"dst"}, false},        {{"_elapsed_time"}, false},
        {{"algbw"}, false}};
    CsvReader csv = HELIO_TRY(CsvReader::open(std::move(lines), columns));
    for (std::size_t rows = 0; HELIO_TRY(csv.next_of_any_width()); ++rows) {
      if (rows == kMaxRankActions)
        return csv.lines().error("a workload may have at most {} calls", kMaxRankActions);
      const bool is_title = trim(csv.fields().front()).starts_with('[');
      HELIO_TRY(is_title ? csv.lines().locate(begin_stage(fmt::format("{}", fmt::join(csv.fields(), ","))))
                         : take_call(csv));
    }
    return finish();
  }

 private:
  enum CallColumn : std::uint8_t {
    kType,
    kGroup,
    kGroupSize,
    kMessage,
    kRemark,
    kCount,
    kSender,
    kReceiver,
    kElapsed,
    kSpeed
  };
  struct Call {
    RankAction action;  // A collective's has no stride yet, and a size of 0 if the file gives none.
    std::string group;
  };
  struct Stage {
    std::vector<Call> calls;
    std::vector<std::size_t> epoch_ends;
    bool awaits_gradient = false;  // Its last row was a receive from the next stage.
  };

  Result<> begin_stage(std::string_view title) {
    const std::optional<std::int64_t> last_rank = number_after("rank", title);
    if (!last_rank) return bad_input("{} names no ranks", in_quotes(title));
    ranks_ = std::max(ranks_.value_or(0), *last_rank + 1);
    stage_ = number_after("pp_stage", title).value_or(0);
    return stages_.try_emplace(stage_).second ? Result<>() : bad_input("stage {} is listed twice", stage_);
  }

  // pandas turns None into nan in a column of numbers.
  static bool is_none(const CsvReader& csv, CallColumn column) {
    const std::string word = plain_name(csv.text(column));
    return csv.text(column).empty() || word == "none" || word == "nan";
  }

  // A workload counts nanoseconds. The log of a run, which also gives each call's speed, counts milliseconds.
  Result<> take_computation(const CsvReader& csv, Stage& stage) {
    if (is_none(csv, kElapsed)) return {};
    const double unit = is_none(csv, kSpeed) ? 1 : 1e6;
    const double time =
        HELIO_TRY(csv.parse(kElapsed, parse_decimal, static_cast<double>(kMaxTraceLength.count()) / unit));
    stage.calls.push_back({{.time = Duration(std::llround(time * unit)), .line = csv.lines().line_number()}});
    computes_ = true;
    return {};
  }

  Result<> take_call(const CsvReader& csv) {
    HELIO_TRY(csv.check_width());
    const auto after_prefix = [&](CallColumn column) {
      return csv.text(column).substr(csv.text(column).find('.') + 1);
    };
    const auto word = [&](CallColumn column) { return plain_name(after_prefix(column)); };
    const auto number = [&](CallColumn column, std::int64_t most, std::int64_t otherwise) {
      return is_none(csv, column) ? Result<std::int64_t>(otherwise) : csv.parse(column, parse_whole, most);
    };
    Stage& stage = stages_[stage_];
    const std::string type = word(kType);
    if (type == "epochend") stage.epoch_ends.push_back(stage.calls.size());
    const bool awaited_gradient = std::exchange(stage.awaits_gradient, false);
    if (type == "epochend") return {};
    if (type == "computation") return take_computation(csv, stage);
    if (HELIO_TRY(number(kCount, INT64_MAX, 1)) != 1)
      return csv.lines().error("count must be 1; this looks like a summary, and not a workload");
    RankAction action{.bytes = Bytes(HELIO_TRY(csv.parse(kMessage, parse_whole, kMaxRowBytes.value))),
                      .line = csv.lines().line_number()};
    const std::string remark = word(kRemark);
    if (type == "isend" || type == "irecv") {
      if (remark != type.substr(1) + "next" && remark != type.substr(1) + "prev")
        return csv.lines().error("additional: {} names neither the next stage nor the previous one",
                                 in_quotes(csv.text(kRemark)));
      action.kind = type == "isend" ? RankAction::Kind::kSend : RankAction::Kind::kReceive;
      action.stages_ahead = remark.ends_with("next") ? 1 : -1;
      stage.awaits_gradient = remark == "recvnext";
      // A full pipeline posts these two together, so the send does not wait for the receive.
      const bool goes_first = awaited_gradient && remark == "sendnext";
      stage.calls.insert(stage.calls.end() - (goes_first ? 1 : 0), Call{action});
      return {};
    }
    action.kind = RankAction::Kind::kCollective;
    if (type == "barrier") {
      action.bytes = Bytes();
    } else {
      action.collective = HELIO_TRY(csv.lines().locate(parse_call(after_prefix(kType)), csv.name(kType)));
    }
    action.groups.size = HELIO_TRY(number(kGroupSize, kMaxRanks, 0));
    if (action.collective == Collective::kBroadcast || action.collective == Collective::kScatter)
      action.groups.root = HELIO_TRY(number(kSender, kMaxRanks, 0));
    if (action.collective == Collective::kReduce || action.collective == Collective::kGather)
      action.groups.root = HELIO_TRY(number(kReceiver, kMaxRanks, 0));
    std::int64_t& largest = group_sizes_[word(kGroup)];
    largest = std::max(largest, action.groups.size);
    std::int64_t& highest = highest_roots_[word(kGroup)];
    highest = std::max(highest, action.groups.root);
    stage.calls.push_back({action, word(kGroup)});
    return {};
  }

  std::int64_t size_of(const std::string& group) { return std::max<std::int64_t>(group_sizes_[group], 1); }

  Result<RankGroups> groups_of(const Call& call, std::int64_t stage_ranks) {
    const std::int64_t stated = call.action.groups.size;
    if (stated == 1) return RankGroups();
    const std::int64_t tensor = size_of("tpgroup");
    const std::int64_t experts = tensor * size_of("epgroup");
    const std::map<std::string_view, RankGroups> known = {{"tpgroup", {tensor, 1}},
                                                          {"dpgroup", {stage_ranks / tensor, tensor}},
                                                          {"epgroup", {experts / tensor, tensor}},
                                                          {"eptpgroup", {experts, 1}},
                                                          {"epdpgroup", {stage_ranks / experts, experts}},
                                                          {"all", {stage_ranks, 1, true}},
                                                          {"ppgroup", {1, 1, true}},
                                                          {"embeddinggroup", {tensor, 1}}};
    const auto found = known.find(call.group);
    if (found == known.end()) return bad_input("unknown comm_group {}", in_quotes(call.group));
    if (call.group.starts_with("ep") && group_sizes_["epgroup"] == 0)
      return bad_input("no comm_group_size says how many ranks an ep_group has; give --expert-ranks N");
    RankGroups groups = found->second;
    groups.root = call.action.groups.root;
    const std::int64_t size = groups.size * (groups.across_stages ? std::ssize(stages_) : 1);
    if (size == 0 || stage_ranks % (groups.size * groups.stride) != 0 || (stated != 0 && stated != size)) {
      return bad_input("a {} of {} ranks does not fit a file of {} stages with {} ranks each", call.group,
                       stated, stages_.size(), stage_ranks);
    }
    if (size == 1 && group_sizes_[call.group] == 0 && !call.group.starts_with("ep"))
      return bad_input("no comm_group_size says how many ranks a {} has", call.group);
    if (const std::int64_t ranks = stage_ranks * std::ssize(stages_); groups.root >= ranks)
      return bad_input("its root is {}, but the job has only {} ranks", groups.root, ranks);
    // A root that is no place in its group shows that such groups' roots are ranks of the job, as PyTorch's
    // are.
    if (highest_roots_[call.group] >= size) groups.root = place_in_group(groups.root, groups, stage_ranks);
    return groups;
  }

  // AICB gives None as the size of every expert group.
  Result<> size_expert_groups() {
    const std::optional<std::int64_t> given = intake_.options().training.expert_ranks;
    if (!given) return {};
    if (std::ranges::none_of(group_sizes_, [](const auto& group) { return group.first.starts_with("ep"); }))
      return bad_input("--expert-ranks does not apply: the file has no groups of experts");
    const std::int64_t stated = std::exchange(group_sizes_["epgroup"], *given);
    if (stated == 0 || stated == *given) return {};
    return bad_input("its ep_group has {} ranks, but --expert-ranks is {}", stated, *given);
  }

  Result<> finish() {
    if (stages_.empty()) return {};
    if (const Result<> sized = size_expert_groups(); !sized) return intake_.error_at({}, sized.error());
    if (!ranks_ && group_sizes_["dpgroup"] > 0)
      ranks_ = std::min(size_of("dpgroup") * size_of("tpgroup"), kMaxRanks);
    std::vector<TorId> tors = HELIO_TRY(place_ranks(intake_.options(), ranks_));
    if (stages_.rbegin()->first >= std::ssize(stages_) || tors.size() % stages_.size() != 0)
      return intake_.error_at(
          {}, bad_input("some stage is missing: it has {} stages, for {} ranks", stages_.size(), tors.size())
                  .error());
    StagePrograms setup(stages_.size());
    StagePrograms iteration(stages_.size());
    for (const auto& [number, stage] : stages_) {
      for (std::size_t index = 0; const Call& call : stage.calls) {
        const Result<RankGroups> groups = groups_of(call, std::ssize(tors) / std::ssize(stages_));
        if (!groups) return intake_.error_at({.line = call.action.line}, groups.error());
        const bool sets_up = stage.epoch_ends.size() > 1 && index++ < stage.epoch_ends.front();
        (sets_up ? setup : iteration)[number].emplace_back(call.action).groups = *groups;
      }
    }
    if (std::ranges::all_of(setup, [](const auto& program) { return program.empty(); })) setup.clear();
    if (!computes_)
      intake_.report().warnings.emplace_back(
          "the file gives no times for computing, so the job only communicates");
    return add_parallel_job(intake_, std::move(tors), setup, iteration);
  }

  ImportIntake& intake_;
  std::map<std::int64_t, Stage> stages_;
  std::int64_t stage_ = 0;
  std::optional<std::int64_t> ranks_;
  bool computes_ = false;
  std::map<std::string, std::int64_t> group_sizes_;
  std::map<std::string, std::int64_t> highest_roots_;
};

}  // namespace

bool begins_aicb_calls(std::string_view line) {
  return is_stage_title(line) || plain_name(line).contains("commtype");
}

Result<> read_aicb_calls(ImportIntake& intake, LineReader lines) {
  return CallReader(intake).read(std::move(lines));
}

}  // namespace heliostat
