// The thread on which gRPC's connections live. It is usually no thread of its own, but a guest of a process's
// main loop, so that a message passes from its socket to its reader with no wake-up in between.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <set>
#include <thread>

#include "runtime/system/event_loop.h"

namespace heliostat {

// It must outlive all that uses it. Whoever waits for it must not hold a lock that its callbacks take.
class GrpcLoop {
 public:
  using Work = std::function<void()>;

  // Calls back once, on the loop's thread, when the earliest time that was asked for has come. It must be
  // destroyed on that thread, or when the loop has stopped.
  class Alarm {
   public:
    Alarm(GrpcLoop& loop, Work ring) : loop_(loop), ring_(std::move(ring)) {}
    Alarm(const Alarm&) = delete;
    Alarm& operator=(const Alarm&) = delete;
    ~Alarm();

    void ring_by(Time time);  // From any thread.

   private:
    friend class GrpcLoop;
    GrpcLoop& loop_;
    Work ring_;
    Time at_ = kNever;
  };

  GrpcLoop();
  ~GrpcLoop();

  // Takes its turns within those of `host`, whose thread this must be called on. If wake() was called during
  // one of them, `on_wake` follows it.
  void join(EventLoop& host, Work on_wake = nullptr);
  // Takes no more turns for now. Only from the host's thread, or from any other than its own.
  void halt();
  // Leaves any host, and runs on a thread of its own.
  void run_alone();

  // These four may be called from any thread.
  void post(Work work) { events_.post(std::move(work)); }
  // Does the work at once if this is the loop's thread, and posts it if not.
  void dispatch(Work work) { is_here() ? work() : post(std::move(work)); }
  void dispatch_and_wait(const Work& work);
  // Asks for `on_wake`. Returns false, and does nothing, unless it is called from a turn within a host.
  bool wake();

  // The rest is for the loop's thread.
  [[nodiscard]] bool is_here() const { return thread_id_ == std::this_thread::get_id(); }
  [[nodiscard]] bool in_turn() const { return in_turn_; }
  // For writing, so that all that a turn has for one socket leaves in one packet.
  void at_end_of_turn(Work work) { endings_.push_back(std::move(work)); }
  EventLoop& events() { return events_; }

 private:
  void turn(Time until);
  void ring_alarms();
  void set_timer(Time time);

  EventLoop events_;
  int timer_;
  EventLoop::Watch timer_watch_;
  std::mutex mutex_;  // Guards the next two, and each alarm's time.
  std::set<std::pair<Time, Alarm*>> alarms_;
  Time timer_at_ = kNever;
  std::vector<Work> endings_;
  bool timer_rang_ = false;
  bool in_turn_ = false;
  bool woken_ = false;
  std::atomic<std::thread::id> thread_id_;
  std::optional<EventLoop::Watch> in_host_;
  std::jthread thread_;
};

}  // namespace heliostat
