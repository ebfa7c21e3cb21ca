// Between gNMI's messages and plain values. The files of this folder are built as a module, and may use only
// gRPC, the standard library and drivers/gnmi/transport.h.
#pragma once

#include <gnmi.grpc.pb.h>
#include <google/protobuf/struct.pb.h>
#include <google/protobuf/util/json_util.h>
#include <grpcpp/grpcpp.h>

#include <algorithm>

#include "drivers/gnmi/transport.h"

namespace heliostat::grpc_module {

std::unique_ptr<GnmiTarget> make_client(const GnmiEndpoint& endpoint);
std::unique_ptr<GnmiServer> make_server(const GnmiEndpoint& endpoint, GnmiTarget& target);

inline constexpr int kMostMessageBytes = 64 << 20;
// A burst fits in one window and one frame, so nothing waits for flow control or pings to measure it.
inline constexpr int kWindowBytes = 4 << 20;

inline std::string_view take_until(std::string_view& text, auto... ends) {
  const std::string_view taken = text.substr(0, std::min({text.find(ends)...}));
  text.remove_prefix(taken.size());
  return taken;
}

inline bool skip(std::string_view& text, char letter) {
  if (!text.starts_with(letter)) return false;
  text.remove_prefix(1);
  return true;
}

// Up to the closing bracket. As in gNMI's path strings, a backslash escapes a bracket or another backslash.
inline void take_key_value(std::string_view& text, std::string& value) {
  value = take_until(text, ']', '\\');
  while (skip(text, '\\')) {
    const bool bracket = skip(text, ']');
    if (!bracket) skip(text, '\\');
    value.append(1, bracket ? ']' : '\\').append(take_until(text, ']', '\\'));
  }
}

inline void encode(std::string_view text, gnmi::Path& path) {
  while (skip(text, '/')) {
    gnmi::PathElem& element = *path.add_elem();
    *element.mutable_name() = take_until(text, '/', '[');
    while (skip(text, '[')) {
      gnmi::PathElem::Key& key = *element.add_key();
      *key.mutable_key() = take_until(text, '=');
      skip(text, '=');
      take_key_value(text, *key.mutable_value());
      skip(text, ']');
    }
  }
}

// Into a Notification, whose prefix stands for so many letters of each path.
void encode_changes(const auto& changes, std::size_t prefix, auto& message) {
  for (const std::string_view path : changes.deletes) encode(path.substr(prefix), *message.add_delete_());
  for (const GnmiUpdate& update : changes.updates) {
    gnmi::Update& encoded = *message.add_update();
    encode(std::string_view(update.path).substr(prefix), *encoded.mutable_path());
    *encoded.mutable_val()->mutable_json_ietf_val() = update.value;
  }
}

// The elements without keys that all of its paths start with.
inline std::string_view common_prefix(const GnmiNotification& notification) {
  if (notification.updates.empty() || !notification.deletes.empty()) return {};
  std::string_view first = notification.updates.front().path;
  std::string_view prefix = take_until(first, '[');
  for (const GnmiUpdate& update : notification.updates) {
    while (!update.path.starts_with(prefix)) prefix.remove_suffix(1);
  }
  return prefix.contains('/') ? prefix.substr(0, prefix.rfind('/')) : std::string_view();
}

inline std::string decode(std::string_view prefix, const gnmi::Path& path) {
  constexpr std::size_t kUsualLetters = 128;
  std::string text;
  text.reserve(kUsualLetters);
  text = prefix;
  for (const gnmi::PathElem& element : path.elem()) {
    text.append("/").append(element.name());
    std::vector<const gnmi::PathElem::Key*> keys(element.key().pointer_begin(), element.key().pointer_end());
    std::ranges::sort(keys, {}, &gnmi::PathElem::Key::key);
    for (const auto* key : keys)
      text.append("[").append(key->key()).append("=").append(key->value()).append("]");
  }
  return text;
}

inline std::string as_json(const std::string& text) {
  google::protobuf::Value value;
  value.set_string_value(text);
  std::string json;
  return google::protobuf::util::MessageToJsonString(value, &json).ok() ? json : "null";
}

inline GnmiUpdate decode(std::string_view prefix, const gnmi::Update& update) {
  const gnmi::TypedValue& value = update.val();
  return {decode(prefix, update.path()),
          value.has_string_val() ? as_json(value.string_val()) : value.json_ietf_val() + value.json_val()};
}

void decode_changes(const auto& message, auto& changes) {
  const std::string prefix = decode("", message.prefix());
  for (const gnmi::Path& path : message.delete_()) changes.deletes.push_back(decode(prefix, path));
  for (const gnmi::Update& update : message.update()) changes.updates.push_back(decode(prefix, update));
}

// A message whose many small parts are allocated together.
template <class Message>
class InArena {
 public:
  Message* get() { return message_; }
  Message* operator->() { return message_; }

 private:
  google::protobuf::Arena arena_;
  Message* message_ = google::protobuf::Arena::CreateMessage<Message>(&arena_);
};

inline void encode_scope(const GnmiScope& scope, auto& message) {
  if (scope.target.empty() && scope.origin.empty()) return;
  message.mutable_prefix()->set_target(scope.target);
  message.mutable_prefix()->set_origin(scope.origin);
}

}  // namespace heliostat::grpc_module
