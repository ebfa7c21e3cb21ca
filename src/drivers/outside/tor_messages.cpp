#include "drivers/outside/tor_messages.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

namespace heliostat::tor_api {
namespace {

using protozero::pbf_reader;
using protozero::pbf_wire_type;

constexpr protozero::pbf_tag_type kRefusalField = 5;

// Sets `fields`, which are in the order of their numbers, and may be null.
void read_numbers(pbf_reader message, std::initializer_list<std::uint64_t*> fields) {
  while (message.next()) {
    std::uint64_t* field = message.tag() <= fields.size() ? std::data(fields)[message.tag() - 1] : nullptr;
    if (field != nullptr && message.wire_type() == pbf_wire_type::varint) {
      *field = message.get_uint64();
    } else {
      message.skip();
    }
  }
}

FromAgent read_body(protozero::pbf_tag_type kind, pbf_reader body) {
  if (Hello hello; kind == 1) {
    read_numbers(body, {&hello.version});
    return hello;
  }
  if (Release release; kind == 3) {
    read_numbers(body, {&release.port, &release.circuit});
    return release;
  }
  Demand demand;
  read_numbers(body, {&demand.clock_us, nullptr, &demand.queued_bytes, nullptr, &demand.dropped_bytes});
  for (pbf_reader rest = body; rest.next(2, pbf_wire_type::length_delimited);) {
    Demand::Pair& pair = demand.pairs.emplace_back();
    read_numbers(rest.get_message(), {&pair.dst, &pair.bytes});
  }
  while (body.next(4, pbf_wire_type::length_delimited)) {
    Demand::BadPackets& bad = demand.bad_packets.emplace_back();
    read_numbers(body.get_message(), {&bad.port, &bad.count});
  }
  return demand;
}

}  // namespace

Result<FromAgent> decode(std::string_view bytes) try {
  FromAgent found;
  for (pbf_reader message(bytes.data(), bytes.size()); message.next();) {
    if (message.tag() < std::variant_size_v<FromAgent> &&
        message.wire_type() == pbf_wire_type::length_delimited) {
      const protozero::pbf_tag_type kind = message.tag();
      found = read_body(kind, message.get_message());
    } else {
      message.skip();
    }
  }
  return found;
} catch (const protozero::exception& error) {
  return bad_input("the packet is not a FromAgent message: {}", error.what());
}

std::string encode(ToAgent kind, std::initializer_list<std::uint64_t> fields) {
  std::string body;
  protozero::pbf_writer writer(body);
  for (protozero::pbf_tag_type number = 0; const std::uint64_t value : fields) {
    ++number;
    if (value != 0) writer.add_uint64(number, value);
  }
  std::string bytes;
  protozero::pbf_writer(bytes).add_message(std::to_underlying(kind), body);
  return bytes;
}

std::string encode_refusal(const std::string& reason) {
  std::string body;
  protozero::pbf_writer(body).add_string(1, reason);
  std::string bytes;
  protozero::pbf_writer(bytes).add_message(kRefusalField, body);
  return bytes;
}

}  // namespace heliostat::tor_api
