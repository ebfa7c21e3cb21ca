#pragma once

#include <boost/container/small_vector.hpp>
#include <string>

#include "protocol/node.h"
#include "protocol/pace.h"

namespace heliostat {

// How the simulated network and disks behave. As it stands it is faultless, and handling a message takes no
// time; subclasses add faults and costs.
// With more than one thread, calls that concern different nodes come at the same time.
class Conditions {
 public:
  // One for each copy of a message that arrives: how much longer than a hop it takes.
  using Delays = boost::container::small_vector<Duration, 2>;

  // How long a message keeps each end busy.
  struct Handling {
    Duration sender{};
    Duration receiver{};
    Duration first{};  // The receiver needs this before it can act, and later messages on the link wait too.
  };

  explicit Conditions(const RehearsalSettings& settings) : settings_(settings) {}
  virtual ~Conditions() = default;

  // The least time between any two nodes.
  [[nodiscard]] Duration hop() const { return settings_.hop; }

  // `message` is null for the news that `from` has closed its connections.
  virtual Delays carry(Time /*now*/, NodeId /*from*/, NodeId /*to*/, const Message* /*message*/) {
    return {0ns};
  }

  [[nodiscard]] virtual Handling handling(NodeId /*from*/, NodeId /*to*/, const Message& /*message*/) const {
    return {};
  }
  // How long that many bytes fill the sender's network link, and again the receiver's.
  [[nodiscard]] virtual Duration transfer(NodeId /*from*/, NodeId /*to*/, Bytes /*size*/) const { return {}; }
  // Whether reports are charged for their packed size.
  [[nodiscard]] virtual bool packs_reports() const { return false; }
  [[nodiscard]] virtual Pace pace(NodeId /*from*/, NodeId /*to*/) const { return {}; }
  // A further delay for one write. Unlike those of carry(), it also holds up the writes behind it.
  [[nodiscard]] virtual Duration jitter(Time /*now*/, NodeId /*from*/, NodeId /*to*/) const { return {}; }
  [[nodiscard]] virtual std::optional<ConnectionState> connection(NodeId /*from*/, NodeId /*to*/) const {
    return std::nullopt;
  }

  virtual Duration sync_time(Time /*now*/, NodeId /*node*/) { return settings_.disk_sync; }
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
