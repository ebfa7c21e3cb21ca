#include "formats/text/chunks.h"

#include <deque>
#include <future>

namespace heliostat {
namespace {

constexpr std::size_t kChunksInFlight = 8;

}  // namespace

Result<> read_chunks(LineReader& lines, const std::function<ChunkDelivery(LineReader chunk)>& parse,
                     std::optional<char> stop_at) {
  using Turn = std::shared_future<Result<>>;
  const auto read_chunk = [&](LineReader chunk, Turn previous) -> Result<> {
    ChunkDelivery deliver = parse(std::move(chunk));
    if (previous.valid())
      HELIO_TRY(std::exchange(previous, {}).get());  // Lets go, or the chain would only grow.
    return deliver();
  };

  std::deque<Turn> turns;
  while (std::optional<LineReader> chunk = HELIO_TRY(lines.next_chunk(stop_at))) {
    turns.push_back(
        std::async(std::launch::async, read_chunk, *std::move(chunk), turns.empty() ? Turn() : turns.back()));
    if (turns.size() < kChunksInFlight) continue;
    HELIO_TRY(turns.front().get());
    turns.pop_front();
  }
  return turns.empty() ? Result<>() : turns.back().get();
}

}  // namespace heliostat
