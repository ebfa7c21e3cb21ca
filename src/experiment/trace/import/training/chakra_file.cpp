#include "experiment/trace/import/training/chakra_file.h"

#include <boost/graph/adjacency_list.hpp>
#include <boost/graph/strong_components.hpp>
#include <cmath>
#include <map>
#include <protozero/pbf_reader.hpp>
#include <queue>

#include "formats/jobs/job_graph.h"
#include "formats/text/fields.h"
#include "formats/text/input_file.h"

namespace heliostat {
namespace {

namespace fs = std::filesystem;
using protozero::pbf_reader;
using protozero::pbf_wire_type;

constexpr std::size_t kMostMessageBytes = 64 << 20;
constexpr std::size_t kMostNameBytesKept = 80;

struct RankFileName {
  std::string job;
  std::int64_t rank = 0;
};

// As in "train.7.et" or "train_7.et.gz".
std::optional<RankFileName> parse_file_name(const fs::path& path) {
  const fs::path plain =
      path.extension() == ".gz" || path.extension() == ".zst" ? path.stem() : path.filename();
  const std::string stem = plain.stem().string();
  const std::size_t digits = stem.find_last_not_of("0123456789") + 1;
  const Result<std::int64_t> rank = parse_whole(std::string_view(stem).substr(digits), kMaxRanks - 1);
  if (plain.extension() != ".et" || !rank) return std::nullopt;
  const std::string start = stem.substr(0, digits);
  return RankFileName{start.substr(0, start.find_last_not_of("._-") + 1), *rank};
}

pbf_reader& of_type(pbf_reader& field, pbf_wire_type type) {
  if (field.wire_type() != type) throw protozero::unknown_pbf_wire_type_exception();
  return field;
}

std::string_view text_in(pbf_reader& field) {
  const protozero::data_view view = of_type(field, pbf_wire_type::length_delimited).get_view();
  return {view.data(), view.size()};
}

pbf_reader message_in(pbf_reader& field) {
  return of_type(field, pbf_wire_type::length_delimited).get_message();
}
std::uint64_t varint_in(pbf_reader& field) { return of_type(field, pbf_wire_type::varint).get_uint64(); }

void add_varints(pbf_reader& field, std::vector<std::uint64_t>& numbers) {
  if (field.wire_type() == pbf_wire_type::varint) return numbers.push_back(field.get_uint64());
  for (const std::uint64_t number : of_type(field, pbf_wire_type::length_delimited).get_packed_uint64())
    numbers.push_back(number);
}

// Generators disagree on an attribute's type, so any that holds a whole number will do.
std::optional<std::int64_t> number_in(pbf_reader value) {
  const auto whole = [](double number) {
    return number == std::floor(number) && std::abs(number) < 0x1p62
               ? std::optional(static_cast<std::int64_t>(number))
               : std::nullopt;
  };
  switch (value.tag()) {
    case 3:
      return whole(of_type(value, pbf_wire_type::fixed64).get_double());
    case 5:
      return whole(of_type(value, pbf_wire_type::fixed32).get_float());
    case 7:
    case 9:
    case 11:
    case 13:
    case 27:
      return static_cast<std::int64_t>(varint_in(value));
    case 15:
    case 17:
      return protozero::decode_zigzag64(varint_in(value));
    case 19:
      return of_type(value, pbf_wire_type::fixed32).get_fixed32();
    case 23:
      return of_type(value, pbf_wire_type::fixed32).get_sfixed32();
    case 21:
    case 25:
      return of_type(value, pbf_wire_type::fixed64).get_sfixed64();
    default:
      return std::nullopt;
  }
}

Result<> take_attribute(pbf_reader attribute, ChakraNode& node) {
  constexpr protozero::pbf_tag_type kFlags = 28;
  constexpr protozero::pbf_tag_type kString = 29;
  static const std::map<std::string_view, std::optional<std::int64_t> ChakraNode::*> kNumbers = {
      {"comm_type", &ChakraNode::comm_type}, {"comm_size", &ChakraNode::comm_size},
      {"comm_src", &ChakraNode::comm_src},   {"comm_dst", &ChakraNode::comm_dst},
      {"comm_tag", &ChakraNode::comm_tag},   {"is_cpu_op", &ChakraNode::is_cpu_op},
      {"stream", &ChakraNode::stream}};
  std::string_view name;
  pbf_reader value;
  while (attribute.next()) {
    if (attribute.tag() > 2) value = attribute;
    if (attribute.tag() == 1)
      name = text_in(attribute);
    else
      attribute.skip();
  }
  const auto field = kNumbers.find(name);
  const bool names_group = name == "pg_name" || (name == "comm_group" && node.pg_name.empty());
  if (names_group && value.tag() == kString) {
    node.pg_name = text_in(value);
  } else if (names_group || field != kNumbers.end()) {
    const std::optional<std::int64_t> number = number_in(value);
    if (!number) return bad_input("node {}: its {} is not a whole number", node.id, name);
    if (names_group)
      node.pg_name = std::to_string(*number);
    else
      node.*field->second = number;
  } else if (name == "involved_dim" && value.tag() == kFlags) {
    std::vector<std::uint64_t> flags;
    for (pbf_reader list = message_in(value); list.next(1);) add_varints(list, flags);
    node.leaves_out_dimension = std::ranges::count(flags, 0U) > 0;
  }
  node.has_num_ops |= name == "num_ops";
  return {};
}

Result<ChakraNode> parse_chakra_node(pbf_reader message) {
  ChakraNode node;
  std::uint64_t type = 0;
  pbf_reader inputs;
  while (message.next()) {
    switch (message.tag()) {
      case 1:
        node.id = varint_in(message);
        break;
      case 2:
        node.name = text_in(message).substr(0, kMostNameBytesKept);
        break;
      case 3:
        type = varint_in(message);
        break;
      case 4:
        add_varints(message, node.control_parents);
        break;
      case 5:
        add_varints(message, node.data_parents);
        break;
      case 7:
        node.duration_us = varint_in(message);
        break;
      case 8:
        inputs = message_in(message);
        break;
      case 10:
        HELIO_TRY(take_attribute(message_in(message), node));
        break;
      default:
        message.skip();
    }
  }
  if (type > std::to_underlying(ChakraNode::Type::kData))
    return bad_input("node {}: unknown type {}", node.id, type);
  node.type = static_cast<ChakraNode::Type>(type);
  if (node.type == ChakraNode::Type::kMetadata && inputs.next(1)) node.inputs = text_in(inputs);
  return node;
}

// Messages that each follow their length.
class MessageFile {
 public:
  explicit MessageFile(std::unique_ptr<InputFile> file) : file_(std::move(file)) {}

  // Valid until the next call, and empty at the end.
  Result<std::optional<pbf_reader>> next() {
    HELIO_TRY(fill(protozero::max_varint_length));
    if (taken_ == buffer_.size()) return std::nullopt;
    const char* at = buffer_.data() + taken_;
    const std::uint64_t length = protozero::decode_varint(&at, buffer_.data() + buffer_.size());
    taken_ = static_cast<std::size_t>(at - buffer_.data());
    if (length > kMostMessageBytes) return bad_input("a node may have at most {} bytes", kMostMessageBytes);
    HELIO_TRY(fill(length));
    if (buffer_.size() - taken_ < length) throw protozero::end_of_buffer_exception();
    return pbf_reader(buffer_.data() + std::exchange(taken_, taken_ + length), length);
  }

 private:
  // Unless the file ends first.
  Result<> fill(std::size_t bytes) {
    constexpr std::size_t kBlockBytes = 1 << 16;
    for (std::size_t got = 1; got > 0 && buffer_.size() - taken_ < bytes;) {
      buffer_.erase(0, std::exchange(taken_, 0));
      buffer_.resize(buffer_.size() + kBlockBytes);
      got = HELIO_TRY(file_->read(std::span(buffer_).last(kBlockBytes)));
      buffer_.resize(buffer_.size() - kBlockBytes + got);
    }
    return {};
  }

  std::unique_ptr<InputFile> file_;
  std::string buffer_;
  std::size_t taken_ = 0;
};

Result<std::vector<ChakraNode>> read_chakra_nodes(MessageFile file) {
  std::vector<ChakraNode> nodes;
  try {
    std::optional<pbf_reader> header = HELIO_TRY(file.next());
    if (!header) return bad_input("the file is empty");
    while (header->next(1)) text_in(*header);
    while (const std::optional<pbf_reader> message = HELIO_TRY(file.next())) {
      if (nodes.size() == kMaxJobSteps) return bad_input("a rank may have at most {} nodes", kMaxJobSteps);
      nodes.push_back(HELIO_TRY(parse_chakra_node(*message)));
      // A file of zeros would otherwise be millions of empty nodes.
      if (nodes.size() > 1 && nodes.back().id == nodes[nodes.size() - 2].id) break;
    }
  } catch (const protozero::exception&) {
    return bad_input(
        "after {} nodes, it is cut short or is not a Chakra trace in protobuf, of schema 0.0.4 or later",
        nodes.size());
  }
  return nodes;
}

std::optional<std::size_t> place_of(std::span<const ChakraNode> nodes, std::uint64_t id) {
  const auto found = std::ranges::equal_range(nodes, id, {}, &ChakraNode::id);
  return found.empty() ? std::nullopt : std::optional<std::size_t>(found.begin() - nodes.begin());
}

// The places of the nodes, each after its data parents. One comes before a control parent only when no other
// node can run. Fails with the id of a node that can never run.
std::expected<std::vector<std::size_t>, std::uint64_t> running_order(std::span<const ChakraNode> nodes) {
  using Entry =
      std::pair<bool, std::size_t>;  // Whether it waits as for a control parent, and a node's place.
  std::vector<std::vector<Entry>> children(nodes.size());
  std::vector<std::size_t> unmet(nodes.size());
  std::vector<std::size_t> unmet_control(nodes.size());
  std::priority_queue<Entry, std::vector<Entry>, std::greater<>> ready;
  const auto offer = [&](std::size_t index) {
    if (unmet[index] == 0) ready.emplace(unmet_control[index] > 0, index);
  };
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const std::uint64_t parent : nodes[index].data_parents)
      children[place_of(nodes, parent).value_or(index)].emplace_back(false, index);
    for (const std::uint64_t parent : nodes[index].control_parents)
      children[place_of(nodes, parent).value_or(index)].emplace_back(true, index);
    unmet[index] = nodes[index].data_parents.size();
    unmet_control[index] = nodes[index].control_parents.size();
    offer(index);
  }
  std::vector<std::size_t> order;
  std::vector<bool> has_run(nodes.size());
  while (!ready.empty()) {
    const std::size_t index = ready.top().second;
    ready.pop();
    if (has_run[index]) continue;
    has_run[index] = true;
    order.push_back(index);
    for (const auto& [by_control, child] : children[index]) {
      if (--(by_control ? unmet_control : unmet)[child] == 0) offer(child);
    }
  }
  const auto stuck = std::ranges::find_if(unmet, [](std::size_t parents) { return parents > 0; });
  if (stuck == unmet.end()) return order;
  return std::unexpected(nodes[stuck - unmet.begin()].id);
}

// Gives the nodes numbers that are equal only where they wait for each other, by either kind of parent.
std::vector<std::size_t> number_cycles(std::span<const ChakraNode> nodes) {
  boost::adjacency_list<> waits(nodes.size());
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    for (const auto* parents : {&nodes[index].data_parents, &nodes[index].control_parents}) {
      for (const std::uint64_t parent : *parents)
        add_edge(index, place_of(nodes, parent).value_or(index), waits);
    }
  }
  std::vector<std::size_t> cycles(nodes.size());
  boost::strong_components(waits, cycles.data());
  return cycles;
}

// Turns control parents into data parents, but for those at which a cycle has to be cut.
void adopt_control_parents(std::span<ChakraNode> nodes) {
  const std::vector<std::size_t> cycles = number_cycles(nodes);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    ChakraNode& node = nodes[index];
    for (const std::uint64_t parent : std::exchange(node.control_parents, {})) {
      const std::size_t place = place_of(nodes, parent).value_or(index);
      if (place != index)
        (cycles[place] == cycles[index] ? node.control_parents : node.data_parents).push_back(parent);
    }
  }
  std::vector<bool> has_run(nodes.size());
  for (const std::size_t index : running_order(nodes).value_or(std::vector<std::size_t>())) {
    for (const std::uint64_t parent : std::exchange(nodes[index].control_parents, {})) {
      if (has_run[place_of(nodes, parent).value_or(index)]) nodes[index].data_parents.push_back(parent);
    }
    has_run[index] = true;
  }
}

// A GPU runs what is launched on one stream in turn, but the converter from PyTorch ties a kernel only to the
// call that launched it.
void wait_for_stream(ChakraNode& node, std::map<std::int64_t, std::uint64_t>& last_on_stream) {
  if (!node.stream || node.is_cpu_op.value_or(0) != 0) return;
  if (const auto [last, is_first] = last_on_stream.try_emplace(*node.stream, node.id); !is_first)
    node.data_parents.push_back(std::exchange(last->second, node.id));
}

// Generators use control parents for order. The converter from PyTorch puts an operator's caller there, which
// may be missing from the file, or may itself wait for what it calls.
Result<std::vector<ChakraNode>> in_running_order(std::vector<ChakraNode> nodes) {
  std::ranges::sort(nodes, {}, &ChakraNode::id);
  if (const auto twice = std::ranges::adjacent_find(nodes, {}, &ChakraNode::id); twice != nodes.end())
    return bad_input("two nodes have the id {}", twice->id);
  for (const ChakraNode& node : nodes) {
    for (const std::uint64_t parent : node.data_parents) {
      if (!place_of(nodes, parent))
        return bad_input("node {} waits for node {}, which the file lacks", node.id, parent);
    }
  }
  adopt_control_parents(nodes);
  const auto order = running_order(nodes);
  if (!order) return bad_input("node {} is in a cycle, or waits for one", order.error());
  std::vector<ChakraNode> ordered;
  ordered.reserve(nodes.size());
  std::map<std::int64_t, std::uint64_t> last_on_stream;
  for (const std::size_t index : *order)
    wait_for_stream(ordered.emplace_back(std::move(nodes[index])), last_on_stream);
  return ordered;
}

}  // namespace

std::string chakra_job_name(const fs::path& file) {
  const std::string name = parse_file_name(file).value_or(RankFileName{file.stem()}).job;
  return name.empty() ? "chakra" : name;
}

Result<std::vector<fs::path>> find_chakra_files(const fs::path& input) {
  std::error_code error;
  const bool is_folder = is_directory(input, error);
  const std::optional<RankFileName> named = parse_file_name(input);
  if (!is_folder && !named && exists(input, error)) return std::vector{input};
  std::optional<std::string> job;
  if (!is_folder) job = named ? named->job : input.filename().string();
  const fs::path folder = is_folder ? input : input.parent_path();
  std::map<std::int64_t, fs::path> by_rank;
  for (fs::directory_iterator entry(folder / ".", error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    const fs::path path = folder / entry->path().filename();
    const std::optional<RankFileName> name = parse_file_name(path);
    if (!name || (!is_folder && name->job != job)) continue;
    if (job.value_or(name->job) != name->job)
      return bad_input("{}: it holds the files of several jobs; name one of the files", input.string());
    job = name->job;
    if (const auto [known, is_new] = by_rank.try_emplace(name->rank, path); !is_new)
      return bad_input("{} and {} are both of rank {}", known->second.string(), path.string(), name->rank);
  }
  if (by_rank.empty())
    return bad_input("{}: found no files named like NAME.0.et, one for each rank", input.string());
  std::vector<fs::path> files;
  for (const auto& [rank, path] : by_rank) {
    if (rank != std::ssize(files))
      return bad_input("{}: the file of rank {} is missing", input.string(), files.size());
    files.push_back(path);
  }
  return files;
}

Result<std::vector<ChakraNode>> read_chakra_file(const fs::path& path) {
  Result<std::vector<ChakraNode>> nodes = read_chakra_nodes(MessageFile(HELIO_TRY(InputFile::open(path))));
  if (nodes) nodes = in_running_order(*std::move(nodes));
  if (!nodes) nodes.error().message = fmt::format("{}: {}", path.string(), nodes.error().message);
  return nodes;
}

}  // namespace heliostat
