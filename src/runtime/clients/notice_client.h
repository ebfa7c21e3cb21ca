// What job schedulers ask of a running cluster, for the command line and the HTTP API alike.
#pragma once

#include <mutex>
#include <nlohmann/json.hpp>

#include "control/operator/notice_sender.h"
#include "formats/text/line_reader.h"
#include "runtime/clients/client_thread.h"

namespace heliostat {

struct NoticeOptions {
  static constexpr double kLatestAt = 6e9;

  std::optional<double> at;  // The Unix time from which the rows count, in seconds. Without it, now.
  bool replace = false;
  std::optional<std::int64_t> request_id;  // Without it, a random one.
  std::optional<Requester> by;             // For a replica that asks for an HTTP client.
};

struct NoticeAnswer {
  Outcome outcome = Outcome::kDone;
  std::string text;  // For people.
  nlohmann::ordered_json json;
  LogMark committed;  // As in NoticeResult.
};

// Any number of threads may call it at once. They share one connection to each replica, and so one pace. An
// error means that nothing was sent.
class NoticeClient {
 public:
  // The cluster outlives this.
  explicit NoticeClient(const Cluster& cluster);

  Result<NoticeAnswer> send(const std::string& job, LineReader csv, const NoticeOptions& options);
  Result<NoticeAnswer> withdraw(const std::string& job, const NoticeOptions& options = {});
  Result<NoticeAnswer> ask_ready(const std::string& job, const std::optional<Requester>& by = {});

 private:
  Result<NoticeResult> carry_out(NoticeCall call);

  const Cluster& cluster_;
  NoticeSender sender_;  // Belongs to the thread, which the first call starts.
  std::mutex mutex_;
  std::optional<ClientThread> thread_;
};

}  // namespace heliostat
