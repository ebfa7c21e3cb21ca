#include "experiment/sim/process.h"

#include "base/check.h"

namespace heliostat {
namespace {

// A node may ask to be ticked again at once, to do long work in slices. No job has this many.
constexpr std::size_t kMostTicksAtOneInstant = 1'000'000;

}  // namespace

VirtualProcess::VirtualProcess(NodeId id, NodeFactory factory, const Directory& directory,
                               Conditions& conditions)
    : id_(id), factory_(std::move(factory)), links_(id, directory, conditions), disk_(id, conditions) {}

void VirtualProcess::boot(Time now, Incarnation incarnation) {
  HELIO_CHECK(!node_);
  Boot found{.now = now, .incarnation = incarnation, .disk = disk_.image(), .memo = memo_};
  found.kept = VirtualStore::extract(found.disk);
  auto made = factory_(std::move(found));
  if (!made) return give_up(now, made.error());
  node_ = *std::move(made);
  timer_ = now;
  own_due_ = next_work();
}

void VirtualProcess::stop(Time now) {
  links_.close(now);
  node_.reset();
  retiring_ = false;
  disk_.interrupt();
  store_ = {};
  timer_ = kNever;
  out_ = {};
  if (paused_) {
    mailbox_.gather();
    while (mailbox_.next_arrival() < now) mailbox_.take();
  }
  resume(now);
}

void VirtualProcess::retire(Time now) {
  if (!node_) return;
  node_->prepare_to_stop();
  retiring_ = true;
  timer_ = now;
  own_due_ = next_work();
}

void VirtualProcess::resume(Time now) {
  paused_ = false;
  free_at_ = std::max(free_at_, now);
  own_due_ = next_work();
}

void VirtualProcess::give_up(Time now, const Error& error) {
  notes_.push_back({now, id_, "stopped: " + error.message});
  stop(now);
}

Time VirtualProcess::next_work() const {
  return std::max(free_at_, std::min({timer_, links_.due(), disk_.due(), mailbox_.next_arrival()}));
}

void VirtualProcess::run_until(Time end) {
  mailbox_.gather();
  std::size_t ticks_at_this_instant = 0;
  for (own_due_ = next_work(); own_due_ < end;) {
    const Time now = own_due_;
    free_at_ = now;
    hand_over_input(now);
    if (node_) tick(now);
    own_due_ = next_work();
    ticks_at_this_instant = own_due_ == now ? ticks_at_this_instant + 1 : 0;
    HELIO_CHECK(ticks_at_this_instant < kMostTicksAtOneInstant);
  }
}

void VirtualProcess::hand_over_input(Time now) {
  if (disk_.due() <= now) {
    for (const DiskDone& done : disk_.collect(now)) report(now, done);
  }
  while (mailbox_.next_arrival() <= now) {
    Parcel parcel = mailbox_.take();
    if (!node_) continue;
    if (const Time ready = links_.receive(parcel); ready > parcel.arrives) {
      parcel.arrives = ready;
      mailbox_.put_back(std::move(parcel));
    } else if (parcel.message) {
      free_at_ += parcel.handling;
      node_->receive(now, parcel.from, std::move(*parcel.message), out_);
    } else {
      node_->disconnected(now, parcel.from);
    }
  }
}

void VirtualProcess::report(Time now, const DiskDone& done) {
  const std::optional<KeptPart> part = VirtualStore::part_of(done.id);
  if (!part) return node_->disk_done(now, done);
  if (const auto bytes = store_.finish(*part, done.error.empty())) node_->kept(now, *part, *bytes);
}

void VirtualProcess::tick(Time now) {
  timer_ = on_whole_microsecond(std::max(now, node_->tick(now, out_)));
  for (std::string& text : out_.notes) notes_.push_back({now, id_, std::move(text)});
  out_.notes.clear();
  if (out_.memo) memo_ = *std::exchange(out_.memo, std::nullopt);
  for (Envelope& envelope : out_.messages) {
    HELIO_CHECK(may_send(id_.role, envelope.message));
    const Bytes size = digest_.add(now, envelope.peer, envelope.message);
    links_.queue(envelope.peer, std::move(envelope.message), size);
  }
  out_.messages.clear();
  store_.write(out_.keep, out_.disk);
  if (!out_.disk.empty()) {
    for (DiskOp& op : out_.disk) {
      op.prepare();
      digest_.add(now, op);
    }
    disk_.submit(free_at_, out_.disk);
  }
  free_at_ = links_.flush(now, free_at_);
  if (const auto error = node_->failure()) return give_up(now, *error);
  if (retiring_ && node_->ready_to_stop()) stop(now);
}

}  // namespace heliostat
