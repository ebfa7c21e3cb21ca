#pragma once

#include <filesystem>

#include "protocol/access.h"

namespace heliostat {

// Once one of the folder's credentials has been rotated, its token is in the log, and its file grants
// nothing: an old copy of it would undo the rotation. Whoever writes a new token there still means to end the
// old one. So each process notes what its file held at each rotation. While the file holds something else,
// the process refuses the rotated token too, and tells `status`. It keeps public keys, and no secret.
class TokenFileWatch {
 public:
  // `record` is the last result of review(), from an earlier boot.
  TokenFileWatch(std::filesystem::path credentials, std::string_view record);

  // Call whenever the keyring has changed. Returns a record to keep, if there was a rotation.
  std::optional<std::string> review(const Keyring& keyring);
  // The credentials whose files hold a token that will never be accepted. Cheap to call often.
  const std::vector<Credential>& ignored(Time now);
  // The rotated tokens of those whose files were edited by hand. A command writes its new token before it
  // asks for the rotation, and needs the old one for that and for any repeat.
  std::vector<Revocation> look(Time now);
  [[nodiscard]] Time next_look() const { return look_at_; }

 private:
  struct Noted {
    PublicKey rotated_to{};
    std::vector<PublicKey> in_file;  // At the last few rotations.
  };

  [[nodiscard]] std::string text_of_file(Credential kind) const;

  std::filesystem::path credentials_;
  std::array<Noted, kEnumCount<Credential>> noted_;
  Keyring keyring_;
  std::vector<Credential> ignored_;
  std::vector<Revocation> overwritten_;
  Time look_at_ = kNever;
  Time read_at_ = kLongAgo;
};

}  // namespace heliostat
