#include "control/planner/explain.h"

namespace heliostat::planning {
namespace {

double in_gbps(Rate rate) { return static_cast<double>(rate.value) / static_cast<double>(gbps(1).value); }

std::string_view condition_of(const Board& board, Wire wire) {
  if (board.down(wire.lane)) return "carries nothing, as the spine is out of use";
  if (!board.usable(wire.lane) && !board.lit(wire)) return "waits for a switch that does not answer";
  if (board.failed(wire)) return "carries nothing, as one of its ports has failed";
  if (board.stuck(wire)) return "is stuck behind a ToR that has not released the port";
  if (holds(board.log().drafted(wire.src), wire.lane)) return "waits for its stage";
  if (board.gone(wire.src) || board.gone(wire.dst))
    return "joins a dead ToR, and yields to any pair that needs it";
  if (!board.lit(wire)) return "is dark while it moves";
  if (board.ports().cost(sender(wire.src), wire.lane) == 0)
    return "is lit, and free for any pair that needs it";
  if (is_guess(board.ports().cost(sender(wire.src), wire.lane)))
    return "is lit on a guess, and yields to any pair with traffic";
  return "is lit";
}

std::string describe_demand(const Board& board, TorPair pair) {
  if (board.gone(pair.src))
    return fmt::format("ToR {} has stopped reporting, and is taken for dead. Its demand is unknown.",
                       pair.src);
  const Fabric& fabric = board.fabric();
  const PairState state = board.demand().state(pair);
  std::string text =
      fmt::format("ToR {} {} {:.1f} Gb/s for ToR {}", pair.src,
                  board.stale(pair.src) ? "has stopped reporting. It last reported" : "reports",
                  in_gbps(state.demand.rate), pair.dst);
  if (state.demand.share != kAlways) text += fmt::format(" during {}% of the time", state.demand.share);
  const Rate bar = board.bars().of(pair);
  text += state.wanted == 0
              ? fmt::format(", under the {:.1f} Gb/s that earns a circuit.", in_gbps(bar))
              : fmt::format(", which earns {} circuit{}.", state.wanted, state.wanted == 1 ? "" : "s");
  if (const Rate threshold = fabric.planner.threshold(fabric.link); bar < threshold) {
    text += fmt::format(" The load on the other spines has lowered the bar from {:.1f} to {:.1f} Gb/s.",
                        in_gbps(threshold), in_gbps(bar));
  }
  if (state.guess.circuits > state.wanted)
    text += fmt::format(" It is expected to need {} soon.", state.guess.circuits);
  return text;
}

}  // namespace

std::string describe_pair(const Board& board, TorPair pair) {
  std::string text = describe_demand(board, pair);
  const LaneSet lanes = board.ports().lanes_of(pair);
  if (lanes == 0) text += " The pair has no circuit.";
  for_each_lane(lanes, [&](Lane lane) {
    const Wire wire{lane, pair.src, pair.dst};
    text += fmt::format(" Its {}circuit on spine {} {}.", board.pinned(wire) ? "pinned " : "",
                        board.log().spine_of(lane), condition_of(board, wire));
  });
  return text;
}

}  // namespace heliostat::planning
