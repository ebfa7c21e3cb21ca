#pragma once

#include <deque>
#include <functional>
#include <optional>
#include <string>

#include "fabric/layout.h"
#include "runtime/cluster/access.h"

namespace heliostat {

// How much of the waiting bulk a turn of the loop takes.
enum class BulkShare : std::uint8_t { kLeast, kSome, kAll };

// Bulk messages that have been read, and wait undecoded until control has been seen to.
class BulkQueue {
 public:
  struct Sender {
    NodeId id;
    std::optional<ClientProof> client;
  };
  using Deliver = std::function<void(const Sender& from, std::string_view bytes)>;

  [[nodiscard]] bool empty() const { return waiting_.empty(); }
  [[nodiscard]] bool has_any_from(NodeId peer) const;
  void add(Time now, Sender from, std::string_view bytes);
  // Hands over the oldest. `deliver` may not add.
  void serve(BulkShare share, const Deliver& deliver);

 private:
  struct Waiting {
    Sender from;
    Time since;
    std::size_t size = 0;
  };

  std::deque<Waiting> waiting_;
  std::string bytes_;
  std::size_t served_bytes_ = 0;
};

}  // namespace heliostat
