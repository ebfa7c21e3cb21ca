// Which release each simulated node runs.
//
// fault_sim defines newest_version() itself, as heliostat-next does, and answers for the node whose code is
// running. So the two releases differ here exactly as those programs do.
#pragma once

#include "base/cluster_version.h"
#include "fabric/layout.h"

namespace heliostat::faults {

enum class Program : std::uint8_t { kThis, kNext };

// From its next boot. At first every node has this release.
void install(NodeId node, Program release);
Program installed_for(NodeId node);

// While it lives, all code behaves as that release, but for code within an inner scope.
class ReleaseScope {
 public:
  explicit ReleaseScope(Program release);
  ReleaseScope(const ReleaseScope&) = delete;
  ReleaseScope& operator=(const ReleaseScope&) = delete;
  ~ReleaseScope();

 private:
  Program outer_;
};

}  // namespace heliostat::faults
