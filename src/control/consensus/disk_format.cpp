#include "control/consensus/disk_format.h"

#include <xxhash.h>

#include "base/codec.h"
#include "control/consensus/earlier_formats.h"

namespace heliostat {
namespace {

constexpr std::string_view kMagic = "HELIOLOG";

// Later versions differ only in what the controller's entries may hold.
constexpr std::uint32_t kPresentRecordsSince = 7;

// The same in every version, so that a newer file can be told from a damaged one.
struct DiskFrameHeader {
  std::array<char, kMagic.size()> magic{};
  std::uint64_t checksum = 0;  // Of all that follows it in the frame.
  std::uint32_t version = kDiskVersion;
  std::uint32_t body_bytes = 0;
  std::uint64_t cycle = 0;
};
static_assert(std::has_unique_object_representations_v<DiskFrameHeader>);

std::uint64_t checksum_of(std::string_view frame) {
  frame.remove_prefix(offsetof(DiskFrameHeader, version));
  return XXH3_64bits(frame.data(), frame.size());
}

std::string frame_of(std::uint64_t cycle, const auto&... fields) {
  std::string frame(sizeof(DiskFrameHeader), '\0');
  (encode_to(frame, fields), ...);
  DiskFrameHeader header{.body_bytes = static_cast<std::uint32_t>(frame.size() - sizeof(DiskFrameHeader)),
                         .cycle = cycle};
  std::ranges::copy(kMagic, header.magic.begin());
  std::memcpy(frame.data(), &header, sizeof header);
  header.checksum = checksum_of(frame);
  std::memcpy(frame.data(), &header, sizeof header);
  return frame;
}

std::optional<DiskFrameHeader> intact_header(std::string_view rest) {
  DiskFrameHeader header;
  if (rest.size() < sizeof header) return std::nullopt;
  std::memcpy(&header, rest.data(), sizeof header);
  if (header.body_bytes > rest.size() - sizeof header) return std::nullopt;
  if (header.checksum != checksum_of(rest.substr(0, sizeof header + header.body_bytes))) return std::nullopt;
  return header;
}

template <class Record>
std::optional<Record> read_record(const DiskFrame& frame) {
  Result<Record> record = decode<Record>(frame.body);
  if (!record) return std::nullopt;
  return *std::move(record);
}

}  // namespace

std::string write_frame(std::uint64_t cycle, const LogRecord& record) { return frame_of(cycle, record); }
std::string write_frame(Token term, const Snapshot& snapshot, ClusterId cluster) {
  return frame_of(0, term, snapshot, cluster);
}

std::string write_seal(Seal seal) {
  const std::string body = encode(seal);
  return body + encode(std::uint64_t{XXH3_64bits(body.data(), body.size())});
}

Seal read_seal(std::string_view file) {
  const Seal seal = decode<Seal>(file.substr(0, sizeof(Seal))).value_or(Seal());
  return file == write_seal(seal) ? seal : Seal();
}

Result<std::vector<DiskFrame>> find_frames(std::string_view name, std::string_view file) {
  std::vector<DiskFrame> frames;
  for (std::size_t offset = file.find(kMagic); offset != std::string_view::npos;) {
    std::size_t end = offset + kMagic.size();
    if (const std::optional<DiskFrameHeader> header = intact_header(file.substr(offset))) {
      if (header->version < 2 || header->version > kDiskVersion) {
        return bad_input("{}: the file has format version {}, and this program reads only versions 2 to {}",
                         name, header->version, kDiskVersion);
      }
      const std::string_view body = file.substr(offset + sizeof(DiskFrameHeader), header->body_bytes);
      end = offset + sizeof(DiskFrameHeader) + body.size();
      frames.push_back({header->cycle, body, offset, end, header->version});
    }
    offset = file.find(kMagic, end);
  }
  return frames;
}

std::optional<LogRecord> read_log_record(const DiskFrame& frame) {
  return frame.version < kPresentRecordsSince ? read_earlier_log_record(frame)
                                              : read_record<LogRecord>(frame);
}
std::optional<SnapshotRecord> read_snapshot_record(const DiskFrame& frame) {
  return frame.version < kPresentRecordsSince ? read_earlier_snapshot_record(frame)
                                              : read_record<SnapshotRecord>(frame);
}

}  // namespace heliostat
