#include "monitor/monitor_identity.h"

#include "cluster/checksummed_record.h"

namespace dodeca {
namespace {

constexpr const char* kFileName = "monitor-identity";
constexpr FileFormat kFormat{"DODEMNID", kLatestFeatureVersion};

BufferChain encode_identity(MonitorIdentity identity, FeatureVersion version) {
  return {Buffer(encode_record_file({kFormat.magic, version}, identity))};
}

}  // namespace

Task<Result<MonitorIdentity>> read_monitor_identity(Directory& directory) {
  const Result<Buffer> content = co_await read_whole_file(directory, kFileName);
  DODECA_CO_RETURN_IF_ERROR(content);
  const Result<MonitorIdentity> identity =
      decode_record_file<MonitorIdentity>(kFormat, content->get_view());
  if (identity) co_return identity;
  co_return make_error(identity.error().code, "file={}: {}", kFileName, identity.error().message);
}

Task<Status> claim_monitor_directory(Directory& directory, MonitorIdentity identity) {
  const Result<MonitorIdentity> stored = co_await read_monitor_identity(directory);
  if (has_error_code(stored, ErrorCode::kNotFound)) {
    co_return co_await create_first_file(directory, kFileName,
                                         encode_identity(identity, kFeatureVersion1));
  }
  DODECA_CO_RETURN_IF_ERROR(stored);
  // The process that created the file may have ended before its directory sync.
  if (*stored == identity) co_return co_await directory.sync();
  co_return make_error(ErrorCode::kFailedPrecondition,
                       "the directory belongs to monitor_id={} of cluster_id={:016x}, not to "
                       "monitor_id={} of cluster_id={:016x}",
                       to_integer(stored->id), to_integer(stored->cluster_id),
                       to_integer(identity.id), to_integer(identity.cluster_id));
}

Task<Result<FeatureVersion>> read_monitor_directory_version(Directory& directory) {
  const Result<Buffer> content = co_await read_whole_file(directory, kFileName);
  DODECA_CO_RETURN_IF_ERROR(content);
  std::string_view input = content->get_view();
  co_return take_format_header(kFormat, input);
}

Task<Status> write_monitor_directory_version(Directory& directory, MonitorIdentity identity,
                                             FeatureVersion version) {
  return replace_file(directory, kFileName, encode_identity(identity, version));
}

}  // namespace dodeca
