// Output that replaces only what Heliostat wrote.
//
// A seal is the checksum of a file as we wrote it, and the kind of its contents. It is kept in an extended
// attribute, or, on a file system without those, in a hidden file beside it. So the file itself stays plain.
// A page has room for a comment, and holds its own seal, which therefore follows a copy.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <string>
#include <string_view>

#include "formats/text/output_file.h"

namespace heliostat {

// In hexadecimal.
std::string checksum_of(const std::filesystem::path& path);

enum class SealState : std::uint8_t { kNone, kWhole, kBroken };
// Kinds of contents, as errors name them.
inline constexpr std::string_view kTraceKind = "a trace";
inline constexpr std::string_view kPageKind = "a report";
// The seal of another kind counts as broken.
SealState seal_of(const std::filesystem::path& path, std::string_view kind);

// Whether the regular expression matches somewhere in the first kilobyte of a regular file.
bool begins_like(const std::filesystem::path& path, std::string_view pattern);

// For a file that looks like ours, but that nothing shows to be unedited. Renames it to NAME.earlier, with a
// number if that is taken, and returns that path.
Result<std::filesystem::path> set_aside(const std::filesystem::path& path);

// A file that is sealed on commit(). It replaces an older one that is empty or has a whole seal of this
// kind. Any other file is replaced only by the same bytes: write() or commit() fails at the first difference.
Result<std::unique_ptr<OutputFile>> create_sealed_file(const std::filesystem::path& path,
                                                       std::string_view kind);

// The HTML, with its seal as the first line.
std::string sealed_page(std::string_view html);
// The same, for a path whose present file the caller has found to be replaceable.
Result<std::unique_ptr<OutputFile>> create_claimed_file(const std::filesystem::path& path,
                                                        std::string_view kind);

}  // namespace heliostat
