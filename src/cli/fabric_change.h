#pragma once

#include "cli/operator_command.h"
#include "deploy/grown_folder.h"
#include "fabric/fabric_file.h"

namespace heliostat {

// A command that gives a running cluster another fabric file.
//
// A growth goes in this order: every check, the log, the cluster's folder, the shares, and a restart of all
// processes. Each step leaves a cluster that can start, and a repeat goes on from where the last try ended.
class FabricChange : public OperatorCommand {
 public:
  Result<> run() final;

 protected:
  // Of a file that is no repeat of an unfinished growth.
  virtual Result<> change_to(const Cluster& cluster, const NextFabric& file) = 0;

  // Appends the options of changing(). --timeout also bounds the wait for a growth's restart.
  Usage changing_fabric(Usage usage);
  // The file, and the files of equipment that a growth may bring.
  std::vector<Option> file_options();
  // For a file that is no growth. Fails if a file of equipment was given that the folder does not have
  // already.
  [[nodiscard]] Result<> refuse_new_equipment(const Cluster& cluster) const;
  Result<> grow(const Cluster& cluster, const NextFabric& file);
  // Whether one supervisor, which a command can signal, runs all of it.
  static bool is_supervised_here(const Cluster& cluster);

  bool cancel_growth_ = false;
  std::string hosts_path_;  // Of the machines for place_growth(), if any.

 private:
  [[nodiscard]] Result<Descriptor> wait_for_turn(const std::filesystem::path& folder) const;
  // Returns whether the command has nothing more to do.
  Result<bool> resume_growth(const Cluster& before, const Cluster& cluster, const NextFabric& file);
  [[nodiscard]] Result<std::vector<std::string>> listed_machines() const;
  // The folder has the files of `in_folder`, which is one of the other two.
  [[nodiscard]] Result<FileTexts> checked_equipment(const Cluster& before, const Cluster& in_folder,
                                                    const Cluster& grown) const;
  [[nodiscard]] Result<OperatorReply> make_log_ready(const Cluster& cluster, const NextFabric& file) const;
  [[nodiscard]] Result<> restart_here(const Cluster& before, const Cluster& grown) const;
  [[nodiscard]] Result<> present_growth(OperatorReply reply, const Cluster& grown) const;

  std::optional<double> timeout_s_;
  std::string path_;
  std::string devices_path_;
  std::string tors_path_;
};

}  // namespace heliostat
