// Keeps a sender from taking all of its relays dark at once.
#pragma once

#include "control/planner/board/bars.h"
#include "control/planner/board/board.h"

namespace heliostat::planning {

// A sender's idle circuits relay its traffic until new ones take their ports. Where its other paths could not
// bridge the dark time without them, half of its ports move first, and the rest once those carry traffic.
// That is only for a sender that has had most circuits for a while, and so not for the steps of a collective.
// The placer and the front leave such a sender's needs to the auction. See journal/waves.md.
//
// `dark` is the sender's traffic for named pairs beyond their lit circuits.
[[nodiscard]] bool moves_in_waves(const Board& board, const Bars& bars, TorId src, Rate dark, Rate remainder);
// The same, by the board's row.
[[nodiscard]] bool moves_in_waves(const Board& board, const Bars& bars, TorId src);
// Whether the move takes a lit, idle circuit from a sender whose first wave has yet to light.
[[nodiscard]] bool waits_for_wave(const Board& board, const Bars& bars, std::span<const CrossConnect> move);

}  // namespace heliostat::planning
