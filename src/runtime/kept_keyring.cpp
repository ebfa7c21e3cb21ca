#include "runtime/kept_keyring.h"

#include "base/codec.h"
#include "runtime/system/log.h"

namespace heliostat {
namespace {

constexpr std::string_view kHeldMark = "held 3\n";
constexpr std::string_view kHeldMarkBeforeResumes = "held 2\n";  // Of 0.6.0 to 0.8.0.

// What 0.5.0 kept.
struct FirstKeptKeyring {
  std::vector<NamedCredential> credentials;
  Token term;
  std::uint64_t changes = 0;
};

Result<HeldKeyring> decode_held(std::string_view bytes) {
  if (bytes.starts_with(kHeldMark)) return decode_versioned<HeldKeyring>(bytes.substr(kHeldMark.size()));
  constexpr ClusterVersion kEarlier = kFirstClusterVersion - 1;
  if (bytes.starts_with(kHeldMarkBeforeResumes))
    return decode<HeldKeyring>(
        std::string(bytes.substr(kHeldMarkBeforeResumes.size())) + encode(AcceptedResume()), {}, kEarlier);
  FirstKeptKeyring old = HELIO_TRY(decode<FirstKeptKeyring>(bytes, {}, kEarlier));
  return HeldKeyring{.generation = generation_of(old.term),
                     .keyring = {std::move(old.credentials), old.term, old.changes}};
}

}  // namespace

void KeptKeyring::open(const KeptRecord& record) {
  if (record.bytes.empty() && !record.damaged) return;
  const Result<HeldKeyring> read = decode_held(record.bytes);
  held_ = read.value_or(HeldKeyring());
  damaged_ = !read;
  if (damaged_)
    log_line(name_of(KeptPart::kKeyring),
             "is damaged, so no client gets in until a replica has told it anew");
  put_in_force();
}

bool KeptKeyring::take(const HeldKeyring& news, HeldKeyring::Trust trust) {
  const bool mends = damaged_ && trust != HeldKeyring::Trust::kRevokes && news.led;
  if (mends) damaged_ = false;
  if (!held_.take(news, trust) && !mends) return false;
  put_in_force();
  return true;
}

void KeptKeyring::also_refuse(Source source, std::vector<Revocation> revocations) {
  if (also_refused_[source] == revocations) return;
  also_refused_[source] = std::move(revocations);
  put_in_force();
}

std::string KeptKeyring::record(ClusterVersion version) const {
  HeldKeyring kept = held_;
  kept.led = false;  // That leader may be long gone when this is read.
  return std::string(kHeldMark) + encode_versioned(kept, version);
}

std::shared_ptr<const Keyring> KeptKeyring::current() const {
  const std::scoped_lock lock(mutex_);
  return current_;
}

void KeptKeyring::await(const std::function<bool(const Keyring&)>& test, Duration patience) const {
  std::unique_lock lock(mutex_);
  changed_.wait_for(lock, patience, [&] { return test(*current_); });
}

void KeptKeyring::put_in_force() {
  Keyring keyring = held_.in_force();
  for (const auto& [source, revocations] : also_refused_) keyring.revoke(keyring.term, revocations);
  if (damaged_) keyring.credentials.clear();
  const std::scoped_lock lock(mutex_);
  current_ = std::make_shared<const Keyring>(std::move(keyring));
  confirmed_ = held_.led && !damaged_;
  changed_.notify_all();
}

RevocationsStored revocations_in(std::string_view record) {
  const HeldKeyring held = decode_held(record).value_or(HeldKeyring());
  RevocationsStored latest;
  if (!held.keyring.revoked.empty()) latest.logged = held.keyring.revoked.back().at;
  for (const HeldKeyring::Heard& each : held.heard) latest.heard = std::max(latest.heard, each.revocation.at);
  return latest;
}

}  // namespace heliostat
