#pragma once

#include <memory>

#include "protocol/node.h"
#include "protocol/pair_book.h"

namespace heliostat {

// Sums one pair's streams at their source. It tells the site's PairBook only when their rate has changed,
// and when it is destroyed.
class StreamTally {
 public:
  // The site has a book, and outlives this.
  StreamTally(const Site& site, TorId src, TorId dst);
  StreamTally(const StreamTally&) = delete;
  ~StreamTally() { end_stretch(); }

  void on_circuits(Time from, Time until, Bytes bytes);
  // It leaves out the circuits' part, and takes out what the share says that relays lose.
  void off_circuits(Time from, Time until, const EnumArray<Path, Bytes>& sent,
                    const PairShare* share = nullptr);
  void dropped(Bytes bytes) { dropped_ += bytes; }
  void waited(double byte_nanos) { waited_byte_nanos_ += byte_nanos; }
  void flush();

 private:
  void extend(Time from, Time until, Bytes bytes);
  void end_stretch();

  // A host has one for every busy pair, so it is kept within two cache lines.
  const Site& site_;
  TorId src_;
  TorId dst_;
  bool circuits_can_lose_;
  EnumArray<Path, Bytes> by_path_;
  Bytes dropped_;
  Bytes crowded_;
  double waited_byte_nanos_ = 0;
  Bytes in_stretch_;
  Time from_;
  Time until_;
  std::unique_ptr<StreamTally>
      circuits_;  // Only if they can lose bytes. Otherwise their times do not matter.
};

// Tells the site's book, if it has one, that these bytes of a stream were dropped in round `now`.
void book_loss(const Site& site, std::optional<Path> path, const Cargo& cargo, Bytes bytes, std::int64_t now);

}  // namespace heliostat
