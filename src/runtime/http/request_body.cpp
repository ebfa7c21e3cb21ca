#include "runtime/http/request_body.h"

#include <sys/mman.h>

#include <bit>

#include "base/files.h"
#include "formats/text/input_file.h"

namespace heliostat {
namespace {

Result<std::unique_ptr<InputFile>> open_as_file(std::string_view bytes) {
  const Descriptor file(memfd_create("body", MFD_CLOEXEC));
  if (file.get() < 0) return system_failure("unpack", "the body");
  HELIO_TRY(write_at(file, "the body", 0, bytes));
  return InputFile::open(fmt::format("/proc/self/fd/{}", file.get()));
}

}  // namespace

HttpResponse too_large(std::size_t most_body_bytes) {
  return http_error(HttpStatus::kTooLarge,
                    fmt::format("a request may have {} KiB of headers and {} MiB of body",
                                kMaxHttpHeadBytes >> 10, most_body_bytes >> 20));
}

RequestBody::Done RequestBody::append(std::string_view bytes) {
  const std::size_t size = bytes_.size() + bytes.size();
  if (size > most_) return std::unexpected(too_large(most_));
  if (size > taken_) {
    const std::size_t more = std::bit_ceil(size) - taken_;
    taken_ += more;
    const std::size_t in_use = in_use_ += more;
    if (in_use > kAllowance) {
      return std::unexpected(too_many_requests(fmt::format(
          "the bodies of this token's requests in progress may take {} MiB in all", kAllowance >> 20)));
    }
    try {
      bytes_.reserve(taken_);
    } catch (const std::bad_alloc&) {
      return std::unexpected(http_error(HttpStatus::kUnavailable, "this process has no memory for the body"));
    }
  }
  bytes_.insert(bytes_.end(), bytes.begin(), bytes.end());
  return {};
}

RequestBody::Done RequestBody::unpack() {
  if (!text().starts_with("\x1f\x8b") && !text().starts_with("\x28\xb5\x2f\xfd")) return {};
  const auto file = open_as_file(text());
  if (!file) return std::unexpected(http_error(HttpStatus::kUnavailable, file.error().message));
  bytes_.clear();
  for (std::vector<char> block(std::size_t{1} << 16);;) {
    const Result<std::size_t> count = (*file)->read(block);
    if (!count) return std::unexpected(http_error(HttpStatus::kBadRequest, "body: " + count.error().message));
    if (*count == 0) return {};
    if (Done added = append({block.data(), *count}); !added) return added;
  }
}

}  // namespace heliostat
