#pragma once

#include "runtime/kept_keyring.h"
#include "runtime/net/transport.h"

namespace heliostat {

// Spreads the keyring over the connections that processes have anyway. It flows from the replicas outwards,
// and only revocations flow back, so no other process's key can grant anything at a replica. Belongs to the
// transport's thread.
class KeyringExchange {
 public:
  // Takes over the transport's handlers for keyrings. The cluster's fabric and the transport outlive this.
  KeyringExchange(const Cluster& cluster, NodeId self, Transport& transport);

  void open(const KeptRecord& record);
  // From this process's own log, or from its other thread.
  void take_own(const LoggedKeyring& logged);
  // As TokenFileWatch finds them.
  void refuse_overwritten(std::vector<Revocation> tokens) {
    keyring_.also_refuse(KeptKeyring::Source::kTokenFiles, std::move(tokens));
  }

  // Tells the neighbours of what is new, and says whether anything was.
  bool spread();
  // Hangs up on those who are no longer accepted.
  void enforce();
  // What to keep on disk, if that has changed.
  std::optional<std::string> take_record();
  // Tells the replicas that this record is durable.
  void stored(std::string_view record);

  [[nodiscard]] const KeptKeyring& keyring() const { return keyring_; }
  // Whether `to` takes the word of `from` on what the log holds.
  [[nodiscard]] bool grants(NodeId from, NodeId to) const;
  // Called from the transport, when spread() has work.
  std::function<void()> on_news;

 private:
  [[nodiscard]] bool tells(NodeId from, NodeId to) const;
  [[nodiscard]] std::string bytes_of(const HeldKeyring& held) const;
  [[nodiscard]] std::string only_resume_of(const HeldKeyring& held) const;
  void greet(NodeId peer, bool may_have_missed);
  void report_stored(NodeId peer);
  void receive(NodeId from, std::string_view bytes);
  void take(const HeldKeyring& news, HeldKeyring::Trust trust);
  void drop_unproven(HeldKeyring& news) const;
  void sign_revocations();

  const Fabric& fabric_;
  std::filesystem::path credentials_;
  NodeId self_;
  Transport& transport_;
  KeptKeyring keyring_;
  std::shared_ptr<const Keyring> enforced_ = keyring_.current();
  std::string encoded_;  // What it holds, as it is sent.
  std::string recorded_;
  RevocationsStored stored_;
  bool to_spread_ = false;
  bool to_send_ = false;  // To the neighbours, and not only to the node.
  bool to_record_ = false;
};

}  // namespace heliostat
