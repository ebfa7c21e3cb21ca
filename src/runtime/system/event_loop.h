// Waits for sockets, signals, time and other threads, with one system call a turn.
#pragma once

#include <sys/epoll.h>

#include <atomic>
#include <list>
#include <map>
#include <mutex>
#include <vector>

#include "runtime/system/doorbell.h"
#include "runtime/system/sockets.h"

namespace heliostat {

// Callbacks run inside wait(), so what they refer to must live until its last call. Only post() may be called
// from another thread. Sockets are non-blocking.
class EventLoop {
 public:
  using Callback = std::function<void()>;

  // Owns a socket, and calls back for as long as it has input. May be destroyed from within its callback, and
  // must be before its loop.
  class Watch {
   public:
    Watch(EventLoop& loop, Descriptor socket, Callback on_ready);
    Watch(const Watch&) = delete;
    Watch& operator=(const Watch&) = delete;
    ~Watch();

    // Also calls back, once, when the socket has room for output.
    void await_room();
    // Also calls back in each turn in which `has_work` holds. Another process that makes it hold must then
    // ring the loop's doorbell. Call it once at most.
    void poll(std::function<bool()> has_work);
    // Whether the socket itself has been the cause of a call, since this was last asked.
    bool take_socket_news() { return std::exchange(socket_news_, false); }

   private:
    friend class EventLoop;
    void ask_for(std::uint32_t events);
    void notify(std::uint32_t events);

    EventLoop& loop_;
    Descriptor socket_;
    Callback on_ready_;
    std::function<bool()> has_work_;
    std::uint32_t events_ = EPOLLIN;
    bool socket_news_ = false;
  };

  EventLoop();
  ~EventLoop();

  // Blocks until something happens or the time comes, then runs the callbacks of all that is ready. May
  // return early.
  void wait(Time until);
  // When the last wait() stopped blocking, or start_turn() was called.
  [[nodiscard]] Time woke_at() const { return woke_at_; }
  void start_turn();
  // While input comes more often than this, the loop looks for it once a period instead of being woken by it,
  // as a network card moderates its interrupts. Waking a thread costs its sender ten times what the message
  // does. Only from the loop's own thread.
  void moderate(Duration period);
  // Unless the period is zero, the loop turns only once in each while it has nothing to do at once. Input and
  // timers wait for that turn. Only from the loop's own thread.
  void doze(Duration period) { doze_period_ = period; }
  // Until then the loop looks for input every few tens of microseconds, and is not woken by it. It sleeps in
  // between, since a thread that spins or yields loses its core to any busy program for milliseconds.
  void hurry_until(Time end) { hurries_until_ = end; }
  void post(Callback work);
  // It is readable while a socket has input or work is posted, so another loop can watch this one.
  [[nodiscard]] int descriptor() const { return epoll_.get(); }
  // The page and the bell with which another process can open this loop's Doorbell.
  Result<std::pair<int, int>> doorbell();
  // Each turn looks at every polled watch, so they must be few.
  [[nodiscard]] bool may_poll_more() const { return polled_.size() < kMostPolled; }
  // Also unblocks the signal, unless it is a real-time one. Those must be blocked in every thread. They are
  // handled in order of arrival, and those that wait together in order of their numbers.
  void on_signal(int signal, Callback handler);

  // The host must be numeric. Takes one connection a wait(), so that a crowd queues in the kernel. Those
  // that gave up in that queue, as they do while a process is paused, are closed unread.
  Result<> listen(const Address& address, std::function<void(Descriptor)> on_accept);
  // The same on a Unix socket. False if the name cannot be had.
  bool listen_locally(std::string_view name, std::function<void(Descriptor)> on_accept);
  // Over TCP. Calls back exactly once.
  void connect(const Address& address, Duration patience, std::function<void(Result<Descriptor>)> on_done);
  // Another thread opens the connections. While it has any to open, this calls its roll, and returns for how
  // long the oldest call has gone unanswered.
  Duration dialling_lag(Time now);

 private:
  struct Listener;
  static constexpr std::size_t kMostPolled = 128;

  void control(int operation, const Descriptor& file, std::uint32_t events, void* tag);
  int look(Time until, Time now);
  [[nodiscard]] bool has_polled_work() const;
  bool serve_polled();
  void ring_by(Time until, Time now);
  void nap(Duration period, Time until, Time now) const;
  void note_input();
  void run_posted();
  void read_signals();
  SideThread& side_thread();

  Descriptor epoll_;
  Descriptor timer_;
  Descriptor bell_;  // Rung when work is posted.
  Descriptor doorbell_page_;
  std::optional<Doorbell> doorbell_;
  std::vector<Watch*> polled_;  // Null for one that has gone in this turn.
  Time rings_at_ = kNever;
  Time woke_at_;
  Duration nap_period_{};
  Duration doze_period_{};
  Time hurries_until_ = kLongAgo;
  Time input_at_ = kLongAgo;
  Time naps_until_ = kLongAgo;
  std::vector<epoll_event> ready_;
  std::size_t ready_count_ = 0;
  std::list<Listener> listeners_;
  std::map<int, Callback> real_time_handlers_;
  std::optional<Watch> real_time_signals_;
  std::mutex mutex_;
  std::vector<Callback> posted_;
  std::size_t dials_ = 0;  // Under way.
  std::atomic<Time> roll_called_at_ = kNever;
  std::optional<SideThread> side_thread_;  // Last, because its thread posts.
};

}  // namespace heliostat
