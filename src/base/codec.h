// Turns plain structs into bytes and back, for the wire and the disk. cereal walks the containers and
// Boost.PFR the fields, so a message is declared once, as a struct, and has no encoding code of its own.
//
// Fields go in declaration order, little-endian, unpadded. Containers have a 32-bit count, and variants a
// 32-bit index. Decoding checks every count, bool, enum and id, so a decoded value is safe to index with.
// What passes between processes, or goes into the log, begins with its cluster version: see
// encode_versioned(). This header is slow to compile: include it in few source files and in no other header.
#pragma once

#include <bit>
#include <boost/container/small_vector.hpp>
#include <boost/pfr/core.hpp>
#include <cereal/cereal.hpp>
#include <cereal/types/array.hpp>
#include <cereal/types/chrono.hpp>
#include <cereal/types/optional.hpp>
#include <cereal/types/string.hpp>
#include <cereal/types/variant.hpp>
#include <cereal/types/vector.hpp>
#include <cstring>
#include <string>
#include <string_view>
#include <utility>

#include "base/check.h"
#include "base/cluster_version.h"
#include "base/enum_names.h"
#include "base/id_limits.h"
#include "base/result.h"
#include "base/units.h"

namespace heliostat {

static_assert(std::endian::native == std::endian::little);

// For bytes that name no version. They can have no Since field.
inline constexpr ClusterVersion kUnversioned = 0;

class Encoder : public cereal::OutputArchive<Encoder, cereal::AllowEmptyClassElision> {
 public:
  explicit Encoder(std::string& out, ClusterVersion version = kUnversioned)
      : OutputArchive(this), out_(out), used_(out.size()), version_(version) {}
  ~Encoder() override { out_.resize(used_); }

  void reserve(std::size_t size) {
    if (out_.size() - used_ < size) [[unlikely]]
      grow(size);
  }
  // Has `write` put at most `most` bytes at the pointer that it is given, and return where they end.
  void put_with(std::size_t most, const auto& write) {
    reserve(most);
    used_ = static_cast<std::size_t>(write(out_.data() + used_) - out_.data());
  }
  void put(const void* data, std::size_t size) {
    reserve(size);
    if (size > 0) std::memcpy(out_.data() + used_, data, size);
    used_ += size;
  }
  [[nodiscard]] ClusterVersion version() const { return version_; }

 private:
  [[gnu::noinline]] void grow(std::size_t size) {
    spare_ *= 2;
    out_.resize(used_ + size + spare_);
  }

  std::string& out_;
  std::size_t used_;
  std::size_t spare_ = 128;
  ClusterVersion version_;
};

class Decoder : public cereal::InputArchive<Decoder, cereal::AllowEmptyClassElision> {
 public:
  Decoder(std::string_view in, const IdLimits& limits, ClusterVersion version = kUnversioned)
      : InputArchive(this), in_(in), limits_(limits), version_(version) {}

  static void require(bool holds, const char* otherwise) {
    if (!holds) [[unlikely]]
      refuse(otherwise);
  }
  void peek(void* data, std::size_t size) const {
    const char* bytes = peek_in_place(size);
    if (size > 0) std::memcpy(data, bytes, size);
  }
  void take(void* data, std::size_t size) {
    peek(data, size);
    in_.remove_prefix(size);
  }
  // Returns where the next `size` bytes are, and passes over them.
  const char* take_in_place(std::size_t size) {
    const char* bytes = peek_in_place(size);
    in_.remove_prefix(size);
    return bytes;
  }
  [[nodiscard]] std::size_t left() const { return in_.size(); }
  [[nodiscard]] const IdLimits& limits() const { return limits_; }
  [[nodiscard]] ClusterVersion version() const { return version_; }

 private:
  [[nodiscard]] const char* peek_in_place(std::size_t size) const {
    require(size <= in_.size(), "it ends early");
    return in_.data();
  }
  [[noreturn, gnu::noinline]] static void refuse(const char* why) { throw cereal::Exception(why); }

  std::string_view in_;
  IdLimits limits_;
  ClusterVersion version_;
};

template <class T>
  requires std::is_arithmetic_v<T>
void save(Encoder& out, const T& number) {
  out.put(&number, sizeof number);
}

// Refuses a value that has just been read, if it is one that its type rules out. A struct may add
// `bool well_formed() const` for what the checks on single fields cannot see.
template <class T>
void check_decoded(const T& value, const IdLimits& limits) {
  if constexpr (std::is_enum_v<T>) {
    Decoder::require(static_cast<std::size_t>(value) < kEnumCount<T>, "an enumeration is out of range");
  } else if constexpr (requires { value.well_formed(); }) {
    Decoder::require(value.well_formed(), "a field has an impossible value");
  } else {
    Decoder::require(limits.allows(value), "an id is out of range");
  }
}

template <class T>
void read_scalar(const char* bytes, T& value) {
  if constexpr (std::is_same_v<T, bool>) Decoder::require((*bytes & ~1) == 0, "a flag is neither 0 nor 1");
  std::memcpy(&value, bytes, sizeof value);
}

template <class T>
  requires std::is_arithmetic_v<T>
void load(Decoder& in, T& number) {
  read_scalar(in.take_in_place(sizeof number), number);
}

template <class T>
void save(Encoder& out, const cereal::BinaryData<T>& block) {
  out.put(block.data, block.size);
}
template <class T>
void load(Decoder& in, cereal::BinaryData<T>& block) {
  in.take(block.data, block.size);
}

template <class T>
void save(Encoder& out, const cereal::SizeTag<T>& count) {
  out(static_cast<std::uint32_t>(count.size));
}
template <class T>
void load(Decoder& in, cereal::SizeTag<T>& count) {
  std::uint32_t claimed = 0;
  in(claimed);
  Decoder::require(claimed <= in.left(), "a count exceeds its length");
  count.size = claimed;
}

// Runs before a vector is sized, so that a short input cannot claim much memory.
template <class T>
void prologue(Decoder& in, const std::vector<T>& /*items*/) {
  constexpr std::size_t kMostGrowth = 16;
  std::uint32_t claimed = 0;
  in.peek(&claimed, sizeof claimed);
  Decoder::require(claimed <= 1 || claimed * sizeof(T) <= kMostGrowth * in.left(),
                   "a count exceeds its length");
}

// Runs after an enum is read.
template <class E>
  requires std::is_enum_v<E>
void epilogue(Decoder& in, const E& value) {
  check_decoded(value, in.limits());
}

template <class Archive>
concept CodecArchive = std::is_same_v<Archive, Encoder> || std::is_same_v<Archive, Decoder>;

template <CodecArchive Archive, class T>
void serialize(Archive& archive, cereal::NameValuePair<T>& named) {
  archive(named.value);
}

template <CodecArchive Archive, class Tag>
void serialize(Archive& archive, Quantity<Tag>& quantity) {
  archive(quantity.value);
}

template <CodecArchive Archive>
void serialize(Archive& archive, ShortRate& rate) {
  archive(rate.value);
}

template <CodecArchive Archive, class Tag, class Rep>
void serialize(Archive& archive, Id<Tag, Rep>& id) {
  archive(id.value);
  if constexpr (std::is_same_v<Archive, Decoder>) check_decoded(id, archive.limits());
}

template <CodecArchive Archive, ClusterVersion kVersion, class T>
void serialize(Archive& archive, Since<kVersion, T>& field) {
  HELIO_CHECK(archive.version() != kUnversioned);
  if (archive.version() >= kVersion) archive(*field);
}

template <class T>
concept PlainStruct = std::is_class_v<T> && std::is_aggregate_v<T> &&
                      !requires { std::tuple_size<T>::value; } && !std::is_same_v<T, std::monostate>;

template <CodecArchive Archive, PlainStruct T>
void serialize(Archive& archive, T& value) {
  boost::pfr::for_each_field(value, [&](auto& field) { archive(field); });
  if constexpr (std::is_same_v<Archive, Decoder>) check_decoded(value, archive.limits());
}

// The bulk of the wire is vectors of small structs. These write what cereal would for a vector, but as one
// flat loop.
template <class Vector>
concept FlatVector = requires(Vector items) {
  items.resize(0);
} && PlainStruct<typename Vector::value_type> && std::is_trivially_copyable_v<typename Vector::value_type>;

// A number, or a thin wrapper of one such as an id or a time, whose bytes in memory are its encoding.
template <class T>
concept Scalar =
    std::is_arithmetic_v<T> || std::is_enum_v<T> || std::is_same_v<T, Time> || std::is_same_v<T, Duration> ||
    (requires(T wrapper) {
      requires std::is_arithmetic_v<decltype(wrapper.value)> && sizeof wrapper.value == sizeof(T);
    });

// Whether it is made of scalars alone, and so can be written without going through the archive.
template <class T>
constexpr bool is_packable() {
  if constexpr (PlainStruct<T>) {
    return []<std::size_t... kField>(std::index_sequence<kField...>) {
      return (is_packable<boost::pfr::tuple_element_t<kField, T>>() && ...);
    }(std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  } else {
    return Scalar<T>;
  }
}

template <class T>
char* pack(char* at, const T& value) {
  if constexpr (PlainStruct<T>) {
    boost::pfr::for_each_field(value, [&](const auto& field) { at = pack(at, field); });
    return at;
  } else {
    std::memcpy(at, &value, sizeof value);
    return at + sizeof value;
  }
}

template <class T>
const char* unpack(const char* at, T& value, const IdLimits& limits) {
  if constexpr (PlainStruct<T>) {
    boost::pfr::for_each_field(value, [&](auto& field) { at = unpack(at, field, limits); });
  } else {
    read_scalar(std::exchange(at, at + sizeof value), value);
  }
  check_decoded(value, limits);
  return at;
}

template <class T>
std::size_t packed_size() {
  std::array<char, sizeof(T)> bytes{};
  return static_cast<std::size_t>(pack(bytes.data(), T{}) - bytes.data());
}

template <FlatVector Vector>
[[gnu::flatten]] void save_flat(Encoder& out, const Vector& items) {
  out(cereal::make_size_tag(items.size()));
  if constexpr (is_packable<typename Vector::value_type>()) {
    out.put_with(items.size() * sizeof items[0], [&](char* at) {
      for (const auto& item : items) at = pack(at, item);
      return at;
    });
  } else {
    for (const auto& item : items) out(item);
  }
}
template <FlatVector Vector>
[[gnu::flatten]] void load_flat(Decoder& in, Vector& items) {
  using Item = typename Vector::value_type;
  std::size_t count = 0;
  in(cereal::make_size_tag(count));
  if constexpr (is_packable<Item>()) {
    const char* at = in.take_in_place(count * packed_size<Item>());
    const IdLimits limits = in.limits();
    items.resize(count);
    for (Item& item : items) at = unpack(at, item, limits);
  } else {
    items.resize(count);
    for (Item& item : items) in(item);
  }
}

template <class T>
  requires FlatVector<std::vector<T>>
void save(Encoder& out, const std::vector<T>& items) {
  save_flat(out, items);
}
template <class T>
  requires FlatVector<std::vector<T>>
void load(Decoder& in, std::vector<T>& items) {
  load_flat(in, items);
}
template <class T, std::size_t kInline>
void save(Encoder& out, const boost::container::small_vector<T, kInline>& items) {
  save_flat(out, items);
}
template <class T, std::size_t kInline>
void load(Decoder& in, boost::container::small_vector<T, kInline>& items) {
  load_flat(in, items);
}

// Appends to `out`.
template <class T>
void encode_to(std::string& out, const T& value) {
  Encoder encoder(out);
  encoder(value);
}

template <class T>
std::string encode(const T& value) {
  std::string out;
  encode_to(out, value);
  return out;
}

template <class T>
Result<T> decode(std::string_view bytes, const IdLimits& limits = {}, ClusterVersion version = kUnversioned) {
  try {
    T value{};
    Decoder decoder(bytes, limits, version);
    decoder(value);
    Decoder::require(decoder.left() == 0, "bytes follow its end");
    return value;
  } catch (const cereal::Exception& error) {
    return bad_input("malformed data: {}", error.what());
  }
}

// Only heliostat-next has such a version. There this field stands for all that a release may add: it moves
// every later byte, so whatever is read or written under the wrong version fails.
using NextVersionField = Since<kSourceVersion + 1, std::uint8_t>;

// Appends the version, and the value as that version has it.
template <class T>
void encode_versioned_to(std::string& out, const T& value, ClusterVersion version) {
  Encoder encoder(out, version);
  encoder(version, NextVersionField(), value);
}

template <class T>
std::string encode_versioned(const T& value, ClusterVersion version) {
  std::string out;
  encode_versioned_to(out, value, version);
  return out;
}

// Bytes of earlier releases begin with a smaller number.
inline ClusterVersion version_of(std::string_view bytes) {
  return bytes.empty() ? kUnversioned : static_cast<ClusterVersion>(bytes.front());
}

inline std::string_view without_version(std::string_view bytes) {
  const std::size_t size = version_of(bytes) > kSourceVersion ? 1 + sizeof(NextVersionField) : 1;
  return bytes.substr(std::min(size, bytes.size()));
}

template <class T>
Result<T> decode_versioned(std::string_view bytes, const IdLimits& limits = {}) {
  const ClusterVersion version = version_of(bytes);
  if (version < kFirstClusterVersion || version > newest_version())
    return bad_input("it has cluster version {}, which this release does not read", version);
  return decode<T>(without_version(bytes), limits, version);
}

}  // namespace heliostat

CEREAL_SETUP_ARCHIVE_TRAITS(heliostat::Decoder, heliostat::Encoder)
