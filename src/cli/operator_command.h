#pragma once

#include "cli/cluster_option.h"
#include "runtime/clients/operator_client.h"

namespace heliostat {

// A command that talks to a running cluster's controller.
class OperatorCommand : public Command {
 protected:
  using Body = decltype(OperatorRequest::body);

  OperatorCommand();

  // Appends --cluster, --token-file and --json.
  Usage reading(Usage usage);
  // Appends --timeout and --request-id too.
  Usage changing(Usage usage);
  // The same, for a command that gives --timeout a meaning of its own.
  Usage changing(Usage usage, Option::Target timeout, std::string timeout_help);
  // And --force, for a request that can be blocked.
  Usage forceable(Usage usage);
  // And --dry-run, with which change() only says what the request would do.
  Usage with_dry_run(Usage usage);

  // Prints the outcome, which `done` describes if all went well. Any other is an error.
  Result<> present(const OperatorReply& reply, std::string_view done) const;
  [[nodiscard]] Result<OperatorReply> call(const Cluster& cluster, Body body) const;
  // Makes the call, and presents its outcome.
  Result<> change(const Cluster& cluster, Body body, std::string_view done) const;

  static Result<ReplicaId> replica_id(const Cluster& cluster, std::int64_t number);

  ClusterOption cluster_;
  bool json_ = false;
  bool dry_run_ = false;
  CallOptions call_;
};

}  // namespace heliostat
