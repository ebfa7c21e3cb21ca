#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace heliostat {

// A base for a final class whose objects come and go by the million. A new one gets the memory of the last
// that its thread deleted, which is still in the cache. The allocator's next block has long left it.
template <class T>
class Recycled {  // NOLINT(bugprone-crtp-constructor-accessibility): aggregates could not call a private one.
 public:
#ifndef __SANITIZE_ADDRESS__
  static void* operator new(std::size_t bytes) {
    Spares& own = spares();
    return own.count > 0 ? own.blocks[--own.count] : ::operator new(bytes);
  }
  static void operator delete(void* block) {
    Spares& own = spares();
    if (own.count == own.blocks.size()) return ::operator delete(block);
    own.blocks[own.count++] = block;
  }
#endif

 private:
  struct Spares {
    std::array<void*, 64> blocks{};
    std::size_t count = 0;

    ~Spares() {
      while (count > 0) ::operator delete(blocks[--count]);
    }
  };

  static Spares& spares() {
    thread_local Spares own;
    return own;
  }
};

}  // namespace heliostat
