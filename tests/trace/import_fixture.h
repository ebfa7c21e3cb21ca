#pragma once

#include "experiment/trace/import/import.h"
#include "trace/file_fixture.h"

namespace heliostat {

class ImportTest : public FileTest {
 protected:
  Result<ImportReport> try_import(ImportFormat format, std::string_view text) {
    options_.format = format;
    options_.input = folder_.write("in", text);
    return import_trace(options_, folder_.path("out.csv"));
  }

  // Gives the rows written, and checks that every record and byte is accounted for.
  std::vector<std::string> import_rows(ImportFormat format, std::string_view text) {
    report_ = must(try_import(format, text));
    RecordCount accounted = report_.kept;
    for (const RecordCount& skipped : report_.skipped.items) {
      accounted.records += skipped.records;
      accounted.bytes += skipped.bytes;
    }
    EXPECT_EQ(accounted.records, report_.read.records);
    EXPECT_EQ(accounted.bytes, report_.read.bytes);

    std::ifstream file(folder_.path("out.csv"));
    std::vector<std::string> rows;
    for (std::string row; std::getline(file, row);) rows.push_back(row);
    rows.erase(rows.begin());
    return rows;
  }

  [[nodiscard]] std::uint64_t skipped(SkipCause cause) const { return report_.skipped[cause].records; }

  ImportOptions options_;
  ImportReport report_;
};

}  // namespace heliostat
