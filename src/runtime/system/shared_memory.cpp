#include "runtime/system/shared_memory.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "base/check.h"

namespace heliostat {
namespace {

// One byte, and room for the descriptors that go with it.
struct CarrierByte {
  CarrierByte() = default;
  CarrierByte(const CarrierByte&) = delete;
  CarrierByte& operator=(const CarrierByte&) = delete;

  char byte = 0;
  iovec part{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(kMostPassedDescriptors * sizeof(int))> control{};
  msghdr message{
      .msg_iov = &part, .msg_iovlen = 1, .msg_control = control.data(), .msg_controllen = control.size()};
};

}  // namespace

Result<Descriptor> SharedMemory::make_file(std::size_t bytes) {
  // The kernel would end the process, and not merely refuse.
  if (rlimit limit{}; getrlimit(RLIMIT_FSIZE, &limit) == 0 && limit.rlim_cur < bytes)
    return failed("the limit on the size of files allows no shared memory");
  Descriptor file(memfd_create("heliostat", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  if (file.get() < 0 || ftruncate(file.get(), static_cast<off_t>(bytes)) != 0 ||
      fcntl(file.get(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0)
    return system_failure("make", "shared memory");
  return file;
}

// Touching a page past the end of the file would be fatal, so the file must be unable to shrink.
Result<SharedMemory> SharedMemory::map(const Descriptor& file, std::size_t bytes) {
  const int seals = fcntl(file.get(), F_GET_SEALS);
  struct stat status{};
  if (seals < 0 || (seals & F_SEAL_SHRINK) == 0 || fstat(file.get(), &status) != 0 ||
      std::cmp_not_equal(status.st_size, bytes))
    return failed("it passed something other than shared memory of {} bytes", bytes);
  void* start = mmap(nullptr, bytes, PROT_READ | PROT_WRITE, MAP_SHARED, file.get(), 0);
  if (start == MAP_FAILED) return system_failure("map", "shared memory");
  return SharedMemory(start, bytes);
}

void SharedMemory::Unmap::operator()(void* start) const { munmap(start, bytes); }

bool send_descriptors(int socket, std::span<const int> descriptors) {
  HELIO_CHECK(!descriptors.empty() && descriptors.size() <= kMostPassedDescriptors);
  CarrierByte carrier;
  carrier.message.msg_controllen = CMSG_SPACE(descriptors.size_bytes());
  cmsghdr* header = CMSG_FIRSTHDR(&carrier.message);
  header->cmsg_len = CMSG_LEN(descriptors.size_bytes());
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), descriptors.data(), descriptors.size_bytes());
  return sendmsg(socket, &carrier.message, MSG_NOSIGNAL) == 1;
}

Result<std::optional<std::vector<Descriptor>>> receive_descriptors(int socket) {
  CarrierByte carrier;
  const ssize_t count = recvmsg(socket, &carrier.message, MSG_CMSG_CLOEXEC);
  if (count == 0) return failed("it closed the connection");
  if (count < 0 && (errno == EAGAIN || errno == EINTR)) return std::nullopt;
  if (count < 0) return failed("{}", std::system_category().message(errno));
  std::vector<Descriptor> descriptors;
  const cmsghdr* header = CMSG_FIRSTHDR(&carrier.message);
  const bool any = header != nullptr && header->cmsg_level == SOL_SOCKET && header->cmsg_type == SCM_RIGHTS;
  for (std::size_t at = 0; any && CMSG_LEN(at + sizeof(int)) <= header->cmsg_len; at += sizeof(int)) {
    int number = -1;
    std::memcpy(&number, CMSG_DATA(header) + at, sizeof number);
    descriptors.emplace_back(number);
  }
  if ((carrier.message.msg_flags & MSG_CTRUNC) != 0) return std::vector<Descriptor>(1);
  return descriptors;
}

}  // namespace heliostat
