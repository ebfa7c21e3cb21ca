// An emulated ToR host whose agent has a thread and connections of its own, so that control never waits for
// emulation.
#pragma once

#include "runtime/runtime.h"

namespace heliostat {

// Every host has one where frames take other gateways than control. Otherwise it needs enough ToRs, and the
// process enough cores, for a second thread and its connections to pay.
bool wants_agent_thread(const Cluster& cluster, HostId host, std::size_t cores);

class ThreadedHost : public Node {
 public:
  // As Transport::set_isolated(), for the agent's connections.
  virtual void set_isolated(bool isolated) = 0;
};

// The node is the emulator, for `runtime` to run, which must be Connections::kWithoutControl. The agent's
// thread starts at once, and ends with the node. The cluster and the runtime outlive the node.
Result<std::unique_ptr<ThreadedHost>> make_threaded_host(const Cluster& cluster, HostId host,
                                                         const Boot& boot,
                                                         const std::filesystem::path& data_folder,
                                                         Runtime& runtime, CoreChoice agent_cores);

}  // namespace heliostat
