// stored-samples-3.txt has one log record or index row of each shape that release 0.3.0 wrote in
// its simulation. A line is: type, the writer's labels, index key, stored bytes, wire bytes.

#include <gtest/gtest.h>

#include <boost/algorithm/hex.hpp>
#include <boost/algorithm/string.hpp>
#include <fstream>

#include "common/serialization.h"
#include "record/acceptance.h"
#include "record/record_validation.h"
#include "store/index/row_format.h"

namespace dodeca::store {
namespace {

struct Sample {
  std::string name;
  std::set<std::string> labels;
  std::string key;
  std::string stored_bytes;
  std::string wire_bytes;
};

std::vector<Sample> read_samples(std::string_view expected_type) {
  const auto decode_hex = [](const std::string& text) {
    return text == "-" ? "" : boost::algorithm::unhex(text);
  };
  std::ifstream file(DODECA_FIXTURE_DIRECTORY "/stored-samples-3.txt");
  std::vector<Sample> samples;
  for (std::string type, name, key, stored, wire; file >> type >> name >> key >> stored >> wire;) {
    if (type != expected_type) continue;
    samples.push_back({name, {}, decode_hex(key), decode_hex(stored), decode_hex(wire)});
    boost::split(samples.back().labels, name, boost::is_any_of(","));
  }
  EXPECT_GT(samples.size(), 20);
  return samples;
}

// `labels` are in the order of the enumerators.
template <class Enumeration>
void expect_label(const Sample& sample, Enumeration value, std::vector<std::string> labels) {
  EXPECT_TRUE(sample.labels.contains(labels.at(to_integer(value))))
      << "decoded as " << labels.at(to_integer(value));
}

void check_write(const Sample& sample, const WriteRecord& record) {
  EXPECT_TRUE(validate_record(record));
  if (sample.labels.contains("relocation") || sample.labels.contains("later_generation")) return;
  expect_label(sample, record.key.kind,
               {"object", "upload", "part", "version", "promise", "acceptance"});
  expect_label(sample, record.get_state(), {"staged", "committed", "saved"});
  if (!record.version) return;
  expect_label(sample, record.version->kind,
               {"unconditional", "conditional", "metadata_revision", "tag_revision", "copy",
                "guard", "withdrawal"});
  if (record.key.kind == KeyKind::kAcceptance)
    EXPECT_TRUE(decode_acceptance(record.version->attributes));
}

std::string encode_metadata(LogRecord record, FeatureVersion format) {
  std::vector<Block> blocks;
  for (const RowRun& run : record.runs) {
    for (RowIndex row = run.first_row; row < run.get_end_row(); ++row)
      blocks.push_back({row, {}, Buffer(std::string(run.block_size, '\0'))});
  }
  const EncodedRecord encoded = encode_record(record, blocks, format);
  return std::string(join_buffers(encoded.bytes).get_view().substr(0, encoded.head_size))
      .substr(sizeof(RecordHeader));
}

template <class Entry>
Entry check_row(const Sample& sample) {
  Entry entry;
  EXPECT_TRUE(decode_row(sample.key, sample.stored_bytes, entry));
  EXPECT_EQ(serialize(entry), serialize(deserialize<Entry>(sample.wire_bytes).value()));
  IndexBatch batch;
  add_row(batch, sample.key, entry);
  EXPECT_EQ(batch.get_updates().front().value, sample.stored_bytes);
  return entry;
}

TEST(StoredSamplesTest, LogRecordsKeepTheirMeaning) {
  for (const Sample& sample : read_samples("log")) {
    SCOPED_TRACE(sample.name);
    const LogRecord record = decode_record_metadata(sample.stored_bytes).value();
    EXPECT_TRUE(is_valid_record(record));
    EXPECT_EQ(serialize(record), serialize(deserialize<LogRecord>(sample.wire_bytes).value()));
    EXPECT_EQ(record.is_retained_copy(), sample.labels.contains("retained_copy"));
    if (const auto* blocks = std::get_if<BlocksMutation>(&record.mutation)) {
      EXPECT_EQ(blocks->purpose == BlobPurpose::kDownload,
                sample.labels.contains("download") && !blocks->requires_link);
    }
    const auto* mutation = std::get_if<WriteMutation>(&record.mutation);
    if (mutation == nullptr) continue;
    const WriteRecord& write = mutation->write;
    check_write(sample, write);
    // Each linked blob gains a trailing field, which release 0.3.0 skips.
    if (write.blobs.size() > 1 || (!write.blobs.empty() && write.blobs[0].id != write.id)) continue;
    for (const FeatureVersion format : {kFeatureVersion3, kFeatureVersion4})
      EXPECT_EQ(encode_metadata(record, format), sample.stored_bytes);
  }
}

TEST(StoredSamplesTest, RowsOfWritesAndBlobsKeepTheirMeaningAndBytes) {
  for (const Sample& sample : read_samples("entry")) {
    SCOPED_TRACE(sample.name);
    const BlobEntry blob = check_row<IdEntry>(sample).blob;
    EXPECT_EQ(blob.has_quarantined_rows(), sample.name.find("quarantined") != std::string::npos);
    for (const Extent& extent : blob.extents) EXPECT_LT(extent.rows.first_row, 1 << 21);
  }
}

TEST(StoredSamplesTest, RowsOfKeysKeepTheirMeaningAndBytes) {
  for (const Sample& sample : read_samples("key")) {
    SCOPED_TRACE(sample.name);
    EXPECT_EQ(find_highest_summary(sample.key, check_row<ObjectKeyEntry>(sample)).has_value(),
              !sample.labels.contains("no_version") && !sample.labels.contains("no_attributes"));
  }
}

}  // namespace
}  // namespace dodeca::store
