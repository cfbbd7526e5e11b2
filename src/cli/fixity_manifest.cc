#include "cli/fixity_manifest.h"

#include <unistd.h>

#include "record/index_name.h"
#include "record/version_history.h"
#include "report/report.h"
#include "s3/request/object_metadata.h"

namespace dodeca {

FixityManifest::FixityManifest(ClusterConnection& connection, std::filesystem::path path)
    : connection_(connection),
      path_(std::move(path)),
      partial_path_(fmt::format("{}.{}.partial", path_.string(), getpid())),
      collector_([this](const ObjectFixity& object) { write_object(object); }) {}

FixityManifest::~FixityManifest() {
  if (file_) unlink(partial_path_.c_str());
}

Status FixityManifest::open_file() {
  std::error_code error;
  if (const auto status = std::filesystem::status(path_, error);
      exists(status) && !is_regular_file(status)) {
    return make_error(ErrorCode::kInvalidArgument, "manifest={} must be a regular file",
                      path_.string());
  }
  file_.reset(std::fopen(partial_path_.c_str(), "wxe"));
  if (!file_) return make_file_error();
  return {};
}

void FixityManifest::write_object(const ObjectFixity& object) {
  if (const MapPointer map = connection_.get_map();
      std::exchange(bucket_epoch_, map->epoch) != map->epoch) {
    bucket_names_.clear();
    for (const auto& [name, bucket] : map->buckets) bucket_names_.emplace(bucket.id, name);
  }
  const auto bucket = bucket_names_.find(object.key.bucket);
  if (bucket == bucket_names_.end()) return;
  const ObjectAttributes& attributes = object.version.attributes;
  const std::optional<s3::Checksum> checksum = s3::find_checksum(attributes.metadata);
  Json line = {
      {"bucket", bucket->second},
      {"key", object.key.name},
      {"size_bytes", object.size},
      {"modification_time", format_timestamp(attributes.modification_time)},
      {"etag", attributes.etag},
      {"checksum_algorithm", checksum ? Json(checksum->algorithm->name) : Json()},
      {"checksum", checksum ? Json(checksum->value) : Json()},
      {"verified_piece_count", object.count_verified_pieces()},
      {"verification_time",
       object.verified_slots.empty() ? Json() : Json(format_timestamp(object.verification_time))}};
  if (connection_.get_map()->find_versioning(object.key.bucket) != nullptr)
    line["version_id"] = format_version_id(get_version_id(*object.version.extension));
  // finish_file detects a failure.
  std::fputs(
      (line.dump(-1, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + '\n').c_str(),
      file_.get());
  ++object_count_;
}

Result<std::uint64_t> FixityManifest::finish_file() {
  if (const std::uint64_t group_count = collector_.get_incomplete_group_count(); group_count > 0) {
    return make_error(ErrorCode::kUnavailable,
                      "manifest={} is not written, because group_count={} placement groups had "
                      "fewer than {} audited slots",
                      path_.string(), group_count, kReadQuorum);
  }
  if (std::fflush(file_.get()) != 0 || std::ferror(file_.get()) != 0 ||
      fsync(fileno(file_.get())) != 0 || std::rename(partial_path_.c_str(), path_.c_str()) != 0) {
    return make_file_error();
  }
  file_.reset();
  return object_count_;
}

Failure FixityManifest::make_file_error() const {
  return make_error(ErrorCode::kIoError, "cannot write manifest={}: {}", path_.string(),
                    std::generic_category().message(errno));
}

}  // namespace dodeca
