#include "control/operator/survey.h"

namespace heliostat {

void Survey::ask(NodeId node, Message question) {
  open_.emplace(node, std::move(question));
  silent_[node];
}

void Survey::receive(Time /*now*/, NodeId from, Message message, Outbox& /*out*/) {
  if (open_.erase(from) == 0) return;
  answers_.emplace(from, std::move(message));
  silent_.erase(from);
}

void Survey::disconnected(Time /*now*/, NodeId peer) { open_.erase(peer); }

Time Survey::tick(Time now, Outbox& out) {
  if (!deadline_) {
    deadline_ = now + patience_;
    for (const auto& [node, question] : open_) out.send(node, question);
  }
  finished_ = open_.empty() || now >= *deadline_;
  return finished_ ? kNever : *deadline_;
}

void Survey::explain_silence(const std::function<std::string(NodeId)>& trouble_with,
                             OtherVersion other_version) {
  other_version_ = std::move(other_version);
  for (auto& [node, why] : silent_) why = trouble_with(node);
}

std::vector<NodeId> Survey::silent() const {
  const auto nodes = std::views::keys(silent_);
  return {nodes.begin(), nodes.end()};
}

std::string Survey::why_silent(NodeId node) const {
  const auto found = silent_.find(node);
  return found == silent_.end() ? "" : found->second;
}

}  // namespace heliostat
