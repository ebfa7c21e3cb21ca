#include "experiment/sim/conditions.h"

namespace heliostat {

std::string Conditions::finish(NodeId /*node*/, const DiskOp& op, DiskImage& image) {
  switch (op.kind) {
    case DiskOp::Kind::kWrite: {
      std::string& file = image[op.file];
      if (file.size() < op.offset) file.resize(op.offset);
      file.replace(op.offset, op.bytes.size(), op.bytes);
      break;
    }
    case DiskOp::Kind::kReplace:
      image[op.file] = op.bytes;
      break;
    case DiskOp::Kind::kRemove:
      image.erase(op.file);
      break;
  }
  return {};
}

}  // namespace heliostat
