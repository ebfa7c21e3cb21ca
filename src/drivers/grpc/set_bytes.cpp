#include "drivers/grpc/set_bytes.h"

#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>

#include "drivers/grpc/messages.h"

namespace heliostat::gnmi_wire {
namespace {

using protozero::pbf_reader;
using protozero::pbf_writer;
using Request = gnmi::SetRequest;
using Response = gnmi::SetResponse;

constexpr std::size_t kUsualPathLetters = 112;
constexpr std::size_t kParserPadding = 64;  // Spares simdjson a copy.

template <class T>
GnmiResult<T> read_message(std::string_view buffer, const auto& read) {
  try {
    return read(pbf_reader(buffer.data(), buffer.size()));
  } catch (const protozero::exception&) {
    return std::unexpected(GnmiError{GnmiError::Code::kInvalidArgument, "a Set's message is malformed"});
  }
}

// Moves to the next field that holds text or a message.
bool next_bytes(pbf_reader& message, int& field, std::string_view& bytes) {
  for (; message.next(); message.skip()) {
    if (message.wire_type() != protozero::pbf_wire_type::length_delimited) continue;
    field = static_cast<int>(message.tag());
    const protozero::data_view view = message.get_view();
    bytes = {view.data(), view.size()};
    return true;
  }
  return false;
}

void each_field(pbf_reader message, const auto& take) {
  std::string_view bytes;
  for (int field = 0; next_bytes(message, field, bytes);) take(field, bytes);
}
void each_field(std::string_view message, const auto& take) {
  each_field(pbf_reader(message.data(), message.size()), take);
}

// A field that holds `size` bytes, which follow.
void open_field(std::string& out, int field, std::size_t size) {
  std::array<char, 1 + protozero::max_varint_length> head{static_cast<char>((field << 3) | 2)};
  out.append(head.data(), 1 + protozero::add_varint_to_buffer(&head[1], size));
}
void put_field(std::string& out, int field, std::string_view bytes) {
  open_field(out, field, bytes.size());
  out.append(bytes);
}
std::size_t field_size(std::size_t size) { return 1 + protozero::length_of_varint(size) + size; }

template <class Message>
Message parsed(std::string_view bytes) {
  Message message;
  message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()));
  return message;
}

// Neighbouring paths mostly differ in one key's value, so the elements before it are encoded once.
class PathWriter {
 public:
  std::string_view bytes_of(std::string_view path) {
    const std::size_t branch = path.substr(0, path.find('[')).rfind('/');
    if (path.empty()) return {};
    if (path.substr(0, branch) != branch_) {
      branch_ = path.substr(0, branch);
      bytes_.clear();
      add_elements(branch_);
      branch_bytes_ = bytes_.size();
    }
    bytes_.resize(branch_bytes_);
    add_elements(path.substr(branch));
    return bytes_;
  }

 private:
  void add_elements(std::string_view text) {
    // Escapes are rare, and without them nothing need be copied.
    const auto word = [&, escaped = text.contains('\\')](std::string_view& rest, char end, char other_end) {
      if (!escaped) return end == other_end ? take_until(rest, end) : take_until(rest, end, other_end);
      take_word(rest, end, other_end, word_);
      return std::string_view(word_);
    };
    while (skip(text, '/')) {
      element_.clear();
      put_field(element_, gnmi::PathElem::kNameFieldNumber, word(text, '/', '['));
      while (skip(text, '[')) {
        const std::string_view key = take_until(text, '=');
        skip(text, '=');
        const std::string_view value = word(text, ']', ']');
        skip(text, ']');
        open_field(element_, gnmi::PathElem::kKeyFieldNumber,
                   field_size(key.size()) + field_size(value.size()));
        put_field(element_, gnmi::PathElem::Key::kKeyFieldNumber, key);
        put_field(element_, gnmi::PathElem::Key::kValueFieldNumber, value);
      }
      put_field(bytes_, gnmi::Path::kElemFieldNumber, element_);
    }
  }

  std::string_view branch_;
  std::size_t branch_bytes_ = 0;
  std::string bytes_;
  std::string element_;
  std::string word_;
};

// Keys stay in the order in which they came.
void append_element(std::string_view element, std::string& text) {
  text += '/';
  const std::size_t name_at = text.size();
  each_field(element, [&](int part, std::string_view value) {
    if (part == gnmi::PathElem::kNameFieldNumber) text.insert(name_at, value);
    if (part != gnmi::PathElem::kKeyFieldNumber) return;
    std::array<std::string_view, 2> key;
    each_field(value, [&](int half, std::string_view word) { key.at(half == 1 ? 0 : 1) = word; });
    text.append(1, '[').append(key[0]).append(1, '=').append(key[1]).append(1, ']');
  });
}

// The reverse of PathWriter: the elements that a path shares with the last one, up to its first key, are
// decoded once. The bytes of each path must outlive this.
class PathReader {
 public:
  PathReader(std::string_view prefix, GnmiScope& scope) : scope_(scope), prefix_(prefix), branch_(prefix) {}

  std::string text_of(std::string_view bytes) {
    if (!bytes.starts_with(branch_bytes_)) {
      branch_bytes_ = {};
      branch_ = prefix_;
    }
    std::string text;
    text.reserve(kUsualPathLetters);
    text = branch_;
    bool in_branch = branch_bytes_.empty();
    each_field(bytes.substr(branch_bytes_.size()), [&](int field, std::string_view element) {
      if (field == gnmi::Path::kOriginFieldNumber) scope_.origin = element;
      if (field == gnmi::Path::kTargetFieldNumber) scope_.target = element;
      if (field == gnmi::Path::kElemFieldNumber) append_element(element, text);
      in_branch = in_branch && field == gnmi::Path::kElemFieldNumber && !text.ends_with(']');
      if (!in_branch) return;
      branch_bytes_ = {bytes.begin(), element.end()};
      branch_ = text;
    });
    return text;
  }

 private:
  GnmiScope& scope_;
  std::string_view prefix_;
  std::string_view branch_bytes_;
  std::string branch_;
};

void put_result(std::string& response, std::string_view path, gnmi::UpdateResult::Operation operation) {
  open_field(response, Response::kResponseFieldNumber, field_size(path.size()) + 2);
  put_field(response, gnmi::UpdateResult::kPathFieldNumber, path);
  pbf_writer(response).add_enum(gnmi::UpdateResult::kOpFieldNumber, operation);
}

void read_update(PathReader& paths, std::string_view bytes, GnmiSet& set, std::string_view& path) {
  GnmiUpdate& update = set.updates.emplace_back();
  each_field(bytes, [&](int field, std::string_view part) {
    if (field == gnmi::Update::kPathFieldNumber) path = part;
    if (field != gnmi::Update::kValFieldNumber) return;
    each_field(part, [&](int kind, std::string_view value) {
      update.value.reserve(value.size() + kParserPadding);
      update.value.assign(value);
      if (kind == gnmi::TypedValue::kJsonValFieldNumber) set.scope.encoding = GnmiEncoding::kJson;
      if (kind == gnmi::TypedValue::kStringValFieldNumber)
        update.value = decode("", parsed<gnmi::Update>(bytes)).value;
    });
  });
  update.path = paths.text_of(path);
}

GnmiResult<ReceivedSet> read_set(pbf_reader request) {
  GnmiSet set;
  std::string prefix;
  std::string response;
  response.reserve(request.length());
  bool unites = false;
  std::size_t entries = 0;
  each_field(request, [&](int field, std::string_view bytes) {
    ++entries;
    unites = unites || field == Request::kUnionReplaceFieldNumber;
    if (field == Request::kPrefixFieldNumber) {
      prefix = PathReader("", set.scope).text_of(bytes);
      put_field(response, Response::kPrefixFieldNumber, bytes);
    }
    if (field != Request::kExtensionFieldNumber) return;
    if (const auto extension = parsed<gnmi::Extension>(bytes); extension.has_master_arbitration()) {
      const gnmi::Uint128& id = extension.master_arbitration().election_id();
      set.election = {id.high(), id.low()};
    }
  });
  if (unites)
    return std::unexpected(GnmiError{GnmiError::Code::kUnimplemented, "union_replace is not supported"});
  set.deletes.reserve(entries);
  set.updates.reserve(entries);
  PathReader paths(prefix, set.scope);
  for (const auto& [wanted, operation] : {std::pair<int, gnmi::UpdateResult::Operation>{
                                              Request::kDeleteFieldNumber, gnmi::UpdateResult::DELETE},
                                          {Request::kReplaceFieldNumber, gnmi::UpdateResult::REPLACE},
                                          {Request::kUpdateFieldNumber, gnmi::UpdateResult::UPDATE}}) {
    each_field(request, [&](int field, std::string_view bytes) {
      if (field != wanted) return;
      std::string_view path;
      if (operation == gnmi::UpdateResult::DELETE) {
        set.deletes.push_back(paths.text_of(path = bytes));
      } else {
        read_update(paths, bytes, set, path);
      }
      put_result(response, path, operation);
    });
  }
  return ReceivedSet{std::move(set), std::move(response)};
}

}  // namespace

std::string encode_set(const GnmiSet& set) {
  Request rest;
  encode_scope(set.scope, rest);
  if (set.election) {
    gnmi::Uint128& id = *rest.add_extension()->mutable_master_arbitration()->mutable_election_id();
    id.set_high(set.election->high);
    id.set_low(set.election->low);
  }
  if (set.scope.old_fields || set.scope.typed_leaves) {
    const Fields fields = request_fields(set.scope);
    for (const std::string& path : set.deletes) encode(path, fields, *rest.add_delete_());
    for (const GnmiUpdate& update : set.updates) {
      const bool typed = set.scope.typed_leaves && update.is_bare_leaf();
      encode(update, 0, typed ? GnmiEncoding::kProto : set.scope.encoding, fields, *rest.add_update());
    }
    return rest.SerializeAsString();
  }
  const int value_field = set.scope.encoding == GnmiEncoding::kJsonIetf
                              ? gnmi::TypedValue::kJsonIetfValFieldNumber
                              : gnmi::TypedValue::kJsonValFieldNumber;
  std::string bytes = rest.SerializeAsString();
  bytes.reserve((set.deletes.size() + (2 * set.updates.size()) + 1) * (kUsualPathLetters + 16));
  PathWriter paths;
  for (const std::string& path : set.deletes)
    put_field(bytes, Request::kDeleteFieldNumber, paths.bytes_of(path));
  for (const GnmiUpdate& update : set.updates) {
    const std::string_view path = paths.bytes_of(update.path);
    const std::size_t value_size = field_size(update.value.size());
    open_field(bytes, Request::kUpdateFieldNumber, field_size(path.size()) + field_size(value_size));
    put_field(bytes, gnmi::Update::kPathFieldNumber, path);
    open_field(bytes, gnmi::Update::kValFieldNumber, value_size);
    put_field(bytes, value_field, update.value);
  }
  return bytes;
}

// An old server reports a failure inside its answer: for the whole Set, or only for the entry at fault.
GnmiResult<GnmiTime> decode_set_answer(std::string_view response) {
  std::optional<GnmiError> failure;
  const auto take_error = [&](std::string_view bytes) {
    const std::optional<GnmiError> error = decode(parsed<gnmi::Error>(bytes));
    if (error && (!failure || failure->code == GnmiError::Code::kAborted)) failure = error;
  };
  const GnmiResult<GnmiTime> time = read_message<GnmiTime>(response, [&](pbf_reader message) {
    using protozero::pbf_wire_type;
    GnmiTime stamp = 0;
    while (message.next()) {
      if (message.tag_and_type() ==
          tag_and_type(Response::kResponseFieldNumber, pbf_wire_type::length_delimited)) {
        pbf_reader result = message.get_message();
        if (result.next(gnmi::UpdateResult::kMessageFieldNumber, pbf_wire_type::length_delimited))
          take_error(result.get_string());
      } else if (message.tag_and_type() ==
                 tag_and_type(Response::kMessageFieldNumber, pbf_wire_type::length_delimited)) {
        take_error(message.get_string());
      } else if (message.tag_and_type() ==
                 tag_and_type(Response::kTimestampFieldNumber, pbf_wire_type::varint)) {
        stamp = message.get_int64();
      } else {
        message.skip();
      }
    }
    return stamp;
  });
  return failure ? std::unexpected(*failure) : time;
}

std::string failed_answer(const GnmiError& error) {
  Response response;
  response.mutable_message()->set_code(static_cast<std::uint32_t>(error.code));
  response.mutable_message()->set_message(error.message);
  return response.SerializeAsString();
}

GnmiResult<ReceivedSet> decode_set(std::string_view request) {
  return read_message<ReceivedSet>(request, read_set);
}

std::string stamp_answer(std::string answer, GnmiTime time) {
  if (time != 0) pbf_writer(answer).add_int64(Response::kTimestampFieldNumber, time);
  return answer;
}

}  // namespace heliostat::gnmi_wire
