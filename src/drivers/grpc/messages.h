// Between gNMI's messages and plain values.
#pragma once

#include <gnmi.pb.h>

#include <algorithm>

#include "drivers/gnmi/transport.h"

namespace heliostat::gnmi_wire {

inline constexpr std::string_view kCapabilitiesMethod = "/gnmi.gNMI/Capabilities";
inline constexpr std::string_view kGetMethod = "/gnmi.gNMI/Get";
inline constexpr std::string_view kSetMethod = "/gnmi.gNMI/Set";
inline constexpr std::string_view kSubscribeMethod = "/gnmi.gNMI/Subscribe";

inline GnmiResult<> parse(std::string_view bytes, google::protobuf::MessageLite& message) {
  if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) return {};
  return std::unexpected(
      GnmiError{GnmiError::Code::kInternal, "a " + message.GetTypeName() + " is malformed"});
}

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

// Takes text up to either letter, and undoes its escapes.
inline void take_word(std::string_view& text, char end, char other_end, std::string& word) {
  word = take_until(text, end, other_end, '\\');
  while (skip(text, '\\') && !text.empty()) {
    word += text.front();
    text.remove_prefix(1);
    word += take_until(text, end, other_end, '\\');
  }
}

// The reverse of that.
inline void append_word(std::string_view word, char end, char other_end, std::string& text) {
  for (text += take_until(word, end, other_end, '\\'); !word.empty();
       text += take_until(word, end, other_end, '\\')) {
    text.append(1, '\\').append(1, word.front());
    word.remove_prefix(1);
  }
}

// A request to an old server has each path and value in both forms, as some new ones give an old version.
enum class Fields : std::uint8_t { kNew, kOld, kBoth };
inline Fields request_fields(const GnmiScope& scope) {
  return scope.old_fields ? Fields::kBoth : Fields::kNew;
}

void encode(std::string_view text, Fields fields, gnmi::Path& path);
// Into a Notification or a SetRequest, whose prefix stands for so many letters of each path.
void encode(const GnmiUpdate& update, std::size_t prefix, GnmiEncoding encoding, Fields fields,
            gnmi::Update& encoded);

std::string decode(std::string_view prefix, const gnmi::Path& path);
GnmiUpdate decode(std::string_view prefix, const gnmi::Update& update);
// Adds to `changes`.
void decode_changes(const gnmi::Notification& message, GnmiNotification& changes);
// Empty if its code is that of success.
std::optional<GnmiError> decode(const gnmi::Error& error);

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

}  // namespace heliostat::gnmi_wire
