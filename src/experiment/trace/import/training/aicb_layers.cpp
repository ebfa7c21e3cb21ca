// AICB's workloads for SimAI: a line of settings, the number of layers, and then a line for each layer. That
// has its name, an unused number, "nanoseconds collective bytes" for each of its three passes, and the
// nanoseconds of its update.
#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/training/parallel_job.h"
#include "experiment/trace/import/training/placement.h"
#include "experiment/trace/import/word_file.h"
#include "formats/text/csv_reader.h"

namespace heliostat {
namespace {

constexpr std::int64_t kMostStages = 4096;
constexpr auto kWorkloadKinds =
    std::to_array<std::string_view>({"HYBRID_TRANSFORMER_FWD_IN_BCKWD", "HYBRID_TRANSFORMER", "MICRO"});

struct LayerPass {
  enum class Among : std::uint8_t { kTensor, kData, kExperts, kCopiesOfExpert };

  Duration compute{};
  std::optional<Collective> collective;
  Among among = Among::kTensor;
  Bytes bytes;

  friend bool operator==(const LayerPass&, const LayerPass&) = default;
};

struct ModelLayer {
  LayerPass forward;
  LayerPass input_gradient;
  LayerPass weight_gradient;
  Duration update{};
  std::uint64_t line = 0;
  bool is_of_iteration =
      false;  // AICB gives its name to work that is done once, and not for each microbatch.

  [[nodiscard]] bool repeats(const ModelLayer& other) const {
    return forward == other.forward && input_gradient == other.input_gradient;
  }
};

// A normalization that computes in both passes is one of the model's own layers.
bool is_work_of_iteration(std::string_view word, const ModelLayer& layer) {
  constexpr auto kStems = std::to_array<std::string_view>(
      {"grad", "moegrad", "embeddinggrad", "embeddingnorm", "crossentropy", "optimizer"});
  const std::string name = plain_name(word);
  if (name == "norm" || name == "layernorm")
    return layer.forward.compute <= 1ns || layer.input_gradient.compute <= 1ns;
  return std::ranges::any_of(kStems, [&](std::string_view stem) { return name.starts_with(stem); });
}

class LayerReader {
 public:
  LayerReader(ImportIntake& intake, LineReader lines) : intake_(intake), file_(intake, std::move(lines)) {}

  Result<> read() {
    if (intake_.options().training.expert_ranks)
      return bad_input("--expert-ranks is for AICB's CSV only: its text has the setting ep");
    HELIO_TRY(read_settings());
    std::vector<TorId> tors =
        HELIO_TRY(place_ranks(intake_.options(), ranks_ > 0 ? std::optional(ranks_) : std::nullopt));
    ranks_ = std::ssize(tors);
    if (ranks_ % (tensor_ * stages_) != 0 || ranks_ % (experts_ * stages_) != 0)
      return file_.lines().error(
          "{} ranks do not divide into {} stages, with tensor groups of {} and expert groups of {}", ranks_,
          stages_, tensor_, experts_);
    if (!HELIO_TRY(file_.next()) || file_.words().size() != 1)
      return file_.lines().error("the second line must give the number of layers");
    const std::int64_t declared = HELIO_TRY(file_.whole(file_.words()[0], "number of layers", INT64_MAX));
    std::int64_t found = 0;
    for (; HELIO_TRY(file_.next()); ++found) {
      if (std::cmp_greater(((7 * found) + (4 * microbatches_)) * stages_, kMaxRankActions))
        return file_.lines().error("the stages would take more than {} steps in all", kMaxRankActions);
      Result<ModelLayer> layer = parse_layer();
      if (layer)
        layers_.push_back(*std::move(layer));
      else
        HELIO_TRY(intake_.malformed(layer.error()));
    }
    HELIO_TRY(file_.check_count("layers", declared, found));
    HELIO_TRY(find_microbatches());
    StagePrograms programs(stages_);
    for (std::int64_t stage = 0; stage < stages_; ++stage) write_program(stage, programs[stage]);
    return add_parallel_job(intake_, std::move(tors), {}, programs);
  }

 private:
  using Program = std::vector<RankAction>;
  using Layers = std::span<const ModelLayer>;

  Result<> read_settings() {
    HELIO_TRY(file_.next());
    for (auto words = file_.words().subspan(1); !words.empty(); words = words.subspan(2)) {
      if (words.size() == 1) return file_.lines().error("{} has no value", in_quotes(words[0]));
      HELIO_TRY(take_setting(words[0], words[1]));
    }
    if (stages_ > kMostStages) return file_.lines().error("a job may have at most {} stages", kMostStages);
    if (stages_ > 1 && handed_on_ == Bytes())
      intake_.report().warnings.emplace_back(
          "the file gives no pp_comm, so its stages send each other nothing");
    return {};
  }

  Result<> take_setting(std::string_view word, std::string_view text) {
    const std::string name = plain_name(word);
    const std::string_view shown = word.substr(0, word.find(':'));
    const std::map<std::string_view, std::int64_t*> counts = {{"modelparallelnpugroup", &tensor_},
                                                              {"ep", &experts_},
                                                              {"expertparallelnpugroup", &experts_},
                                                              {"pp", &stages_},
                                                              {"ga", &microbatches_},
                                                              {"allgpus", &ranks_}};
    if (const auto count = counts.find(name); count != counts.end()) {
      *count->second = HELIO_TRY(file_.whole(text, shown, kMaxRanks));
      if (*count->second == 0) return file_.lines().error("{} must be at least 1", shown);
    } else if (name == "ppcomm") {
      handed_on_ = Bytes(HELIO_TRY(file_.whole(text, shown, kMaxRowBytes.value)));
    } else if (name == "checkpoints" || name == "checkpointinitiates") {
      if (text != "0")
        return file_.lines().error("{} must be 0: layers that are computed again cannot be imported", shown);
    } else if (name == "mode" && (text == "0" || text == "1")) {
      trains_ = text == "0";
    } else if (name != "vpp") {  // AICB puts a stage's number of layers there.
      return file_.lines().error("unknown setting {} {}", in_quotes(shown), in_quotes(text));
    }
    return {};
  }

  [[nodiscard]] Result<LayerPass> parse_pass(std::size_t first_word, LayerPass::Among usual) const {
    const auto words = file_.words().subspan(first_word);
    LayerPass pass{.compute = HELIO_TRY(file_.time(words[0], "compute time", 1))};
    pass.bytes = Bytes(HELIO_TRY(file_.whole(words[2], "bytes", kMaxRowBytes.value)));
    const std::string name = plain_name(words[1]);
    if (name == "none") return pass;
    using enum LayerPass::Among;
    for (const Collective kind : all_values<Collective>()) {
      for (const auto& [suffix, among] :
           {std::pair("", usual), {"ep", kExperts}, {"dpep", kCopiesOfExpert}}) {
        if (name == plain_name(name_of(kind)) + suffix)
          return LayerPass{pass.compute, kind, among, pass.bytes};
      }
    }
    return file_.lines().error("unknown collective {}", in_quotes(words[1]));
  }

  [[nodiscard]] Result<ModelLayer> parse_layer() const {
    if (file_.words().size() != 12)
      return file_.lines().error(
          "expected 12 words: a name, -1, three times `nanoseconds collective bytes`, and nanoseconds");
    ModelLayer layer{.line = file_.lines().line_number()};
    layer.forward = HELIO_TRY(parse_pass(2, LayerPass::Among::kTensor));
    layer.input_gradient = HELIO_TRY(parse_pass(5, LayerPass::Among::kTensor));
    layer.weight_gradient = HELIO_TRY(parse_pass(8, LayerPass::Among::kData));
    layer.update = HELIO_TRY(file_.time(file_.words()[11], "update time", 1));
    layer.is_of_iteration = is_work_of_iteration(file_.words()[0], layer);
    return layer;
  }

  // The file lists a stage's layers once for each microbatch, with a few other lines before and after. Only a
  // pipeline has to know where each microbatch begins.
  Result<> find_microbatches() {
    constexpr std::int64_t kMostOtherLines = 64;
    if (stages_ == 1) microbatches_ = 1;
    if (stages_ > 1 && find_microbatches_by_role()) return {};
    const std::int64_t lines = std::ssize(layers_);
    for (each_ = lines / microbatches_; each_ > 0 && lines - (each_ * microbatches_) <= kMostOtherLines;
         --each_) {
      for (before_ = 0; before_ + (each_ * microbatches_) <= lines; ++before_) {
        if (microbatches_are_alike()) return {};
      }
    }
    return intake_.error_at(
        {.line = 1},
        bad_input("ga is {}, but the file does not repeat its layers so many times", microbatches_).error());
  }

  // A single microbatch has no repeats to tell it by. So the other lines are known by their names, and those
  // in front also by having no forward pass, for which AICB writes 1 ns.
  bool find_microbatches_by_role() {
    const auto first = std::ranges::find_if(layers_, [](const ModelLayer& layer) {
      return !layer.is_of_iteration && (layer.forward.compute > 1ns || layer.forward.collective);
    });
    auto end = layers_.end();
    while (end != first && end[-1].is_of_iteration) --end;
    before_ = first - layers_.begin();
    each_ = (end - first) / microbatches_;
    return each_ > 0 && (end - first) % microbatches_ == 0 && microbatches_are_alike();
  }

  [[nodiscard]] bool microbatches_are_alike() const {
    const Layers all = Layers(layers_).subspan(before_, each_ * microbatches_);
    return std::ranges::equal(all.subspan(each_), all.first(all.size() - each_), &ModelLayer::repeats);
  }

  // Ranks are numbered as Megatron does: by tensor group, then expert group, then copy of the model, then
  // stage.
  [[nodiscard]] RankGroups groups(LayerPass::Among among) const {
    const std::int64_t stage = ranks_ / stages_;
    if (among == LayerPass::Among::kTensor) return {tensor_, 1};
    if (among == LayerPass::Among::kData) return {stage / tensor_, tensor_};
    // With too few tensor groups to go round, each rank has experts of its own.
    const std::int64_t stride = stage % (tensor_ * experts_) == 0 ? tensor_ : 1;
    if (among == LayerPass::Among::kExperts) return {experts_, stride};
    return {stage / (experts_ * stride), experts_ * stride};
  }

  void write_pass(const ModelLayer& layer, const LayerPass& pass, RankAction::Kind kind,
                  Program& program) const {
    write_compute(pass.compute, program);
    if (pass.collective && pass.bytes > Bytes())
      program.push_back({.kind = kind,
                         .collective = *pass.collective,
                         .groups = groups(pass.among),
                         .bytes = pass.bytes,
                         .line = layer.line});
  }

  static void write_compute(Duration time, Program& program) {
    if (program.empty() || program.back().kind != RankAction::Kind::kCompute) program.emplace_back();
    program.back().time = std::min(program.back().time + time, 2 * kMaxTraceLength);
  }

  void write_forward(Layers layers, Program& program) const {
    for (const ModelLayer& layer : layers)
      write_pass(layer, layer.forward, RankAction::Kind::kCollective, program);
  }

  void write_backward(Layers layers, Program& program) const {
    for (const ModelLayer& layer : layers | std::views::reverse) {
      write_pass(layer, layer.input_gradient, RankAction::Kind::kCollective, program);
      write_pass(layer, layer.weight_gradient, RankAction::Kind::kOverlappedCollective, program);
      write_compute(layer.update, program);
    }
  }

  // Once the pipeline is full, a stage takes one microbatch forward and one backward in turn.
  void write_program(std::int64_t stage, Program& program) const {
    const Layers layers = layers_;
    const auto exchange = [&](RankAction::Kind kind, int stages_ahead) {
      if (stage + stages_ahead >= 0 && stage + stages_ahead < stages_)
        program.push_back({.kind = kind, .bytes = handed_on_, .stages_ahead = stages_ahead, .line = 1});
    };
    const auto microbatch = [&](std::int64_t number) {
      return layers.subspan(before_ + (number * each_), each_);
    };
    write_forward(layers.first(before_), program);
    for (std::int64_t forward = 0, backward = 0; backward < microbatches_;) {
      if (forward < microbatches_ && forward - backward < stages_ - stage) {
        exchange(RankAction::Kind::kReceive, -1);
        write_forward(microbatch(forward++), program);
        exchange(RankAction::Kind::kSend, 1);
      } else {
        if (trains_) exchange(RankAction::Kind::kReceive, 1);
        write_backward(microbatch(backward++), program);
        if (trains_) exchange(RankAction::Kind::kSend, -1);
      }
    }
    const Layers last = layers.subspan(before_ + (each_ * microbatches_));
    write_forward(last, program);
    write_backward(last, program);
    write_backward(layers.first(before_), program);
  }

  ImportIntake& intake_;
  WordFile file_;
  std::int64_t ranks_ = 0;
  std::int64_t tensor_ = 1;  // Both are the ranks in such a group.
  std::int64_t experts_ = 1;
  std::int64_t stages_ = 1;
  std::int64_t microbatches_ = 1;
  Bytes handed_on_;  // By each rank, for each microbatch.
  bool trains_ = true;
  std::vector<ModelLayer> layers_;
  std::int64_t before_ = 0;  // Lines before the first microbatch, and in each.
  std::int64_t each_ = 0;
};

}  // namespace

// Either form may stand under a title.
Result<> read_aicb(ImportIntake& intake) {
  LineReader lines = HELIO_TRY(LineReader::open(intake.options().input));
  std::optional<Error> unknown;
  std::vector<std::string_view> words;
  for (std::uint64_t titles = 0; titles <= kMaxTitleLines;) {
    const std::optional<std::string_view> line = HELIO_TRY(lines.next());
    if (!line) break;
    split_words(*line, words);
    if (words.empty() || words[0].starts_with('#')) continue;
    const bool has_layers = std::ranges::count(kWorkloadKinds, plain_name(words[0]), plain_name) > 0;
    if (has_layers || begins_aicb_calls(*line)) {
      lines.put_back(*line);
      if (has_layers) return LayerReader(intake, std::move(lines)).read();
      return read_aicb_calls(intake, std::move(lines));
    }
    if (titles++ == 0)
      unknown = lines
                    .error("the workload's kind is {}, and not one of {}; nor has it a column comm_type",
                           in_quotes(words[0]), fmt::join(kWorkloadKinds, ", "))
                    .error();
  }
  return unknown ? std::unexpected(*unknown) : lines.error("the file is empty");
}

}  // namespace heliostat
