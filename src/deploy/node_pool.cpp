#include "deploy/node_pool.h"

#include <nlohmann/json.hpp>

namespace heliostat {

NodePool::NodePool(const Cluster& cluster, std::filesystem::path state_folder, int log)
    : cluster_(cluster), state_folder_(std::move(state_folder)), log_(log) {}

// All are stopped before any is killed, so that none logs the loss of the others.
NodePool::~NodePool() {
  for (const int number : {SIGSTOP, SIGKILL}) {
    for (const auto& [id, process] : running_) process.signal(number);
  }
}

Result<> NodePool::start(NodeId id) {
  std::vector<std::string> command{program_,    std::string(name_of(id.role)),
                                   "--id",      std::to_string(id.index),
                                   "--cluster", cluster_.folder,
                                   "--data",    data_folder(id)};
  running_[id] = HELIO_TRY(ChildProcess::start(command, log_));
  if (isolated_.contains(id)) signal(id, isolate_signal());
  return {};
}

std::vector<NodeId> NodePool::adopt() {
  const auto nodes =
      nlohmann::json::parse(read_whole_file(state_folder_ / "nodes.json").value_or(""), nullptr, false);
  std::vector<NodeId> adopted;
  if (!nodes.is_array()) return adopted;
  for (const nlohmann::json& node : nodes) {
    std::optional<ChildProcess> child = ChildProcess::adopt(node.is_object() ? node.value("pid", 0) : 0);
    const Result<Role> role = parse_enum<Role>(child ? node.value("role", "") : "");
    if (!child || !role) continue;
    adopted.push_back({*role, node.value("id", 0U)});
    running_[adopted.back()] = *std::move(child);
  }
  return adopted;
}

void NodePool::kill(NodeId id, int number) {
  signal(id, number);
  dying_.insert(running_.extract(id));
}

void NodePool::stop(NodeId id) {
  running_.erase(id);
  dying_.erase(id);
}

void NodePool::signal(NodeId id, int number) const {
  if (const auto found = running_.find(id); found != running_.end()) found->second.signal(number);
}

void NodePool::set_isolated(NodeId id, bool isolated) {
  isolated ? void(isolated_.insert(id)) : void(isolated_.erase(id));
  signal(id, isolated ? isolate_signal() : heal_signal());
}

std::vector<NodePool::Exit> NodePool::reap() {
  std::vector<Exit> exits;
  for (auto& [id, process] : running_) {
    if (const std::optional<int> status = process.reap()) exits.push_back({id, *status});
  }
  for (auto& [id, process] : dying_) process.reap();
  for (const Exit& exit : exits) running_.erase(exit.node);
  return exits;
}

Result<> NodePool::publish(const std::filesystem::path& folder) const {
  nlohmann::ordered_json nodes = nlohmann::ordered_json::array();
  for (const auto& [id, process] : running_) {
    nodes.push_back({{"role", name_of(id.role)},
                     {"id", id.index},
                     {"pid", process.pid()},
                     {"address", cluster_.find(id)->address.text()}});
  }
  return replace_whole_file(folder / "nodes.json", nodes.dump(1) + "\n", kPublicFile);
}

}  // namespace heliostat
