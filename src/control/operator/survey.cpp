#include "control/operator/survey.h"

namespace heliostat {

void Survey::ask(NodeId node, Message question) {
  open_.emplace(node, std::move(question));
  silent_[node];
}

void Survey::receive(Time now, NodeId from, Message message, Outbox& /*out*/) {
  if (yet_to_ask(from) || open_.erase(from) == 0) return;
  answers_.emplace(from, std::move(message));
  silent_.erase(from);
  if (due_ && !next_) patience_.start(now);
}

void Survey::disconnected(Time /*now*/, NodeId peer) {
  if (!yet_to_ask(peer)) open_.erase(peer);
}

Time Survey::tick(Time now, Outbox& out) {
  constexpr std::size_t kBatch = 16;
  if (!due_) ask_some(now, kMostAtOnce, out);
  if (next_ && now >= due_) ask_some(now, kBatch, out);
  const Time due = next_ ? due_.value_or(now) : patience_.end();
  finished_ = open_.empty() || (!next_ && now >= due);
  return finished_ ? kNever : due;
}

void Survey::ask_some(Time now, std::size_t count, Outbox& out) {
  auto question = next_ ? open_.find(*next_) : open_.begin();
  for (std::size_t asked = 0; asked < count && question != open_.end(); ++asked, ++question)
    out.send(question->first, question->second);
  next_ = question == open_.end() ? std::nullopt : std::optional(question->first);
  due_ = now + gap_ * static_cast<std::int64_t>(count);
  patience_.start(now);
}

void Survey::explain_silence(const std::function<std::string(NodeId)>& trouble_with,
                             OtherVersion other_version) {
  other_version_ = std::move(other_version);
  for (auto& [node, why] : silent_) why = trouble_with(node);
}

void Survey::add_outcome(NodeId node, std::optional<Message> answer) {
  if (answer) {
    answers_.emplace(node, *std::move(answer));
    silent_.erase(node);
  } else {
    not_dialled_.insert(node);
    silent_.emplace(node, "no collector hears it");
  }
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
