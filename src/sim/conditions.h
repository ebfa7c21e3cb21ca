#pragma once

#include <boost/container/small_vector.hpp>
#include <string>

#include "protocol/node.h"

namespace heliostat {

// How the simulated network and disks behave. As it stands it is faultless; subclasses add faults.
// With more than one thread, calls that concern different nodes come at the same time.
class Conditions {
 public:
  // One for each copy of a message that arrives: how much longer than a hop it takes.
  using Delays = boost::container::small_vector<Duration, 2>;

  explicit Conditions(const RehearsalSettings& settings) : settings_(settings) {}
  virtual ~Conditions() = default;

  // The least time between any two nodes.
  [[nodiscard]] Duration hop() const { return settings_.hop; }

  // `message` is null for the news that `from` has closed its connections.
  virtual Delays carry(Time /*now*/, NodeId /*from*/, NodeId /*to*/, const Message* /*message*/) {
    return {0ns};
  }

  virtual Duration sync_time(NodeId /*node*/) { return settings_.disk_sync; }
  // Gives an operation its lasting effect. Returns the error to report, or nothing.
  virtual std::string finish(NodeId node, const DiskOp& op, DiskImage& image);
  // Called, in order, for the operations whose sync was under way when their node stopped.
  virtual void interrupt(NodeId /*node*/, const DiskOp& /*op*/, DiskImage& /*image*/) {}

 protected:
  [[nodiscard]] const RehearsalSettings& settings() const { return settings_; }

 private:
  RehearsalSettings settings_;
};

}  // namespace heliostat
