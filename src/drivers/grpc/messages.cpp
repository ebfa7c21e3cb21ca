#include "drivers/grpc/messages.h"

#include <array>
#include <charconv>
#include <cmath>

namespace heliostat::gnmi_wire {
namespace {

std::string json_string(std::string_view text) {
  constexpr std::string_view kHexDigits = "0123456789abcdef";
  std::string json = "\"";
  for (const char letter : text) {
    const auto byte = static_cast<unsigned char>(letter);
    if (letter == '"' || letter == '\\') json += '\\';
    if (byte >= ' ') {
      json += letter;
    } else {
      json.append("\\u00").append({kHexDigits[byte / 16], kHexDigits[byte % 16]});
    }
  }
  return json + '"';
}

std::string json_number(auto number) {
  std::array<char, 32> digits{};
  const std::string text(digits.data(), std::to_chars(digits.begin(), digits.end(), number).ptr);
  return std::isfinite(number) ? text : json_string(text);
}

// Empty if there is no value, or none that we can read.
// NOLINTNEXTLINE(misc-no-recursion): no deeper than the message, which its parser bounds.
std::string json_of(const gnmi::TypedValue& value) {
  using enum gnmi::TypedValue::ValueCase;
  switch (value.value_case()) {
    case kJsonIetfVal:
      return value.json_ietf_val();
    case kJsonVal:
      return value.json_val();
    case kStringVal:
      return json_string(value.string_val());
    case kAsciiVal:
      return json_string(value.ascii_val());
    case kBytesVal:
      return json_string(value.bytes_val());
    case kIntVal:
      return json_number(value.int_val());
    case kUintVal:
      return json_number(value.uint_val());
    case kFloatVal:
      return json_number(value.float_val());
    case kDoubleVal:
      return json_number(value.double_val());
    case kDecimalVal:
      return json_number(value.decimal_val().digits()) + "e-" + json_number(value.decimal_val().precision());
    case kBoolVal:
      return value.bool_val() ? "true" : "false";
    case kLeaflistVal: {
      std::string items;
      for (const gnmi::TypedValue& item : value.leaflist_val().element())
        items.append(items.empty() ? "" : ",").append(json_of(item));
      return '[' + items + ']';
    }
    default:
      return {};
  }
}

void encode_value(const std::string& json, GnmiEncoding encoding, gnmi::TypedValue& value) {
  const bool plain_text = json.size() >= 2 && json.starts_with('"') && !json.contains('\\');
  const bool typed = encoding == GnmiEncoding::kProto;
  std::uint64_t number = 0;
  if (encoding == GnmiEncoding::kJsonIetf) {
    value.set_json_ietf_val(json);
  } else if (typed && (json == "true" || json == "false")) {
    value.set_bool_val(json == "true");
  } else if (typed && std::from_chars(json.data(), json.data() + json.size(), number).ptr ==
                          json.data() + json.size()) {
    value.set_uint_val(number);
  } else if (typed && plain_text) {
    value.set_string_val(json.substr(1, json.size() - 2));
  } else {
    value.set_json_val(json);
  }
}

}  // namespace

void encode(std::string_view text, Fields fields, gnmi::Path& path) {
  while (skip(text, '/')) {
    const std::string_view from_here = text;
    gnmi::PathElem& element = *path.add_elem();
    take_word(text, '/', '[', *element.mutable_name());
    while (skip(text, '[')) {
      gnmi::PathElem::Key& key = *element.add_key();
      *key.mutable_key() = take_until(text, '=');
      skip(text, '=');
      take_word(text, ']', ']', *key.mutable_value());
      skip(text, ']');
    }
    if (fields != Fields::kNew) *path.add_element() = from_here.substr(0, from_here.size() - text.size());
  }
  if (fields == Fields::kOld) path.clear_elem();
}

void encode(const GnmiUpdate& update, std::size_t prefix, GnmiEncoding encoding, Fields fields,
            gnmi::Update& encoded) {
  encode(std::string_view(update.path).substr(prefix), fields, *encoded.mutable_path());
  if (fields != Fields::kOld) encode_value(update.value, encoding, *encoded.mutable_val());
  if (fields == Fields::kNew) return;
  encoded.mutable_value()->set_value(update.value);
  encoded.mutable_value()->set_type(encoding == GnmiEncoding::kJsonIetf ? gnmi::JSON_IETF : gnmi::JSON);
}

std::string decode(std::string_view prefix, const gnmi::Path& path) {
  constexpr std::size_t kUsualLetters = 128;
  std::string text;
  text.reserve(kUsualLetters);
  text = prefix;
  for (const gnmi::PathElem& element : path.elem()) {
    if (element.name().empty()) continue;
    append_word(element.name(), '/', '[', text += '/');
    std::vector<const gnmi::PathElem::Key*> keys(element.key().pointer_begin(), element.key().pointer_end());
    std::ranges::sort(keys, {}, &gnmi::PathElem::Key::key);
    for (const auto* key : keys) {
      append_word(key->value(), ']', ']', text.append("[").append(key->key()).append("="));
      text += ']';
    }
  }
  if (!path.elem().empty()) return text;
  for (const std::string& element : path.element()) {
    // The first versions wrote the root as one element that is empty, or a slash.
    if (element.empty() || element == "/") continue;
    // An element that is a key's value may have a slash in it.
    if (element.contains('[') || element.contains('\\')) {
      text.append("/").append(element);
    } else {
      append_word(element, '/', '[', text += '/');
    }
  }
  return text;
}

GnmiUpdate decode(std::string_view prefix, const gnmi::Update& update) {
  GnmiUpdate decoded{decode(prefix, update.path()), json_of(update.val()),
                     update.val().has_any_val() || update.val().has_proto_bytes()};
  if (update.val().value_case() != gnmi::TypedValue::VALUE_NOT_SET) return decoded;
  const gnmi::Value& old = update.value();
  const bool text = old.type() == gnmi::BYTES || old.type() == gnmi::ASCII;
  decoded.opaque = old.type() == gnmi::PROTO;
  decoded.value = text ? json_string(old.value()) : old.value();
  return decoded;
}

void decode_changes(const gnmi::Notification& message, GnmiNotification& changes) {
  const std::string prefix = decode("", message.prefix());
  // The flag means nothing on a notification that only deletes.
  if (message.atomic() && (!message.update().empty() || message.delete_().empty()))
    changes.deletes.push_back(prefix);
  for (const gnmi::Path& path : message.delete_()) changes.deletes.push_back(decode(prefix, path));
  for (const gnmi::Update& update : message.update()) changes.updates.push_back(decode(prefix, update));
}

std::optional<GnmiError> decode(const gnmi::Error& error) {
  if (error.code() == 0) return std::nullopt;
  const bool known = error.code() <= static_cast<std::uint32_t>(GnmiError::Code::kUnauthenticated);
  return GnmiError{known ? static_cast<GnmiError::Code>(error.code()) : GnmiError::Code::kUnknown,
                   error.message()};
}

}  // namespace heliostat::gnmi_wire
