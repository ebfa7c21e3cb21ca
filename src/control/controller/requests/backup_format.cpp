#include "control/controller/requests/backup_format.h"

#include <algorithm>
#include <set>

#include "base/codec.h"
#include "control/controller/earlier/earlier_forms.h"

namespace heliostat {
namespace {

// Leaves every count that a restore takes over room to rise.
constexpr std::uint64_t kHighestCount = std::uint64_t{1} << 52;

bool strictly_rises(const auto& items, auto key) {
  return std::ranges::adjacent_find(items, std::greater_equal(), key) == items.end();
}

bool is_one_line(std::string_view text) {
  constexpr std::size_t kLongest = 256;
  return text.size() <= kLongest && std::ranges::all_of(text, [](char c) { return c >= ' ' && c <= '~'; });
}

Result<> check_saved_ports(const Backup& backup) {
  const auto& [tors, first_spine, spines] = backup.shape;
  if (tors > kMaxTors || first_spine > kMaxSpines || backup.ports.size() != spines)
    return bad_input("it does not list every spine");
  for (std::size_t spine = 0; spine < spines; ++spine) {
    const std::vector<TorId>& receivers = backup.ports[spine];
    if (receivers.size() != tors)
      return bad_input("it does not list every port of spine {}", first_spine + spine);
    std::vector<bool> taken(tors);
    for (const TorId src : id_range<TorId>(0, tors)) {
      const TorId dst = receivers[src.value];
      if (dst == kNoTor) continue;
      if (dst.value >= tors || dst == src || taken[dst.value])
        return bad_input("spine {} cannot join ToR {} to ToR {}", first_spine + spine, src, dst);
      taken[dst.value] = true;
    }
  }
  return {};
}

// Pins and reserved circuits that the wiring holds cannot share a port.
Result<> check_saved_pins(const Backup& backup) {
  if (!strictly_rises(backup.pins, std::identity())) return bad_input("its pins repeat, or are out of order");
  std::set<std::string> jobs;
  std::set<Circuit> locked;
  for (const auto* list : {&backup.reservations.standing, &backup.reservations.ended}) {
    for (const Reservation& each : *list) {
      const auto is_new = [&](const Circuit& circuit) { return locked.insert(circuit).second; };
      if (!jobs.insert(each.job).second || !std::ranges::all_of(each.circuits, is_new) ||
          !is_one_line(each.owner + each.ended) ||
          each.ended.empty() != (list == &backup.reservations.standing))
        return bad_input("the reservation of job {} is malformed, or overlaps another", each.job);
    }
  }
  locked.insert(backup.pins.begin(), backup.pins.end());
  for (const auto& [spine, src, dst] : locked) {
    const std::uint64_t row = spine.value - backup.shape.first_spine;
    if (row >= backup.ports.size() || src.value >= backup.shape.tors || backup.ports[row][src.value] != dst)
      return bad_input("its wiring lacks the pin from ToR {} to ToR {} on spine {}", src, dst, spine);
  }
  return {};
}

Result<> check_saved_keyring(const Keyring& keyring) {
  if (keyring.credentials.size() > Keyring::kMostCredentials ||
      std::cmp_greater(std::ranges::count_if(keyring.revoked, &Revocation::of_token),
                       Keyring::kMostRevoked) ||
      keyring.changes > kHighestCount)
    return bad_input("it has too many credentials");
  for (const NamedCredential& each : keyring.credentials) {
    const NamedCredential* same_key = keyring.find_key(each.holder.key);
    if (!is_one_line(each.name) || keyring.find_name(each.name) != &each ||
        keyring.find(each.holder) != &each || (same_key != nullptr && same_key != &each) ||
        keyring.has_revoked(each.holder))
      return bad_input("the credential {:?} is malformed, revoked or listed twice", each.name.substr(0, 64));
  }
  return {};
}

Result<> check_saved_requests(const Backup& backup) {
  const auto sound = [](const StoredRequest& record) {
    return record.number > 0 && record.number <= kHighestCount && is_plausible(record.at) &&
           is_one_line(record.by) && is_one_line(record.what) && is_one_line(record.asked.credential);
  };
  if (backup.history.size() > RequestHistory::kMostRecords || !std::ranges::all_of(backup.history, sound) ||
      !strictly_rises(backup.history, &StoredRequest::number))
    return bad_input("its history is malformed");
  if (backup.requests.size() > RequestArchive::kBatch) return bad_input("it lists too many recent requests");
  std::set<RequestId> ids;
  for (const RememberedRequest& request : backup.requests) {
    if (!ids.insert(request.id).second) return bad_input("it lists a request twice");
  }
  const auto exists = [&](const Change& port) {
    return port.spine.value - backup.shape.first_spine < backup.shape.spines &&
           port.src.value < backup.shape.tors && (port.dst == kNoTor || port.dst.value < backup.shape.tors);
  };
  if (backup.unheld.requests.size() > kMostWatchedUnasked)
    return bad_input("it lists too many open requests");
  for (const UnheldRequest& request : backup.unheld.requests) {
    if (!std::ranges::all_of(request.ports, exists))
      return bad_input("an open request names a port that it lacks");
  }
  return {};
}

}  // namespace

Result<> check_contents(const Backup& backup) {
  HELIO_TRY(check_saved_ports(backup));
  HELIO_TRY(check_saved_pins(backup));
  HELIO_TRY(check_saved_keyring(backup.keyring));
  if (!strictly_rises(backup.orders.drains.parts, std::identity()))
    return bad_input("it lists a drain twice");
  return check_saved_requests(backup);
}

std::string encode_backup(const Backup& backup, ClusterVersion version) {
  return encode_versioned(backup, version);
}

Result<Backup> decode_backup(std::string_view bytes) {
  Result<Backup> backup = version_of(bytes) >= kFirstClusterVersion ? decode_versioned<Backup>(bytes)
                                                                    : decode_earlier_backup(bytes);
  if (!backup) return bad_input("the backup cannot be read: {}", backup.error().message);
  if (const Result<> sound = check_contents(*backup); !sound)
    return bad_input("the backup contradicts itself: {}", sound.error().message);
  return backup;
}

}  // namespace heliostat
