#pragma once

#include "drivers/gnmi/transport.h"

namespace heliostat {

// Finds out by trial how a server wants the values of a Set: in which kind of JSON, and whether a bare leaf
// as JSON or with a type of its own. gNMI allows all four, and has no way to ask. Not thread-safe.
class SetWording {
 public:
  // What a Set holds, of the things whose wording may be wrong.
  struct Contents {
    bool values = false;
    bool bare_leaves = false;

    static Contents of(const GnmiSet& set);
  };

  // For a new contact. What has worked before stays.
  void begin(const GnmiScope& likeliest);
  [[nodiscard]] const GnmiScope& scope() const { return scope_; }
  void succeeded(Contents contents);
  // Moves on to another wording, if this one has never worked. Returns whether that excuses the Set's ports.
  bool failed(Contents contents, const GnmiError& error);

 private:
  GnmiScope scope_;
  bool json_works_ = false;
  bool leaves_work_ = false;
  int changes_ = 0;
};

}  // namespace heliostat
