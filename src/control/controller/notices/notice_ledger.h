#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "control/controller/notices/notice_run.h"
#include "control/controller/state/entries.h"

namespace heliostat {

// The ledger in the form that a snapshot stores. It is cheap to copy.
struct StoredNotices {
  struct Job {
    std::string name;
    std::vector<NoticeRun> runs;
    std::uint64_t held = 0;
    Time first_start = kNever;
  };
  struct Call {
    RequestId id;
    std::uint32_t taken = 0;  // Its first so many notices.
    std::uint32_t withdrawn = 0;
  };
  struct Upload {
    RequestId call;
    std::string job;
    bool overtaken = false;  // By a withdrawal, which counts as coming after the whole call.
  };

  std::vector<Job> jobs;    // By name. Each holds notices.
  std::vector<Call> calls;  // A ring of the latest,
  std::uint64_t calls_ever = 0;
  std::vector<Upload> uploads;  // and those of them that have parts to come.
  Duration clock_ahead{};       // As in the last entry.
};

// What an entry did.
struct NoticeEffect {
  Outcome outcome = Outcome::kDone;  // kRefused for a quota; kUnknown if earlier parts are missing.
  std::string text;
  std::uint64_t withdrawn = 0;     // By its call, perhaps before this repeat.
  bool withdraws = false;          // It has just withdrawn the job's notices,
  std::optional<NoticeRun> added;  // and then added these, of which some may have started.
};

// The notices that have yet to start, as the committed entries leave them. The same on every replica.
class NoticeLedger {
 public:
  static constexpr std::size_t kCallsRemembered = 1 << 16;

  // A part takes effect whole or not at all, and once only.
  const NoticeEffect& apply(const NoticeEntry& entry) { return last_effect_ = carry_out(entry); }
  Result<> restore(StoredNotices stored);

  [[nodiscard]] const NoticeEffect& last_effect() const { return last_effect_; }
  [[nodiscard]] const StoredNotices& stored() const { return stored_; }
  [[nodiscard]] std::size_t held() const { return held_; }
  [[nodiscard]] std::size_t held_by(std::string_view job) const;
  [[nodiscard]] Time first_start() const { return first_start_; }

 private:
  using Job = StoredNotices::Job;
  using Call = StoredNotices::Call;

  NoticeEffect carry_out(const NoticeEntry& entry);
  void drop_started(Time now);
  [[nodiscard]] Result<> check_quotas(const NoticePart& part, bool withdraws) const;
  Call& remember(RequestId id);
  void withdraw(const std::string& job);
  void add(const std::string& name, NoticeRun run);
  void recount(Job& job);

  StoredNotices stored_;
  NoticeEffect last_effect_;
  std::map<RequestId, std::size_t> call_index_;  // A rehash would stall the loop.
  std::size_t held_ = 0;
  Time first_start_ = kNever;  // Or earlier.
};

}  // namespace heliostat
