#pragma once

#include <functional>
#include <map>
#include <set>

#include "protocol/node.h"
#include "protocol/patience.h"

namespace heliostat {

// Nodes that run, but cannot be talked to.
struct OtherVersion {
  std::string release;  // Such as "Heliostat 0.3.0".
  std::set<NodeId> nodes;
};

// A client that puts a question to each of several nodes, and collects the answers that come in time.
class Survey : public Node {
 public:
  // A survey may run on a replica's machine, whose heartbeats must not queue behind a thousand questions. So
  // only this many go at once, and the rest one to each `gap`.
  static constexpr std::size_t kMostAtOnce = 128;
  static constexpr Duration kUsualGap = 250us;

  // The patience counts from the last question or answer, so a client that is slow at its handshakes
  // blames no node.
  explicit Survey(Duration patience = 1s, Duration gap = kUsualGap) : patience_(patience), gap_(gap) {}

  void ask(NodeId node, Message question);
  [[nodiscard]] const std::map<NodeId, Message>& unanswered() const { return open_; }

  void receive(Time now, NodeId from, Message message, Outbox& out) override;
  void disconnected(Time now, NodeId peer) override;
  void held_up(Time now, Duration span) override { patience_.held_up(now, span); }
  Time tick(Time now, Outbox& out) override;

  [[nodiscard]] bool finished() const { return finished_; }
  [[nodiscard]] const std::map<NodeId, Message>& answers() const { return answers_; }
  // Null if the node gave no answer of this type.
  template <class T>
  [[nodiscard]] const T* answer(NodeId node) const {
    const auto found = answers_.find(node);
    return found == answers_.end() ? nullptr : std::get_if<T>(&found->second);
  }

  // Once it has finished, takes from `trouble_with` why each node that gave no answer could not be reached.
  void explain_silence(const std::function<std::string(NodeId)>& trouble_with, OtherVersion other_version);
  // A silent node that has shown that it runs, by refusing the handshake.
  void note_running(NodeId node) { running_.insert(node); }
  // Once it has finished: the answer, or the silence, of a node that was asked in some other way.
  void add_outcome(NodeId node, std::optional<Message> answer);
  // Such a node may run, for all that is known.
  [[nodiscard]] bool was_not_dialled(NodeId node) const { return not_dialled_.contains(node); }
  [[nodiscard]] bool was_turned_away_by(NodeId node) const { return running_.contains(node); }
  [[nodiscard]] const OtherVersion& other_version() const { return other_version_; }
  [[nodiscard]] std::vector<NodeId> silent() const;
  // Empty if nothing is known.
  [[nodiscard]] std::string why_silent(NodeId node) const;

 private:
  [[nodiscard]] bool yet_to_ask(NodeId node) const { return next_ && node >= *next_; }
  void ask_some(Time now, std::size_t count, Outbox& out);

  Patience patience_;
  Duration gap_;
  std::map<NodeId, Message> open_;
  std::map<NodeId, Message> answers_;
  std::map<NodeId, std::string> silent_;
  std::set<NodeId> running_;
  std::set<NodeId> not_dialled_;
  OtherVersion other_version_;
  std::optional<NodeId> next_;  // The first that has not been asked, once some have.
  std::optional<Time> due_;     // For its question. Empty until some have been asked.
  bool finished_ = false;
};

}  // namespace heliostat
