#pragma once

#include <functional>
#include <memory>

#include "experiment/sim/digest.h"
#include "experiment/sim/virtual_disk.h"
#include "experiment/sim/virtual_links.h"
#include "experiment/sim/virtual_store.h"

namespace heliostat {

using NodeFactory = std::function<Result<std::unique_ptr<Node>>(Boot)>;

struct Note {
  Time at;
  NodeId node;
  std::string text;
};

// The place where one node runs in virtual time: its input, timer and disk, through all its boots.
// It works in turns: it takes all the input that has come, ticks, and sends. The next turn waits until the
// handling of those messages is over.
// One thread at a time; other processes touch only its mailbox.
class VirtualProcess {
 public:
  VirtualProcess(NodeId id, NodeFactory factory, const Directory& directory, Conditions& conditions);

  // The process must be stopped. A node that cannot be made leaves it so, with a note that says why.
  void boot(Time now, Incarnation incarnation);
  // Does nothing if it is stopped already.
  void stop(Time now);
  // Asks the node to prepare to stop, and stops it once it is ready.
  void retire(Time now);
  // As a power cut does. The process must be stopped.
  void erase_memo() { memo_.clear(); }
  // A paused process does nothing, and its input waits.
  void pause() { paused_ = true; }
  void resume(Time now);

  // When it next has work. Only while no process runs.
  [[nodiscard]] Time due() const {
    return paused_ ? kNever : std::max(free_at_, std::min(own_due_, mailbox_.next_posted()));
  }
  // Does all its work before `end`. Everything that arrives by then must have been posted.
  void run_until(Time end);

  [[nodiscard]] Mailbox& mailbox() { return mailbox_; }
  [[nodiscard]] NodeId id() const { return id_; }
  [[nodiscard]] Node* node() const { return node_.get(); }  // Null while it is stopped.
  [[nodiscard]] DiskImage& disk() { return disk_.image(); }
  // Of every message and disk operation that its nodes have put out, and when.
  [[nodiscard]] std::uint64_t digest() const { return digest_.value(); }
  [[nodiscard]] const std::vector<Note>& notes() const { return notes_; }

 private:
  [[nodiscard]] Time next_work() const;
  void hand_over_input(Time now);
  void report(Time now, const DiskDone& done);
  void tick(Time now);
  void give_up(Time now, const Error& error);

  Mailbox mailbox_;
  Time own_due_ = kNever;  // next_work(), kept beside what else due() reads.
  Time free_at_;           // The end of its last turn, or of its last pause.
  bool paused_ = false;

  alignas(kCacheLineBytes) NodeId id_;
  NodeFactory factory_;
  std::unique_ptr<Node> node_;
  Time timer_ = kNever;
  Outbox out_;
  VirtualLinks links_;
  VirtualDisk disk_;
  VirtualStore store_;
  std::string memo_;
  bool retiring_ = false;
  Digest digest_;
  std::vector<Note> notes_;
};

}  // namespace heliostat
