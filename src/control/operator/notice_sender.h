#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

// One thing that a job asks of the controller.
struct NoticeCall {
  RequestId id;
  NoticeAction action = NoticeAction::kChange;
  std::string job;
  bool withdraws = false;       // The job's earlier notices, in one step with taking the first of these.
  std::vector<Notice> notices;  // By the sender's clock.
  std::optional<Requester> by;  // For a replica that asks for an HTTP client.
  bool fenced = true;           // As in NoticeRequest.
};

struct NoticeResult {
  Outcome outcome = Outcome::kUnknown;  // kRefused is for a quota. After kUnknown the call is safe to repeat.
  std::string text;
  std::uint64_t accepted = 0;  // The first so many notices. After kUnknown, perhaps more or fewer.
  std::uint64_t withdrawn = 0;
  std::size_t replicas = 0;  // At least so many have stored it.
  std::optional<JobReadiness> readiness;
  LogMark committed;  // Of the last part that was taken.
};

// A client that takes the calls of any number of jobs to the leader, and to the next one if that falls. Jobs
// take turns, a message each. The messages are paced, so that they never pile up in front of its other work.
class NoticeSender : public Node {
 public:
  using Done = std::function<void(NoticeResult)>;

  // A call ends unknown once no replica has answered for the first, or no leader for the second.
  static constexpr Duration kPatience = 500ms;
  static constexpr Duration kPatienceForLeader = 3s;
  static constexpr Duration kTimePerRow = 500ns;

  explicit NoticeSender(const std::vector<NodeId>& replicas);

  // `done` is called once, from within a later receive() or tick().
  void submit(Time now, NoticeCall call, Done done = {});
  // Looks for the leader now, so that the first call need not wait for that.
  void greet() { greeting_ = true; }
  [[nodiscard]] bool idle() const { return open_.empty(); }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void held_up(Time now, Duration span) override;
  Time tick(Time now, Outbox& out) override;

 private:
  struct OpenCall {
    NoticeCall call;
    Done done;
    Time submitted;
    std::size_t sent = 0;  // Notices.
    NoticeResult result;
    bool ended = false;
    Patience listening{kPatience};
  };
  using CallPointer = std::shared_ptr<OpenCall>;

  // A message that awaits its answer.
  struct Part {
    RequestId id;
    CallPointer of;
    std::size_t end = 0;  // In its call's notices.
    std::int64_t weight = 0;
  };

  struct Replica {
    Duration clock_ahead{};
    int clock_readings = 0;  // Since its connection last broke.
    Time read_at = kLongAgo;
  };

  struct Leader {
    NodeId node;
    Token term;
  };

  void note_clock(Time now, NodeId from, const OperatorReply& reply, Outbox& out);
  void take_answer(Time now, OperatorReply reply);
  void start_over(std::optional<Leader> leader);
  static void ask_for_clock(Time now, NodeId replica, Outbox& out);
  Time look_for_leader(Time now, Outbox& out);
  Time send(Time now, Outbox& out);
  void send_next(Time now, Outbox& out);
  Time give_up_on_overdue(Time now);
  static void end(OpenCall& open, Outcome outcome, std::string text);

  std::map<NodeId, Replica> replicas_;
  std::optional<Leader> leader_;
  std::deque<CallPointer> open_;                           // In order of submission. The first has not ended.
  std::map<std::string, std::deque<CallPointer>> unsent_;  // By job. None is empty.
  std::string last_job_;
  std::deque<Part> in_flight_;
  RequestId last_message_;
  bool greeting_ = false;
  std::string refusal_;  // Why the last replica that answered takes no notices.
  Time ask_at_ = kLongAgo;
  Time send_at_ = kLongAgo;
  Time owed_since_;            // The answer to the first message in flight.
  Time heard_at_ = kLongAgo;   // From any replica.
  Time served_at_ = kLongAgo;  // By a leader.
};

}  // namespace heliostat
