// Turns plain structs into protobuf messages and back, for records that are stored for years.
//
// A field's number is its position, from 1. A reader passes over fields that it does not know, and a field
// that is absent keeps its default. So a struct may grow at its end with no new format and no frozen copy of
// itself, but a field must never move or go. Signed numbers and times are `sint64`, other numbers, ids and
// enums `uint64`, a vector is a repeated field, and a struct is a message. One that has `kStoredByPosition`
// is `bytes`, as base/codec.h writes it.
//
// Like base/codec.h, whose checks it makes, this is slow to compile.
#pragma once

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "base/codec.h"

namespace heliostat::tagged {

template <class T>
std::string encode(const T& message);
template <class T>
void decode(std::string_view bytes, const IdLimits& limits, T& message);

template <class T>
void write(protozero::pbf_writer& out, protozero::pbf_tag_type tag, const T& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    out.add_bytes(tag, value);
  } else if constexpr (requires { T::kStoredByPosition; }) {
    out.add_bytes(tag, heliostat::encode(value));
  } else if constexpr (requires { value.has_value(); }) {
    if (value) write(out, tag, *value);
  } else if constexpr (requires { value.begin(); }) {
    for (const auto& item : value) write(out, tag, item);
  } else if constexpr (std::is_same_v<T, Time>) {
    out.add_sint64(tag, value.time_since_epoch().count());
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    out.add_sint64(tag, value);
  } else if constexpr (std::is_unsigned_v<T> || std::is_enum_v<T>) {
    out.add_uint64(tag, static_cast<std::uint64_t>(value));
  } else if constexpr (Scalar<T>) {
    write(out, tag, value.value);
  } else {
    out.add_message(tag, tagged::encode(value));
  }
}

inline std::string_view read_bytes(protozero::pbf_reader& in) {
  Decoder::require(in.wire_type() == protozero::pbf_wire_type::length_delimited,
                   "a field has the wrong type");
  const protozero::data_view bytes = in.get_view();
  return {bytes.data(), bytes.size()};
}

inline std::uint64_t read_number(protozero::pbf_reader& in, std::uint64_t most = ~std::uint64_t{0}) {
  Decoder::require(in.wire_type() == protozero::pbf_wire_type::varint, "a field has the wrong type");
  const std::uint64_t number = in.get_uint64();
  Decoder::require(number <= most, "a number is out of range");
  return number;
}

template <class T>
void read(protozero::pbf_reader& in, const IdLimits& limits, T& value) {
  if constexpr (std::is_same_v<T, std::string>) {
    value = read_bytes(in);
  } else if constexpr (requires { T::kStoredByPosition; }) {
    Result<T> whole = heliostat::decode<T>(read_bytes(in), limits);
    Decoder::require(whole.has_value(), "a field is malformed");
    value = *std::move(whole);
  } else if constexpr (requires { value.has_value(); }) {
    read(in, limits, value.emplace());
  } else if constexpr (requires { value.begin(); }) {
    read(in, limits, value.emplace_back());
  } else if constexpr (std::is_same_v<T, Time>) {
    value = Time(Duration(protozero::decode_zigzag64(read_number(in))));
  } else if constexpr (std::is_same_v<T, std::int64_t>) {
    value = protozero::decode_zigzag64(read_number(in));
  } else if constexpr (std::is_enum_v<T>) {
    value = static_cast<T>(read_number(in, kEnumCount<T> - 1));
  } else if constexpr (std::is_unsigned_v<T>) {
    value = static_cast<T>(read_number(in, std::numeric_limits<T>::max()));
  } else if constexpr (Scalar<T>) {
    read(in, limits, value.value);
    check_decoded(value, limits);
  } else {
    tagged::decode(read_bytes(in), limits, value);
  }
}

template <class T>
std::string encode(const T& message) {
  std::string bytes;
  protozero::pbf_writer out(bytes);
  protozero::pbf_tag_type tag = 0;
  boost::pfr::for_each_field(message, [&](const auto& field) { write(out, ++tag, field); });
  return bytes;
}

// Fails as a Decoder does, so call it within heliostat::decode().
template <class T>
void decode(std::string_view bytes, const IdLimits& limits, T& message) {
  try {
    for (protozero::pbf_reader in(bytes.data(), bytes.size()); in.next();) {
      const protozero::pbf_tag_type found = in.tag();
      if (found > boost::pfr::tuple_size_v<T>) in.skip();
      protozero::pbf_tag_type tag = 0;
      boost::pfr::for_each_field(message, [&](auto& field) {
        if (++tag == found) read(in, limits, field);
      });
    }
  } catch (const protozero::exception& error) {
    Decoder::require(false, error.what());
  }
  check_decoded(message, limits);
}

// These two put a message among positional fields, as a string.
template <class T>
void save_message(Encoder& out, const T& message) {
  out(tagged::encode(message));
}
template <class T>
void load_message(Decoder& in, T& message) {
  std::string bytes;
  in(bytes);
  tagged::decode(bytes, in.limits(), message);
}

}  // namespace heliostat::tagged
