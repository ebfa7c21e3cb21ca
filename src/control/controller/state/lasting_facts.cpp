#include "control/controller/state/lasting_facts.h"

#include <algorithm>
#include <ranges>
#include <set>

namespace heliostat {

void LastingFacts::schedule_began(const StoredRequest& record, bool last_has_begun) {
  if (last_has_begun) rollback_in_reserve = rollback;
  if (record.asked.kind == RequestKind::kRollback) rollback_in_reserve = record.number;
  const bool wires =
      record.asked.kind == RequestKind::kSchedule || record.asked.kind == RequestKind::kRestore;
  rollback = wires ? 0 : rollback_in_reserve;
}

void LastingFacts::keep_token_records(const Keyring& keyring, const RequestHistory& history) {
  std::set<std::string_view> names;
  for (const NamedCredential& credential : keyring.credentials) names.insert(credential.name);
  std::vector<StoredRequest> kept;
  const auto keep_revocations = [&](const std::vector<StoredRequest>& records) {
    for (const StoredRequest& record : records | std::views::reverse) {
      if (record.asked.kind == RequestKind::kRevoke && kept.size() < Keyring::kMostRevoked &&
          names.insert(record.asked.credential).second)
        kept.push_back(record);
    }
  };
  keep_revocations(history.records);
  keep_revocations(token_records);
  std::ranges::reverse(kept);
  for (const NamedCredential& credential : keyring.credentials) {
    if (credential.holder.key == PublicKey()) continue;
    const StoredRequest* made = record_that_made(credential, history.records);
    if (made == nullptr) made = record_that_made(credential, token_records);
    if (made != nullptr) kept.push_back(*made);
  }
  token_records = std::move(kept);
}

void LastingFacts::fill_in(const Keyring& keyring, const RequestHistory& history) {
  if (token_records.empty()) keep_token_records(keyring, history);
  const StoredRequest* shown = history.rollback_since_last_schedule();
  if (rollback == 0 && shown != nullptr) rollback = rollback_in_reserve = shown->number;
}

}  // namespace heliostat
