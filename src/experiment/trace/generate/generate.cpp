#include "experiment/trace/generate/generate.h"

#include <algorithm>

#include "experiment/trace/generate/hot_spots.h"
#include "experiment/trace/generate/layers.h"
#include "experiment/trace/generate/patterns.h"
#include "experiment/trace/generate/training.h"

namespace heliostat {
namespace {

constexpr Micros kWindow = 10ms;
// Until the first circuits are lit, the hot spots take all the room that the background would.
constexpr Micros kBackgroundStart = 50ms;

Result<> refuse_idle_options(const Workload& workload, bool with_notices) {
  const std::string_view shape = name_of(workload.shape);
  const bool is_pattern = pattern_of(workload.shape).has_value();
  const bool is_training = workload.shape == Shape::kTraining;
  if (!is_training && (with_notices || workload.bad_notices > 0))
    return bad_input("`{}` has no notices; `training` has", shape);
  if (!is_training && std::ranges::count(workload.rough.items, true) > 0)
    return bad_input("`{}` has no rough kinds; `training` has", shape);
  if (is_training && workload.pair_links)
    return bad_input("`training` has no rate of a pair to set; --load multiplies its traffic");
  if (!is_pattern && !is_training && (workload.width || workload.pair_links))
    return bad_input("`{}` has no width or rate of a pair to set; --load multiplies its traffic", shape);
  if ((is_pattern || is_training) && !workload.weights.empty())
    return bad_input("`{}` does not draw pairs by weight", shape);
  if (workload.shape != Shape::kFlap && workload.period) return bad_input("`{}` has no period", shape);
  return {};
}

Result<std::vector<std::unique_ptr<Layer>>> layers_of(Scene& scene) {
  const Workload& workload = scene.workload;
  std::vector<std::unique_ptr<Layer>> layers;
  const auto add_hot_spots = [&](const HotSpots::Settings& settings, double background_links = 10) {
    layers.push_back(std::make_unique<HotSpots>(workload, settings));
    layers.push_back(make_small_pairs(workload));
    layers.push_back(make_background(background_links, kBackgroundStart));
  };
  switch (workload.shape) {
    case Shape::kDrift:
      add_hot_spots({});
      break;
    case Shape::kShift:
      add_hot_spots({.together = 1});
      break;
    case Shape::kSqueeze:
      add_hot_spots({.mean_circuits = 11, .most_circuits = 14, .together = 0.2}, 21);
      break;
    case Shape::kOverload:
      add_hot_spots({.mean_circuits = 12, .most_circuits = 24});
      break;
    case Shape::kNoisy:
      add_hot_spots({.profile = HotSpots::Profile::kNoisy});
      break;
    case Shape::kRamps:
      add_hot_spots({.profile = HotSpots::Profile::kRamp});
      break;
    case Shape::kBursts:
      add_hot_spots({});
      layers.push_back(make_bursts(30));
      break;
    case Shape::kUniform:
      layers.push_back(make_small_pairs(workload));
      layers.push_back(make_background(15, 0us, 0.1));
      break;
    case Shape::kFlows:
      layers.push_back(make_flows(100));
      break;
    case Shape::kIncast:
      layers.push_back(make_incasts(2));
      break;
    case Shape::kTraining:
      layers.push_back(HELIO_TRY(make_training(workload)));
      layers.push_back(make_small_pairs(workload));
      layers.push_back(make_background(10, kBackgroundStart));
      break;
    default:
      layers.push_back(HELIO_TRY(make_pattern(scene)));
      if (const double links = pattern_of(workload.shape)->background_links; links > 0)
        layers.push_back(make_background(links, kBackgroundStart));
  }
  return layers;
}

}  // namespace

Result<> generate_trace(const Workload& workload, const RowSink& sink, const NoticeSink& notices) {
  HELIO_TRY(refuse_idle_options(workload, bool(notices)));
  Scene scene{.workload = workload, .random = Random(workload.seed)};
  scene.pairs = workload.weights.empty() ? PairPicker::zipf(workload.tors, scene.random)
                                         : HELIO_TRY(PairPicker::from_file(workload.weights, workload.tors));
  const std::vector<std::unique_ptr<Layer>> layers = HELIO_TRY(layers_of(scene));
  const Micros length(whole_us(workload.length));
  std::uint64_t line = 1;
  for (Micros from = 0us; from < length; from += kWindow) {
    scene.rows.clear();
    scene.notices.clear();
    for (const auto& layer : layers) layer->fill(scene, from, std::min(from + kWindow, length));
    std::ranges::stable_sort(scene.rows, {}, &TraceRow::start);
    for (TraceRow& row : scene.rows) {
      if (row.bytes == Bytes(0)) continue;
      row.line = ++line;
      HELIO_TRY(sink(row));
    }
    if (!notices) continue;
    std::ranges::stable_sort(scene.notices, {}, &TraceNotice::at);
    for (const TraceNotice& notice : scene.notices) HELIO_TRY(notices(notice));
  }
  return {};
}

}  // namespace heliostat
