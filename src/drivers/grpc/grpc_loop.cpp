#include "drivers/grpc/grpc_loop.h"

#include <fcntl.h>
#include <sys/timerfd.h>

#include <future>

#include "runtime/system/clock.h"

namespace heliostat {

GrpcLoop::Alarm::~Alarm() {
  const std::scoped_lock lock(loop_.mutex_);
  loop_.alarms_.erase({at_, this});
}

void GrpcLoop::Alarm::ring_by(Time time) {
  const std::scoped_lock lock(loop_.mutex_);
  if (time >= at_) return;
  loop_.alarms_.erase({std::exchange(at_, time), this});
  loop_.alarms_.emplace(time, this);
  if (time < loop_.timer_at_) loop_.set_timer(time);
}

GrpcLoop::GrpcLoop()
    : timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      timer_watch_(events_, Descriptor(timer_), [this] { timer_rang_ = true; }) {}

GrpcLoop::~GrpcLoop() { halt(); }

void GrpcLoop::join(EventLoop& host, Work on_wake) {
  halt();
  thread_id_ = std::this_thread::get_id();
  in_host_.emplace(host, Descriptor(fcntl(events_.descriptor(), F_DUPFD_CLOEXEC, 0)),
                   [this, on_wake = std::move(on_wake)] {
                     turn(kLongAgo);
                     if (std::exchange(woken_, false) && on_wake) on_wake();
                   });
}

void GrpcLoop::halt() {
  thread_ = {};
  in_host_.reset();
}

void GrpcLoop::run_alone() {
  if (thread_.joinable()) return;
  halt();
  thread_id_ = std::thread::id();
  thread_ = std::jthread([this](const std::stop_token& stop) {
    thread_id_ = std::this_thread::get_id();
    const std::stop_callback interrupt(stop, [this] { post([] {}); });
    while (!stop.stop_requested()) turn(kNever);
  });
}

void GrpcLoop::dispatch_and_wait(const Work& work) {
  if (is_here()) return work();
  const auto done = std::make_shared<std::promise<void>>();
  post([&work, done] {
    work();
    done->set_value();
  });
  done->get_future().wait();
}

bool GrpcLoop::wake() {
  if (!is_here() || !in_turn_ || !in_host_) return false;
  return woken_ = true;
}

// Alarms come after the sockets, so that a process that was paused reads its answers before it gives them up.
void GrpcLoop::turn(Time until) {
  in_turn_ = true;
  events_.wait(until);
  if (std::exchange(timer_rang_, false)) ring_alarms();
  // An ending may add another.
  for (std::size_t at = 0; at < endings_.size(); ++at) std::exchange(endings_[at], nullptr)();
  endings_.clear();
  in_turn_ = false;
}

void GrpcLoop::ring_alarms() {
  const Time now = clock_now();
  std::unique_lock lock(mutex_);
  timer_at_ = kLongAgo;  // The timer is set once, afterwards.
  // One that asks again for a time that has passed must not keep the loop from its sockets.
  for (std::size_t left = alarms_.size(); left > 0 && !alarms_.empty() && alarms_.begin()->first <= now;
       --left) {
    Alarm& alarm = *alarms_.extract(alarms_.begin()).value().second;
    alarm.at_ = kNever;
    lock.unlock();
    Work{alarm.ring_}();  // A copy, since it may destroy the alarm.
    lock.lock();
  }
  set_timer(alarms_.empty() ? kNever : alarms_.begin()->first);
}

// Setting the timer also makes it unreadable again.
void GrpcLoop::set_timer(Time time) {
  timer_at_ = time;
  const Time now = clock_now();
  const Duration delay = time == kNever ? 0s : std::max(time, now + 1ns) - now;
  const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  timerfd_settime(timer_, 0, &setting, nullptr);
}

}  // namespace heliostat
