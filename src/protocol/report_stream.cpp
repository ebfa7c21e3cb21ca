// The form is the length of what follows, in four bytes; the message without its rows; and then the rows as
// in row_changes.h.
#include "protocol/report_stream.h"

#include <cstring>

#include "protocol/row_changes.h"

namespace heliostat {

void ReportPacker::pack(const Reports& reports, std::string& out, ClusterVersion version) {
  // Naming every field makes a new one fail to compile here.
  const auto& [stamp, told_others, urgent, copied, burst, twin, rows, progress, dated, overflow] = reports;
  const std::size_t start = out.size();
  std::uint32_t length = 0;
  out.append(sizeof length, '\0');
  encode_message(Reports{stamp, told_others, urgent, copied, burst, twin, {}, progress, dated, overflow}, out,
                 version);
  length = static_cast<std::uint32_t>(out.size() - start - sizeof length);
  std::memcpy(out.data() + start, &length, sizeof length);
  for (RowView row : rows.views()) {
    // Rounded down by under 2%, which only makes the planner more careful.
    if (row.free_buffer.value >= 64 * kBufferGrain)
      row.free_buffer.value -= row.free_buffer.value % kBufferGrain;
    StampedRow& last = sent_[row.src];
    last.stamp.sequence > 0 && last.stamp.sequence < stamp.sequence
        ? put_row_change(last.row.view(), last.stamp.sequence, row, stamp.sequence, out)
        : put_whole_row(row, stamp.sequence, out);
    last.stamp = stamp;
    last.row.assign(row);
  }
}

Result<std::optional<Reports>> ReportUnpacker::unpack(std::string_view bytes) {
  std::uint32_t length = 0;
  bytes.remove_prefix(bytes.copy(reinterpret_cast<char*>(&length), sizeof length));
  if (length > bytes.size()) return bad_input("packed reports end early");
  Message message = HELIO_TRY(decode_message(bytes.substr(0, length), site_->id_limits()));
  auto* reports = std::get_if<Reports>(&message);
  const auto changes = split_row_changes(bytes.substr(length), site_->fabric.tors);
  // A few bytes can stand for a full row, so their number is bounded here.
  if (reports == nullptr || !reports->rows.empty() || !changes ||
      changes->size() > site_->layout.tors_of(host_).size())
    return bad_input("packed reports are malformed");
  reports->rows.reserve(changes->size());
  DemandRow row;
  for (const RowPatch& change : *changes) {
    if (site_->layout.host_of(change.src) != host_) return bad_input("a row is of another host's ToR");
    StampedRow& last = known_[change.src];
    if (!change.whole() && last.stamp.sequence != change.sequence - change.since) return std::nullopt;
    if (!apply_row_change(change, last.row.view(), site_->fabric.tors, row))
      return bad_input("a row is malformed");
    last.stamp.sequence = change.sequence;
    last.row.assign(row.view());
    reports->rows.add(row.view());
  }
  return std::move(*reports);
}

}  // namespace heliostat
