#pragma once

#include <deque>

#include "control/consensus/raft.h"
#include "control/controller/notices/notice_clock.h"
#include "control/controller/notices/notice_ledger.h"
#include "control/controller/requests/date_reader.h"
#include "control/controller/requests/voters_date.h"
#include "control/forecast/forecasts.h"

namespace heliostat {

// What every replica does about committed notices: it keeps their clock, and passes them on to its
// forecaster, a little each turn.
class NoticeKeeper {
 public:
  // The arguments outlive this.
  NoticeKeeper(ReplicaId self, const NoticeLedger& ledger, Forecasts& forecasts, DateReader date)
      : self_(self), ledger_(ledger), forecasts_(forecasts), date_(std::move(date)) {}

  // Call these right after the ledger has applied the entry, or taken a snapshot's contents.
  void committed(const NoticeEntry& entry);
  void restored();
  void receive(Time now, ReplicaId from, const NoticeSync& message, const Raft& raft, Outbox& out);
  // Call it before the forecasts advance. Returns when to call it again.
  Time advance(Time now, const Raft& raft, Outbox& out);

  // For a leader: how far the clock of the log's notices is ahead of its own. Nothing while it waits for that
  // from a replica that may have run throughout.
  std::optional<Duration> lead_clock(Time now, const Raft& raft);
  // Requires that lead_clock() has given it.
  [[nodiscard]] NoticeEntry entry_at(Time now, std::optional<NoticePart> part = {}) const;
  // For a leader that has the clock: whether its date has moved against what the log says of it, while
  // notices wait. After all replicas have been down, only that tells when those start. Looks only now and
  // then.
  bool date_has_moved(Time now);
  // The forecaster, if it has heard of all that has committed and can be read now. If not, a turn will
  // follow.
  [[nodiscard]] const Forecaster* forecaster();
  // As VotersDate's. The messages that share the clock bring the dates too.
  [[nodiscard]] std::optional<Time> voters_date(Time now) const {
    return dates_.read(now, date_(now), voters_);
  }

 private:
  struct Errand {
    std::string job;
    bool withdraws = false;
    std::optional<NoticeRun> added;
    Time logged_at = kLongAgo;
  };

  void ask_for_clock(Time now, const Raft& raft, Outbox& out);
  void tell(Time now, Forecaster& forecaster);

  ReplicaId self_;
  const NoticeLedger& ledger_;
  Forecasts& forecasts_;
  DateReader date_;
  NoticeClock clock_;
  VotersDate dates_{self_};
  ReplicaSet voters_;  // As of the last turn.
  Time first_led_at_ = kNever;
  Time date_checked_at_ = kLongAgo;
  Duration told_ahead_{};
  bool starts_over_ = false;  // The forecaster must first forget what it holds.
  std::deque<Errand> untold_;
};

}  // namespace heliostat
