// Decides, from what all the controllers and switches say, whether and where to force a resume.
#pragma once

#include <span>

#include "control/operator/survey.h"

namespace heliostat {

struct PlannedResume {
  NodeId replica;  // The one to ask.
  ForceResume request;
  // How many demand-aware switches must have stored the resume, before those that it gives up can do no harm.
  std::size_t switches_to_tell = 0;
  std::vector<SpineId> witnesses;  // Those that count toward that.
};

// What an operator says of the replicas that a resume gives up.
struct GivenUp {
  std::vector<ReplicaId> replicas;  // They are switched off.
  bool destroyed = false;           // Their data folders will never run again.
};

// Those whose keys any replica that has answered refuses.
ReplicaSet revoked_replicas(std::span<const NodeId> replicas, const Survey& survey);

// Whether more than half of the demand-aware switches have answered that they obey that replica's log.
bool most_switches_obey(const Site& site, const Survey& survey, const ControllerStatus& status);

// Adds the questions that plan_resume() needs. `neighbours` show whether the controllers' machines run.
void ask_before_resume(const Site& site, std::span<const NodeId> replicas, Survey& survey,
                       std::span<const NodeId> neighbours = {});

// Where the log that plan_resume() would pick ends.
LogPosition end_of_best_log(const Site& site, std::span<const NodeId> replicas, const Survey& survey);

// Picks the best log among the replicas that have answered. Refuses if one of `gone` is among them, or if one
// of `started` or of that log's voters has neither answered nor been named: it could hold writes that the
// resume would lose. So could a replica that runs and cannot be talked to, and a spare that may have been
// made a voter, as one of `later_logs` may. Also refuses to choose between logs that were forced apart,
// unless the switches show which one served. Unless those given up are destroyed, it refuses if they could
// start again and serve with switches that have not answered, or with the old folders of those that were
// moved (spec/given_up.pml).
Result<PlannedResume> plan_resume(const Site& site, std::span<const NodeId> replicas, ReplicaSet started,
                                  const GivenUp& given_up, const Survey& survey, ReplicaSet later_logs = {});

// Adds the questions that switches_told() needs.
void ask_switches(const Site& site, Survey& survey);
// How many of the plan's witnesses have answered that they have stored that resume.
std::size_t switches_told(const PlannedResume& plan, const Survey& survey);

// A replica's `refusal` may advise a forced resume. Adds what an operator must know first, and has the
// command name the silent spares that nothing rules out, but none that is known to have been made a voter.
std::string with_warnings(const std::string& refusal, const Site& site, std::span<const NodeId> replicas,
                          const Survey& survey);

// From the replicas' statuses: why the one with the best log says that only an operator can have it lead.
// Empty if it does not, or if it may only be waiting for one of those that are `coming`.
std::string why_resume_is_needed(std::span<const NodeId> replicas, ReplicaSet coming, const Survey& survey);

}  // namespace heliostat
