#include "control/planner/board/explain.h"
#include "fabric/key_units.h"

namespace heliostat::planning {
namespace {

std::string_view condition_of(const Board& board, CrossConnect circuit, SpineSet reaching) {
  const Conditions& conditions = board.conditions();
  if (holds(conditions.down, circuit.spine)) return "carries nothing, as the spine is out of use";
  if (!conditions.usable(circuit.spine) && !board.lit(circuit))
    return "waits for a switch that does not answer";
  if (holds(conditions.failed[sender(circuit.src)] | conditions.failed[receiver(circuit.dst)], circuit.spine))
    return "carries nothing, as one of its ports has failed, or its switch cannot reach one of the ToRs, or "
           "one has no carrier";
  if (holds(conditions.drained[sender(circuit.src)] | conditions.drained[receiver(circuit.dst)],
            circuit.spine))
    return "is on a drained port, and goes once its traffic has another way";
  if (holds(conditions.stuck[receiver(circuit.dst)], circuit.spine))
    return "is stuck behind a ToR that has not released the port";
  if (holds(board.draft().drafted(circuit.src), circuit.spine)) return "waits for its stage";
  if (conditions.gone(circuit.src) || conditions.gone(circuit.dst))
    return board.pinned(circuit) ? "joins a dead ToR"
                                 : "joins a dead ToR, and yields to any pair that needs it";
  if (!board.lit(circuit)) return "is dark while it moves";
  if (!holds(reaching, circuit.spine))
    return "carries nothing, as its switch cannot reach one of the ToRs, or one has no carrier";
  if (is_spare(board.ports().cost(sender(circuit.src), circuit.spine)))
    return "is lit, and free for any pair that needs it";
  if (is_spare(board.ports().own_cost(sender(circuit.src), circuit.spine)))
    return "is lit for the sake of its reverse";
  if (is_guess(board.ports().cost(sender(circuit.src), circuit.spine)))
    return "is lit on a guess, and yields to any pair with traffic";
  return "is lit";
}

// How many pairs the row names, if it may have left others out for lack of room. Otherwise 0.
std::size_t named_in_full_row(const Board& board, const Row& row) {
  const auto named = static_cast<std::size_t>(
      std::ranges::count_if(row.pairs, [](const PairEntry& entry) { return entry.rate != ShortRate(); }));
  return row.remainder != ShortRate() && named >= most_light_row_entries(board.spines()) ? named : 0;
}

std::string describe_demand(const Board& board, Worth bar, TorPair pair) {
  const Conditions& conditions = board.conditions();
  if (conditions.gone(pair.src))
    return fmt::format("ToR {} has stopped reporting, and is taken for dead. Its demand is unknown.",
                       pair.src);
  const Fabric& fabric = board.fabric();
  const Row& row = board.row(pair.src);
  const PairEntry entry = row.find(pair.dst);
  const int wanted = board.scale().claim(pair.src, entry).wanted(bar);
  std::string text =
      fmt::format("ToR {} {} ", pair.src,
                  conditions.stale(pair.src) ? "has stopped reporting. It last reported" : "reports");
  if (const std::size_t named = named_in_full_row(board, row); named > 0 && entry.rate == ShortRate()) {
    text += fmt::format(
        "only {} pairs by name, and {:.1f} Gb/s for all the rest. ToR {} is not among the {}, "
        "which have circuits or are heavier, and come first.",
        named, in_gbps(row.remainder), pair.dst, named);
  } else {
    text += fmt::format("{:.1f} Gb/s for ToR {}", in_gbps(entry.rate), pair.dst);
    if (entry.share != kAlways) text += fmt::format(" during {}% of the time", entry.share);
    text += wanted == 0 ? fmt::format(", under the {:.1f} Gb/s that earns a circuit.",
                                      in_gbps(board.scale().rate_of(bar)))
                        : fmt::format(", which earns {} circuit{}.", wanted, wanted == 1 ? "" : "s");
  }
  if (bar < board.threshold()) {
    text += fmt::format(" The load on the other spines has lowered the bar from {:.1f} to {:.1f} Gb/s.",
                        in_gbps(fabric.planner.threshold(fabric.link)), in_gbps(board.scale().rate_of(bar)));
  }
  if (entry.guessed > wanted) text += fmt::format(" It is expected to need {} soon.", entry.guessed);
  return text;
}

}  // namespace

Explanation describe_pair(const Board& board, Worth bar, TorPair pair, SpineSet reaching) {
  Explanation answer{.text = describe_demand(board, bar, pair), .threshold = board.scale().rate_of(bar)};
  if (!board.conditions().gone(pair.src)) {
    const PairEntry entry = board.row(pair.src).find(pair.dst);
    answer.demand = Demand{entry.rate, entry.share}.mean();
    answer.circuits_wanted = board.scale().claim(pair.src, entry).wanted(bar);
  }
  std::string& text = answer.text;
  const SpineSet spines = board.ports().spines_of(pair);
  if (spines == 0) text += " The pair has no circuit.";
  if (const SpineSet joining = board.ports().joining(pair, board.all_spines());
      joining != 0 && joining != board.all_spines())
    text += fmt::format(" The cabling joins it on {} of the {} spines.", count(joining), board.spines());
  const Conditions& conditions = board.conditions();
  const SpineSet carrying = reaching & ~(conditions.down | conditions.failed[sender(pair.src)] |
                                         conditions.failed[receiver(pair.dst)]);
  for_each_spine(spines, [&](Spine spine) {
    const CrossConnect circuit{spine, pair.src, pair.dst};
    text += fmt::format(" Its {}circuit on spine {} {}.", board.pinned(circuit) ? "pinned " : "",
                        board.draft().id_of(spine), condition_of(board, circuit, reaching));
    answer.circuits.push_back(
        {board.draft().id_of(spine), board.lit(circuit) && holds(carrying, spine), board.pinned(circuit)});
  });
  return answer;
}

}  // namespace heliostat::planning
