#pragma once

#include <filesystem>

#include "protocol/access.h"

namespace heliostat {

// Once one of the folder's credentials has been rotated, its token is in the log, and its file decides
// nothing. Whoever then writes a new token there believes that the old one has ended. Obeying the file would
// let an old copy of it undo the rotation, so each process only notes what its file held at each rotation,
// and tells `status` if the file holds something else. It keeps public keys, and no secret.
class TokenFileWatch {
 public:
  // `record` is the last result of review(), from an earlier boot.
  TokenFileWatch(std::filesystem::path credentials, std::string_view record);

  // Call whenever the keyring has changed. Returns a record to keep, if there was a rotation.
  std::optional<std::string> review(const Keyring& keyring);
  // The credentials whose files hold a token that will never be accepted. Cheap to call often.
  const std::vector<Credential>& ignored(Time now, const Keyring& keyring);

 private:
  struct Noted {
    PublicKey rotated_to{};
    std::vector<PublicKey> in_file;  // At the last few rotations.
  };

  [[nodiscard]] std::optional<PublicKey> key_in_file(Credential kind) const;

  std::filesystem::path credentials_;
  std::array<Noted, kEnumCount<Credential>> noted_;
  std::vector<Credential> ignored_;
  Time read_at_ = kLongAgo;
};

}  // namespace heliostat
