#pragma once

#include <deque>
#include <functional>
#include <map>

#include "protocol/node.h"

namespace heliostat {

// One thing that a job asks of all replicas.
struct NoticeCall {
  RequestId id;  // Its messages take this id and those that follow.
  NoticeAction action = NoticeAction::kAnnounce;
  std::string job;
  bool replace = false;         // Withdraws the job's notices before it announces these.
  std::vector<Notice> notices;  // By the sender's clock.
  std::optional<Requester> by;  // For a replica that asks for an HTTP client.

  [[nodiscard]] std::size_t message_count() const;
};

// The leader's answer or, without a leader, that of the replica that took most.
struct NoticeResult {
  Outcome outcome = Outcome::kUnknown;  // kRefused is for a quota, and kUnknown if no replica answered.
  std::string text;
  std::uint64_t accepted = 0;  // The first so many notices.
  std::uint64_t withdrawn = 0;
  std::size_t replicas = 0;  // That carried out the whole call.
  std::optional<JobReadiness> readiness;
};

// A client that takes the calls of any number of jobs to every replica. Jobs take turns, a message each, and
// a job's calls keep their order. The messages are paced, so that they never pile up in front of a leader's
// other work. A replica that is down or slow holds up nobody, and catches up if it is soon back.
class NoticeSender : public Node {
 public:
  using Done = std::function<void(NoticeResult)>;

  // A call stops waiting for a replica that is silent for this long, or this far behind the leader.
  static constexpr Duration kPatience = 500ms;
  static constexpr Duration kKeptFor = 2s;  // After its end, for such a replica.
  static constexpr Duration kTimePerRow = 500ns;

  explicit NoticeSender(const std::vector<NodeId>& replicas);

  // `done` is called once, from within a later tick().
  void submit(Time now, NoticeCall call, Done done = {});
  // Reads the replicas' clocks now, so that the first call need not wait for that.
  void greet();
  [[nodiscard]] bool idle() const { return open_.empty(); }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  Time tick(Time now, Outbox& out) override;

 private:
  struct Progress {
    NoticeResult result{.outcome = Outcome::kDone};
    std::size_t answered = 0;  // Messages.
    bool leading = false;
  };

  struct OpenCall {
    NoticeCall call;
    Done done;
    Time submitted;
    std::vector<Progress> progress;  // In the order of `links_`.
    Time led_at = kNever;            // When a leader had answered all of it.
    Time ended = kNever;
  };

  // One message of a call.
  struct Part {
    std::shared_ptr<OpenCall> of;
    std::size_t index = 0;

    [[nodiscard]] RequestId id() const { return RequestId(of->call.id.value + index); }
    [[nodiscard]] bool withdraws() const { return of->call.replace && index == 0; }
    [[nodiscard]] std::span<const Notice> notices() const;
    [[nodiscard]] std::int64_t weight() const;
  };

  struct Link {
    std::size_t index = 0;
    NodeId replica;
    std::map<std::string, std::deque<Part>> waiting;  // By job. None is empty.
    std::string last_job;
    std::deque<Part> in_flight;
    Time send_at = kLongAgo;
    Duration clock_ahead{};
    int clock_readings_wanted = 0;  // Nothing else is sent meanwhile.
    bool greeting = false;          // Whether to read the clock even with nothing to send.
    Time ask_clock_at = kLongAgo;
    Time owes_since = kNever;  // An answer.
    bool down = false;
  };

  static void start_over(Link& link);
  static void drop_old_parts(Time now, Link& link);
  static Time send(Time now, Link& link, Outbox& out);
  static void send_next(Time now, Link& link, Outbox& out);
  // Returns when to look again, or nothing once it has ended the call.
  std::optional<Time> settle(Time now, OpenCall& open) const;

  std::vector<Link> links_;
  std::vector<std::shared_ptr<OpenCall>> open_;
  Time sweep_at_ = kLongAgo;
};

}  // namespace heliostat
