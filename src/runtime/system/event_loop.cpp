#include "runtime/system/event_loop.h"

#include <sys/eventfd.h>
#include <sys/prctl.h>
#include <sys/signalfd.h>
#include <sys/socket.h>
#include <sys/timerfd.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <span>
#include <system_error>
#include <thread>

#include "runtime/system/clock.h"
#include "runtime/system/tcp.h"

namespace heliostat {
namespace {

constexpr std::size_t kMostEventsPerTurn = 256;  // The kernel hands out the rest first in the next.
constexpr Duration kPauseAfterFailedAccept = 50ms;

}  // namespace

EventLoop::Watch::Watch(EventLoop& loop, Descriptor socket, Callback on_ready)
    : loop_(loop), socket_(std::move(socket)), on_ready_(std::move(on_ready)) {
  loop_.control(EPOLL_CTL_ADD, socket_, events_, this);
}

EventLoop::Watch::~Watch() {
  // Closing is not enough: a child that is starting may hold the socket open.
  epoll_ctl(loop_.epoll_.get(), EPOLL_CTL_DEL, socket_.get(), nullptr);
  for (epoll_event& event : std::span(loop_.ready_).first(loop_.ready_count_)) {
    if (event.data.ptr == this) event.data.ptr = nullptr;
  }
  if (has_work_) std::ranges::replace(loop_.polled_, this, nullptr);
}

void EventLoop::Watch::poll(std::function<bool()> has_work) {
  has_work_ = std::move(has_work);
  loop_.polled_.push_back(this);
}

void EventLoop::Watch::await_room() { ask_for(EPOLLIN | EPOLLOUT); }

void EventLoop::Watch::ask_for(std::uint32_t events) {
  if (std::exchange(events_, events) != events) loop_.control(EPOLL_CTL_MOD, socket_, events, this);
}

void EventLoop::Watch::notify(std::uint32_t events) {
  if ((events & EPOLLOUT) != 0) ask_for(EPOLLIN);
  socket_news_ = socket_news_ || events != 0;
  Callback{on_ready_}();  // A copy, since it may destroy the watch.
}

struct EventLoop::Listener {
  Listener(EventLoop& loop, Descriptor socket, std::function<void(Descriptor)> callback)
      : watch(loop, std::move(socket), [this] { accept(); }), on_accept(std::move(callback)) {}

  void accept() {
    Descriptor accepted(accept4(watch.socket_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (accepted.get() >= 0) return has_given_up(accepted.get()) ? void() : on_accept(std::move(accepted));
    if (errno == EAGAIN || errno == ECONNABORTED) return;
    watch.ask_for(0);  // Most likely out of descriptors, so trying again at once would spin.
    resume_at = clock_now() + kPauseAfterFailedAccept;
  }

  Watch watch;
  std::function<void(Descriptor)> on_accept;
  Time resume_at = kNever;
};

EventLoop::EventLoop()
    : epoll_(epoll_create1(EPOLL_CLOEXEC)),
      timer_(timerfd_create(CLOCK_MONOTONIC, TFD_CLOEXEC)),
      bell_(eventfd(0, EFD_CLOEXEC)),
      ready_(kMostEventsPerTurn) {
  // Each ring is an edge, so neither has to be read.
  control(EPOLL_CTL_ADD, timer_, EPOLLIN | EPOLLET, &timer_);
  control(EPOLL_CTL_ADD, bell_, EPOLLIN | EPOLLET, &bell_);
}

EventLoop::~EventLoop() = default;

void EventLoop::control(int operation, const Descriptor& file, std::uint32_t events, void* tag) {
  epoll_event event{.events = events, .data = {.ptr = tag}};
  if (epoll_ctl(epoll_.get(), operation, file.get(), &event) != 0)
    throw std::system_error(errno, std::system_category(), "cannot watch a descriptor");
}

void EventLoop::wait(Time until) {
  constexpr Duration kHurriedNap = 50us;
  const Time now = clock_now();
  for (Listener& listener : listeners_) {
    if (now >= listener.resume_at) {
      listener.resume_at = kNever;
      listener.watch.ask_for(EPOLLIN);
    }
    until = std::min(until, listener.resume_at);
  }
  if (doze_period_ > 0s && until > now) {
    nap(doze_period_, kNever, now);
    until = now;
  } else if (now < std::max(naps_until_, hurries_until_)) {
    nap(now < hurries_until_ ? kHurriedNap : nap_period_, std::exchange(until, now), now);
  }
  const int count = look(until, now);
  start_turn();
  bool had_input = false;
  ready_count_ = static_cast<std::size_t>(std::max(count, 0));
  for (const epoll_event& event : std::span(ready_).first(ready_count_)) {
    if (event.data.ptr == &timer_) {
      rings_at_ = kNever;
    } else if (event.data.ptr == &bell_) {
      run_posted();
    } else if (event.data.ptr != nullptr) {
      had_input = true;
      static_cast<Watch*>(event.data.ptr)->notify(event.events);
    }
  }
  ready_count_ = 0;
  if (serve_polled() || had_input) note_input();
}

// Fills `ready_`, and returns how many events it holds.
int EventLoop::look(Time until, Time now) {
  int count = -1;
  if (until > now && !has_polled_work()) {
    ring_by(until, now);
    if (doorbell_) doorbell_->will_sleep();
    if (!has_polled_work()) count = epoll_wait(epoll_.get(), ready_.data(), kMostEventsPerTurn, -1);
    if (doorbell_) doorbell_->woke();
  }
  // The end of a pause also interrupts the wait, however much input has come meanwhile.
  return count >= 0 ? count : epoll_wait(epoll_.get(), ready_.data(), kMostEventsPerTurn, 0);
}

bool EventLoop::has_polled_work() const {
  return std::ranges::any_of(polled_, [](Watch* watch) { return watch != nullptr && watch->has_work_(); });
}

bool EventLoop::serve_polled() {
  bool served = false;
  // A callback may add watches, and destroy any.
  for (std::size_t at = 0, count = polled_.size(); at < count; ++at) {
    if (polled_[at] == nullptr || !polled_[at]->has_work_()) continue;
    served = true;
    polled_[at]->notify(0);
  }
  std::erase(polled_, nullptr);
  return served;
}

Result<std::pair<int, int>> EventLoop::doorbell() {
  if (!doorbell_) {
    Descriptor bell(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK));
    if (bell.get() < 0) return system_failure("make", "a doorbell");
    doorbell_page_ = HELIO_TRY(SharedMemory::make_file(sizeof(Doorbell::Sleep)));
    doorbell_ = HELIO_TRY(Doorbell::open(doorbell_page_, std::move(bell)));
    control(EPOLL_CTL_ADD, doorbell_->bell(), EPOLLIN | EPOLLET, nullptr);
  }
  return std::pair(doorbell_page_.get(), doorbell_->bell().get());
}

void EventLoop::moderate(Duration period) {
  nap_period_ = period;
  prctl(PR_SET_TIMERSLACK, 1);  // Or each nap may be 50 microseconds longer.
}

// A nap is stretched a little to end at `until`, which saves waking twice.
void EventLoop::nap(Duration period, Time until, Time now) const {
  const Time end = until < woke_at_ + period * 5 / 4 ? until : woke_at_ + period;
  if (end > now) std::this_thread::sleep_for(end - now);
}

void EventLoop::note_input() {
  const bool soon = woke_at_ - std::exchange(input_at_, woke_at_) < nap_period_;
  if (soon || woke_at_ < naps_until_) naps_until_ = woke_at_ + 2 * nap_period_;
}

void EventLoop::start_turn() { woke_at_ = clock_now(); }

// Setting a timer is slow in a virtual machine, so an earlier setting is left to ring for nothing. A timeout
// on epoll_wait() would set one each turn.
void EventLoop::ring_by(Time until, Time now) {
  if (until >= rings_at_) return;
  rings_at_ = until;
  const Duration delay = until - now;
  const itimerspec setting{.it_value = {.tv_sec = delay / 1s, .tv_nsec = (delay % 1s).count()}};
  timerfd_settime(timer_.get(), 0, &setting, nullptr);
}

void EventLoop::post(Callback work) {
  std::unique_lock lock(mutex_);
  posted_.push_back(std::move(work));
  if (posted_.size() > 1) return;
  lock.unlock();
  eventfd_write(bell_.get(), 1);
}

void EventLoop::run_posted() {
  std::unique_lock lock(mutex_);
  const std::vector<Callback> batch = std::exchange(posted_, {});
  lock.unlock();
  for (const Callback& work : batch) work();
}

SideThread& EventLoop::side_thread() { return side_thread_ ? *side_thread_ : side_thread_.emplace(); }

void EventLoop::on_signal(int signal, Callback handler) {
  sigset_t signals;
  sigemptyset(&signals);
  if (signal >= SIGRTMIN) {
    // One reader takes them all. With a handler, two threads could take one each and overtake each other.
    real_time_handlers_[signal] = std::move(handler);
    for (const auto& [number, each] : real_time_handlers_) sigaddset(&signals, number);
    real_time_signals_.emplace(*this, Descriptor(signalfd(-1, &signals, SFD_NONBLOCK | SFD_CLOEXEC)),
                               [this] { read_signals(); });
    return;
  }
  side_thread().on_signal(signal, [this, handler = std::move(handler)] { post(handler); });
  sigaddset(&signals, signal);
  pthread_sigmask(SIG_UNBLOCK, &signals, nullptr);
}

void EventLoop::read_signals() {
  for (signalfd_siginfo taken{}; read(real_time_signals_->socket_.get(), &taken, sizeof taken) > 0;)
    real_time_handlers_.at(static_cast<int>(taken.ssi_signo))();
}

Result<> EventLoop::listen(const Address& address, std::function<void(Descriptor)> on_accept) {
  Descriptor socket = HELIO_TRY(open_listener(address));
  listeners_.emplace_back(*this, std::move(socket), std::move(on_accept));
  return {};
}

bool EventLoop::listen_locally(std::string_view name, std::function<void(Descriptor)> on_accept) {
  std::optional<Descriptor> socket = open_local_listener(name);
  if (!socket) return false;
  listeners_.emplace_back(*this, *std::move(socket), std::move(on_accept));
  return true;
}

void EventLoop::connect(const Address& address, Duration patience,
                        std::function<void(Result<Descriptor>)> on_done) {
  const auto finish = [this, on_done = std::move(on_done)](Result<Descriptor> socket) {
    post([this, on_done, held = std::make_shared<Result<Descriptor>>(std::move(socket))] {
      --dials_;
      on_done(std::move(*held));
    });
  };
  ++dials_;
  side_thread().dial(address, patience, finish);
}

Duration EventLoop::dialling_lag(Time now) {
  if (dials_ == 0) return 0s;
  if (const Time called_at = roll_called_at_; called_at != kNever) return now - called_at;
  roll_called_at_ = now;
  side_thread().post([this] { roll_called_at_ = kNever; });
  return 0s;
}

}  // namespace heliostat
