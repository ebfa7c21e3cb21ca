#include "faults/releases.h"

#include <atomic>
#include <set>

namespace heliostat {
namespace faults {
namespace {

std::atomic<Program> running_release = Program::kThis;
std::set<NodeId> upgraded_nodes;

}  // namespace

void install(NodeId node, Program release) {
  release == Program::kNext ? void(upgraded_nodes.insert(node)) : void(upgraded_nodes.erase(node));
}

Program installed_for(NodeId node) { return upgraded_nodes.contains(node) ? Program::kNext : Program::kThis; }

ReleaseScope::ReleaseScope(Program release) : outer_(running_release.exchange(release)) {}

ReleaseScope::~ReleaseScope() { running_release = outer_; }

}  // namespace faults

ClusterVersion newest_version() {
  return kSourceVersion + (faults::running_release == faults::Program::kNext ? 1 : 0);
}

std::string_view release_name() { return newest_version() > kSourceVersion ? "next" : "this"; }

}  // namespace heliostat
