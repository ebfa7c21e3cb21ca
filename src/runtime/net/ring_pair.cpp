#include "runtime/net/ring_pair.h"

namespace heliostat {

RingPair::RingPair(EventLoop& loop, int socket, std::string& unsent) : socket_(socket) {
  if (!unsent.empty() || !loop.may_poll_more() || !offer(loop)) unsent += '\0';
}

Result<> RingPair::offer(EventLoop& loop) {
  const auto [page, bell] = HELIO_TRY(loop.doorbell());
  const Descriptor file = HELIO_TRY(Ring::make_file());
  Ring ring = HELIO_TRY(Ring::open(file));
  if (!send_descriptors(socket_, std::array{file.get(), page, bell})) return system_failure("pass", "a ring");
  inward_ = std::move(ring);
  return {};
}

Result<bool> RingPair::take_offer() {
  if (offer_taken_) return true;
  std::optional<std::vector<Descriptor>> files = HELIO_TRY(receive_descriptors(socket_));
  if (!files) return false;
  offer_taken_ = true;
  if (files->empty() || !inward_) return true;
  if (files->size() != 3) return failed("its shared memory did not arrive; too many files may be open");
  outward_ = HELIO_TRY(Ring::open((*files)[0]));
  doorbell_ = HELIO_TRY(Doorbell::open((*files)[1], std::move((*files)[2])));
  return true;
}

std::size_t RingPair::write(std::string_view bytes) {
  const std::size_t count = outward_->write(bytes);
  if (count > 0) doorbell_->ring();
  return count;
}

std::size_t RingPair::read(std::span<char> into) {
  const std::size_t count = inward_->read(into);
  if (count > 0 && inward_->writer_wants_room()) doorbell_->ring();
  return count;
}

}  // namespace heliostat
