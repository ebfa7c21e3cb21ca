#include "runtime/net/acceptor.h"

#include "runtime/net/local_socket.h"
#include "runtime/system/clock.h"
#include "runtime/system/process.h"

namespace heliostat {

Acceptor::Acceptor(EventLoop& loop, const TlsContext& tls, NetCounters& counters, Admit admit)
    : loop_(loop), tls_(tls), counters_(counters), admit_(std::move(admit)) {}

Result<> Acceptor::listen(const Address& address) {
  return loop_.listen(address, [this](Descriptor socket) { accept(std::move(socket)); });
}

void Acceptor::listen_locally() {
  const std::string name = random_local_name();
  if (loop_.listen_locally(name, [this](Descriptor socket) { accept(std::move(socket)); }))
    local_name_ = name;
}

void Acceptor::accept(Descriptor socket) {
  // The oldest goes, not the newest, so that idle connections cannot keep real peers out.
  if (waiting_.size() >= share_of_descriptors(8, kMostWaiting)) refuse(waiting_.begin());
  const auto stranger = waiting_.insert(waiting_.end(), {nullptr, clock_now() + kHandshakePatience});
  stranger->connection = std::make_unique<Connection>(loop_, std::move(socket), tls_, false, counters_);
  stranger->connection->on_ready([this, stranger] { stranger->shaking ? serve(stranger) : greet(stranger); });
}

void Acceptor::greet(Place stranger) {
  const int socket = stranger->connection->socket();
  switch (peek_opening(socket)) {
    case Opening::kNothingYet:
      return;
    case Opening::kQuery:
      return std::exchange(stranger->answered, true) ? refuse(stranger)
                                                     : answer_local_query(socket, local_name_);
    case Opening::kClosed:
      return stranger->answered ? void(waiting_.erase(stranger)) : refuse(stranger);
    case Opening::kHandshake:
      stranger->shaking = true;
      return serve(stranger);
  }
}

void Acceptor::serve(Place stranger) {
  if (steps_left_ == 0) return;  // Its input stays, so the loop calls again.
  --steps_left_;
  if (!stranger->connection->exchange()) return refuse(stranger);
  if (!stranger->connection->peer()) return;
  if (!admit_(stranger->connection)) return refuse(stranger);
  waiting_.erase(stranger);
}

void Acceptor::refuse(Place stranger) {
  ++counters_.refused[Refusal::kHandshake];
  waiting_.erase(stranger);
}

Time Acceptor::end_turn(Time now) {
  steps_left_ = kStepsPerTurn;
  while (!waiting_.empty() && waiting_.front().deadline <= now) refuse(waiting_.begin());
  return waiting_.empty() ? kNever : waiting_.front().deadline;
}

}  // namespace heliostat
