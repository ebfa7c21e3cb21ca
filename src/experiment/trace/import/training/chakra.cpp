// MLCommons Chakra: a graph of nodes for each rank. A group's ranks call its collectives in the same order,
// and a pair's sends and receives of one tag match in order.
#include <simdjson.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "base/files.h"
#include "experiment/trace/import/readers.h"
#include "experiment/trace/import/training/chakra_file.h"
#include "experiment/trace/import/training/job_builder.h"
#include "experiment/trace/import/training/placement.h"
#include "formats/text/fields.h"

namespace heliostat {
namespace {

// More would make each node dear, and fewer would make more empty rows.
constexpr std::size_t kMostRowsInMoment = 4;

class ChakraReader {
 public:
  ChakraReader(ImportIntake& intake, std::vector<std::filesystem::path> files, std::vector<TorId> tors)
      : intake_(intake), files_(std::move(files)), job_(intake, std::move(tors)) {}

  Result<> read() {
    if (const std::filesystem::path& path = intake_.options().training.comm_groups; !path.empty()) {
      if (const Result<> taken = read_groups(path); !taken)
        return bad_input("{}: {}", path.string(), taken.error().message);
    }
    start_ = HELIO_TRY(job_.begin_job(chakra_job_name(files_.front()), {}));
    for (rank_ = 0; rank_ < std::ssize(files_); ++rank_) HELIO_TRY(read_rank());
    if (!given_groups_.empty() && !uses_given_group_)
      return bad_input(
          "--comm-groups has no effect, as no collective names one of its groups by pg_name or comm_group");
    HELIO_TRY(job_.simplify(end_, 0));
    for (const auto& [key, calls] : meetings_) {
      for (const Meeting& meeting : calls)
        HELIO_TRY(at(meeting.first_rank, meeting.first, finish(meeting, lists_[key.first])));
    }
    for (const Message& message : messages_ | std::views::values | std::views::join) {
      if (message.ends < 2)
        return at(message.rank, {message.node, message.name},
                  bad_input("its peer has no send or receive to match it"));
    }
    if (untimed_ > 0)
      intake_.report().warnings.push_back(
          fmt::format("{} nodes give num_ops and no duration, so they take no time", untimed_));
    if (storing_ > 0)
      intake_.report().warnings.push_back(
          fmt::format("{} nodes use memory or storage; they take their time, but send nothing", storing_));
    if (computes_ && !computing_waits_)
      intake_.report().warnings.emplace_back(
          "no computing in the trace waits for communication, so the network will hardly change the job's "
          "time");
    auto graph = job_.finish();
    if (graph) return intake_.keep(*std::move(graph));
    for (const Meeting& meeting : meetings_ | std::views::values | std::views::join) {
      if (meeting.step == graph.error().front())
        return at(meeting.first_rank, meeting.first, bad_input("the ranks wait for each other in a cycle"));
    }
    return intake_.error_at(
        {}, bad_input("the ranks' sends and receives wait for each other in a cycle").error());
  }

 private:
  using Ranks = std::vector<std::int64_t>;
  using GroupKey = std::pair<std::size_t, std::string>;  // An index into `lists_`, and a name.
  using Channel = std::array<std::int64_t, 3>;           // Source, destination and tag.
  // One call of a collective by all its ranks.
  struct Meeting {
    StepIndex step = 0;
    std::int64_t first_rank = 0;
    ChakraNode first;
    JobMoment start;
    std::vector<std::pair<std::int64_t, Bytes>> callers;  // In order of rank, with their buffers.
  };
  struct Message {
    StepIndex step = 0;
    int ends = 0;
    std::int64_t rank = 0;  // These three are of the end that was read first.
    std::uint64_t node = 0;
    std::string name;
  };

  [[nodiscard]] Result<> at(std::int64_t rank, const ChakraNode& node, const Result<>& outcome) const {
    if (outcome || outcome.error().kind != Error::Kind::kBadInput) return outcome;
    return bad_input("{}: node {} {}: {}", files_[rank].string(), node.id, in_quotes(node.name),
                     outcome.error().message);
  }

  // Returns the list's index. As in PyTorch, an empty one means all ranks.
  Result<std::size_t> list_of(Ranks ranks) {
    const auto [known, is_new] = list_numbers_.try_emplace(ranks, lists_.size());
    if (!is_new) return known->second;
    if (ranks.empty()) {
      ranks.resize(files_.size());
      std::iota(ranks.begin(), ranks.end(), 0);
      return known->second = HELIO_TRY(list_of(ranks));
    }
    lists_.push_back(ranks);
    std::ranges::sort(ranks);
    HELIO_TRY(check_rank(ranks.front()));
    HELIO_TRY(check_rank(ranks.back()));
    if (const auto twice = std::ranges::adjacent_find(ranks); twice != ranks.end())
      return bad_input("a group has rank {} twice", *twice);
    return known->second;
  }

  [[nodiscard]] Result<> check_rank(std::int64_t rank) const {
    if (rank >= 0 && rank < std::ssize(files_)) return {};
    return bad_input("it names rank {}, but only ranks 0 to {} have a file", rank, files_.size() - 1);
  }

  Result<std::size_t> list_in(simdjson::dom::element list) {
    Ranks ranks;
    for (const std::int64_t rank : simdjson::dom::array(list)) ranks.push_back(rank);
    return list_of(ranks);
  }

  Result<> read_groups(const std::filesystem::path& path) try {
    LineReader lines = HELIO_TRY(LineReader::open(path));
    std::string text;
    constexpr std::size_t kMostBytes = 256 << 20;
    while (const auto line = HELIO_TRY(lines.next(kMostBytes))) {
      if (text.append(*line).append("\n").size() > kMostBytes)
        return bad_input("it may have at most {} bytes", kMostBytes);
    }
    for (const auto [name, ranks] : simdjson::dom::object(json_.parse(text))) {
      const std::size_t list = HELIO_TRY(list_in(ranks));
      if (!given_groups_.emplace(name, list).second)
        return bad_input("group {} is given twice", in_quotes(name));
    }
    return {};
  } catch (const simdjson::simdjson_error&) {
    return bad_input(R"(expected JSON like {{"1": [0, 1], "2": [2, 3]}})");
  }

  // The JSON stands within Python's form of a list of strings.
  Result<> take_metadata(const ChakraNode& node) try {
    const std::size_t first = node.inputs.find("[{");
    if (first == std::string::npos || !node.inputs.contains("pg_name")) return {};
    const std::string text = node.inputs.substr(first, node.inputs.rfind("}]") + 2 - first);
    for (const simdjson::dom::element group : simdjson::dom::array(json_.parse(text))) {
      const std::string name(std::string_view{group["pg_name"]});
      const std::size_t list = HELIO_TRY(list_in(group["ranks"]));
      own_groups_[name] = list;
      // The default group lists no ranks, so only its size shows that files are missing.
      if (std::uint64_t size = 0;
          group["group_size"].get(size) == simdjson::SUCCESS && size != lists_[list].size())
        return bad_input("its group {} has {} ranks, but there are files for {}", in_quotes(name), size,
                         lists_[list].size());
    }
    return {};
  } catch (const simdjson::simdjson_error& error) {
    return bad_input("its process groups cannot be read: {}", error.what());
  }

  Result<> read_rank() {
    const std::vector<ChakraNode> nodes = HELIO_TRY(read_chakra_file(files_[rank_]));
    own_groups_.clear();
    calls_made_.clear();
    messages_seen_.clear();
    boost::unordered_flat_map<std::uint64_t, std::size_t> children;
    for (const ChakraNode& node : nodes) {
      HELIO_TRY(at(rank_, node, take_metadata(node)));
      for (const std::uint64_t parent : node.data_parents) ++children[parent];
    }
    boost::unordered_flat_map<std::uint64_t, JobMoment> ends;
    JobMoment last = start_;
    for (const ChakraNode& node : nodes) {
      JobMoment moment = node.data_parents.empty() ? start_ : JobMoment();
      for (const std::uint64_t parent : node.data_parents) {
        moment.wait_for(ends[parent]);
        if (--children[parent] == 0) ends.erase(parent);
      }
      HELIO_TRY(at(rank_, node, run(node, moment)));
      (children.contains(node.id) ? ends[node.id] : last).wait_for(moment);
    }
    HELIO_TRY(job_.simplify(last, kMostRowsInMoment));
    end_.wait_for(last);
    return {};
  }

  // Moves the moment from the node's start to its end.
  Result<> run(const ChakraNode& node, JobMoment& moment) {
    using enum ChakraNode::Type;
    HELIO_TRY(job_.simplify(moment, kMostRowsInMoment));
    // The call that launches a GPU's transfer has the same type as that, but no size.
    const bool only_launches = node.is_cpu_op.value_or(0) != 0 && !node.comm_size;
    if (node.type == kCollective && !only_launches) return meet(node, moment);
    if ((node.type == kSend || node.type == kReceive) && !only_launches) return exchange(node, moment);
    if (node.type == kInvalid || node.type == kMetadata) return {};
    if (std::cmp_greater(node.duration_us, whole_us(kMaxTraceLength)))
      return bad_input("it lasts more than {} days", kMaxTraceLength / 24h);
    moment.pass(static_cast<std::int64_t>(node.duration_us) * 1us);
    computing_waits_ |= node.duration_us > 0 && moment.after.rbegin()->first != start_.after.begin()->first;
    computes_ |= node.duration_us > 0;
    untimed_ += node.duration_us == 0 && node.has_num_ops ? 1 : 0;
    storing_ += node.type != kCompute && !only_launches ? 1 : 0;
    return {};
  }

  static Result<Bytes> size_of(const ChakraNode& node, std::int64_t times = 1) {
    if (!node.comm_size) return bad_input("it has no comm_size");
    if (*node.comm_size < 0 || Bytes(*node.comm_size) > kMaxRowBytes / times)
      return bad_input("its comm_size of {} is out of range", *node.comm_size);
    return Bytes(*node.comm_size) * times;
  }

  // Empty for a barrier.
  static Result<std::optional<Collective>> kind_of(const ChakraNode& node) {
    using enum Collective;
    constexpr std::array<std::optional<Collective>, 10> kKinds = {
        kAllReduce, kReduce,   kAllGather,     kGather,        kScatter,
        kBroadcast, kAllToAll, kReduceScatter, kReduceScatter, std::nullopt};
    if (!node.comm_type) return bad_input("it has no comm_type");
    if (*node.comm_type < 0 || *node.comm_type >= std::ssize(kKinds))
      return bad_input("unknown comm_type {}", *node.comm_type);
    return kKinds[*node.comm_type];
  }

  Result<GroupKey> group_of(const ChakraNode& node) {
    const std::string name = node.pg_name.empty() ? "0" : node.pg_name;
    uses_given_group_ |= given_groups_.contains(node.pg_name);
    for (const auto* groups : {&given_groups_, &own_groups_}) {
      if (!node.pg_name.empty() && groups->contains(name)) return GroupKey{groups->at(name), name};
    }
    if (name != "0")
      return bad_input("nothing says which ranks are in its group {}; give --comm-groups FILE",
                       in_quotes(name));
    if (node.leaves_out_dimension)
      return bad_input(
          "its involved_dim chooses ranks by a simulator's topology; it needs a pg_name instead");
    return GroupKey{HELIO_TRY(list_of({})), name};
  }

  Result<> meet(const ChakraNode& node, JobMoment& moment) {
    const std::optional<Collective> kind = HELIO_TRY(kind_of(node));
    const GroupKey key = HELIO_TRY(group_of(node));
    const Ranks& ranks = lists_[key.first];
    std::vector<Meeting>& calls = meetings_[key];
    const std::size_t number = calls_made_[key]++;
    if (number == 0 && std::ranges::count(ranks, rank_) == 0)
      return bad_input("rank {} is not in its group {}", rank_, in_quotes(key.second));
    if (number == calls.size()) calls.push_back({HELIO_TRY(job_.reserve({})), rank_, node});
    Meeting& meeting = calls[number];
    if (node.comm_type != meeting.first.comm_type ||
        (kind && kind != Collective::kAllToAll && node.comm_size != meeting.first.comm_size))
      return bad_input("its comm_type or comm_size is not that of node {} of rank {}, which is the same call",
                       meeting.first.id, meeting.first_rank);
    // comm_size is a rank's input.
    const bool gathers = kind == Collective::kAllGather || kind == Collective::kGather;
    const Bytes buffer = kind ? HELIO_TRY(size_of(node, gathers ? std::ssize(ranks) : 1)) : Bytes();
    meeting.callers.emplace_back(rank_, buffer);
    meeting.start.wait_for(std::exchange(moment, JobMoment::end_of(meeting.step)));
    return {};
  }

  Result<> finish(const Meeting& meeting, Ranks ranks) {
    for (const std::int64_t rank : meeting.callers.size() < ranks.size() ? ranks : Ranks()) {
      if (!std::ranges::binary_search(meeting.callers | std::views::keys, rank))
        return bad_input("rank {} of its group never makes this call", rank);
    }
    const std::optional<Collective> kind = HELIO_TRY(kind_of(meeting.first));
    if (!kind) return job_.start(meeting.step, meeting.start);
    const Bytes buffer = meeting.callers.front().second;
    if (std::ranges::any_of(meeting.callers, [&](const auto& caller) { return caller.second != buffer; }))
      return finish_uneven(meeting, ranks);
    const bool to_root = kind == Collective::kReduce || kind == Collective::kGather;
    const bool from_root = kind == Collective::kBroadcast || kind == Collective::kScatter;
    if (const auto root = to_root ? meeting.first.comm_dst : meeting.first.comm_src;
        root && (to_root || from_root)) {
      const auto place = std::ranges::find(ranks, *root);
      if (place == ranks.end()) return bad_input("its root, rank {}, is not in its group", *root);
      std::ranges::rotate(ranks, place);
    }
    const TorGroup group = job_.group_of(ranks);
    return job_.fill(meeting.step, job_.collective(*kind, group, buffer), meeting.start,
                     job_.local_time(most_local_bytes(*kind, group, buffer)));
  }

  // In an all-to-all whose ranks have different amounts, each ToR scatters its own.
  Result<> finish_uneven(const Meeting& meeting, const Ranks& ranks) {
    std::map<TorId, Bytes> sent;
    std::map<TorId, Bytes> largest;  // Of one rank.
    for (const auto& [rank, buffer] : meeting.callers) {
      Bytes& sum = sent[job_.tors()[rank]];
      sum = std::min(sum + buffer, kMaxRowBytes + Bytes(1));
      Bytes& most = largest[job_.tors()[rank]];
      most = std::max(most, buffer);
    }
    const TorGroup group = job_.group_of(ranks);
    std::vector members(group.members().begin(), group.members().end());
    JobMoment end;
    Duration longest_local{};
    for (std::size_t turn = 0; turn < members.size(); ++turn) {
      const TorGroup rooted(members);
      const TorId root = members.front().tor;
      end.wait_for(
          HELIO_TRY(job_.add(job_.collective(Collective::kScatter, rooted, sent[root]), meeting.start)));
      longest_local = std::max(
          longest_local, job_.local_time(most_local_bytes(Collective::kScatter, rooted, largest[root])));
      std::ranges::rotate(members, members.begin() + 1);
    }
    if (longest_local > 0s) {
      JobMoment local_end = meeting.start;
      local_end.pass(longest_local);
      end.wait_for(local_end);
    }
    return job_.start(meeting.step, end);
  }

  // A transfer starts when its sender is ready.
  Result<> exchange(const ChakraNode& node, JobMoment& moment) {
    const bool sends = node.type == ChakraNode::Type::kSend;
    const std::optional<std::int64_t> peer = sends ? node.comm_dst : node.comm_src;
    if (!peer) return bad_input("it has no {}, so its peer is not known", sends ? "comm_dst" : "comm_src");
    if ((sends ? node.comm_src : node.comm_dst).value_or(rank_) != rank_)
      return bad_input("its {} is not its file's rank", sends ? "comm_src" : "comm_dst");
    HELIO_TRY(check_rank(*peer));
    const Channel channel{sends ? rank_ : *peer, sends ? *peer : rank_, node.comm_tag.value_or(0)};
    const TorId src = job_.tors()[channel[0]];
    const TorId dst = job_.tors()[channel[1]];
    const Bytes bytes = sends || node.comm_size ? HELIO_TRY(size_of(node)) : Bytes();
    std::vector<Message>& messages = messages_[channel];
    const std::size_t number = messages_seen_[{channel, sends}]++;
    if (number == messages.size())
      messages.push_back({HELIO_TRY(job_.reserve({})), 0, rank_, node.id, node.name});
    Message& message = messages[number];
    ++message.ends;
    if (sends) {
      HELIO_TRY(job_.fill(message.step, job_.transfer(src, dst, bytes), std::exchange(moment, {}),
                          job_.local_time(src == dst ? bytes : Bytes())));
    }
    moment.wait_for(JobMoment::end_of(message.step));
    return {};
  }

  ImportIntake& intake_;
  std::vector<std::filesystem::path> files_;
  JobBuilder job_;
  simdjson::dom::parser json_;
  JobMoment start_;
  JobMoment end_;
  std::vector<Ranks> lists_;
  std::map<Ranks, std::size_t> list_numbers_;
  std::map<std::string, std::size_t> given_groups_;
  std::map<GroupKey, std::vector<Meeting>> meetings_;
  std::map<Channel, std::vector<Message>> messages_;
  std::int64_t untimed_ = 0;
  std::int64_t storing_ = 0;
  bool uses_given_group_ = false;
  bool computes_ = false;
  bool computing_waits_ = false;  // For the network.

  // Of the rank in hand.
  std::int64_t rank_ = 0;
  std::map<std::string, std::size_t> own_groups_;
  std::map<GroupKey, std::size_t> calls_made_;
  std::map<std::pair<Channel, bool>, std::size_t> messages_seen_;
};

}  // namespace

Result<> read_chakra(ImportIntake& intake) {
  std::vector<std::filesystem::path> files = HELIO_TRY(find_chakra_files(intake.options().input));
  std::vector<TorId> tors = HELIO_TRY(place_ranks(intake.options(), std::ssize(files)));
  return ChakraReader(intake, std::move(files), std::move(tors)).read();
}

}  // namespace heliostat
