#include "drivers/cluster_endpoints.h"

#include <mutex>
#include <thread>

#include "base/files.h"
#include "drivers/gnmi/devices_file.h"
#include "drivers/host_names.h"
#include "runtime/system/clock.h"

namespace heliostat {
namespace {

constexpr Duration kEndpointsPeriod = 500ms;
// Every ToR looks up every name, so a large cluster must do that seldom.
constexpr Duration kRestPerName = 1s;

class EndpointWatch {
 public:
  explicit EndpointWatch(const Cluster& cluster) : folder_(cluster.folder), site_(cluster.site) {
    name_members(cluster);
    look();
  }

  // One thread at a time.
  void look() {
    const std::size_t before = named_.size();
    read_files();
    const bool edited = named_.size() > before || names_due_ == kLongAgo;
    if (!edited && clock_now() < names_due_) return;
    const NumericHosts numeric = look_up_hosts(std::vector(named_.begin(), named_.end()));
    names_due_ = clock_now() + (std::ssize(numeric) * kRestPerName);
    const std::scoped_lock lock(mutex_);
    const auto add = [&](const Address& endpoint) {
      if (known_.insert(endpoint).second) news_.insert(endpoint);
    };
    for (const auto& [host, port] : named_) {
      if (numeric.at(host).empty() && edited) add({"", port});
      for (const std::string& address : numeric.at(host)) add({address.substr(0, address.find('%')), port});
    }
  }

  std::set<Address> take_news() {
    const std::scoped_lock lock(mutex_);
    return std::exchange(news_, {});
  }

 private:
  void name_members(const Roster& roster) {
    for (const Member& member : roster.members) {
      named_.insert(member.address);
      if (member.http_port != 0) named_.insert({member.address.host, member.http_port});
    }
  }

  // No process follows a file that cannot be read, and they say why. It need not stop a ToR too.
  void read_files() {
    if (has_changed(Cluster::kFileName, roster_text_)) {
      if (const Result<Roster> roster = parse_roster(roster_text_, "")) name_members(*roster);
    }
    if (!has_changed(kDevicesFileName, devices_text_)) return;
    if (const auto devices = load_devices(folder_ / kDevicesFileName, site_->fabric, site_->cabling)) {
      for (const auto& [id, device] : *devices) named_.insert(split_address(device.address));
    }
  }

  bool has_changed(std::string_view name, std::string& text) const {
    const Result<std::string> found = read_whole_file(folder_ / name);
    return found && std::exchange(text, *found) != *found;
  }

  std::filesystem::path folder_;
  std::shared_ptr<const Site> site_;
  std::string roster_text_;
  std::string devices_text_;
  std::set<Address> named_;
  std::set<Address> known_;
  Time names_due_ = kLongAgo;
  std::mutex mutex_;  // Guards what follows.
  std::set<Address> news_;
};

}  // namespace

// Nobody joins the thread, so a disk that hangs cannot hold up the agent's exit.
std::function<std::set<Address>()> watch_cluster_endpoints(const Cluster& cluster) {
  const auto watch = std::make_shared<EndpointWatch>(cluster);
  std::thread([wanted = std::weak_ptr(watch)] {
    while (!wanted.expired()) {
      std::this_thread::sleep_for(kEndpointsPeriod);
      if (const auto held = wanted.lock()) held->look();
    }
  }).detach();
  return [watch] { return watch->take_news(); };
}

}  // namespace heliostat
