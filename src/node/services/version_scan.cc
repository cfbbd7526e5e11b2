#include "node/services/version_scan.h"

#include "record/index_name.h"

namespace dodeca {
namespace {

// Bounds the time for which a scan blocks the event loop.
constexpr std::size_t kMaxVisitCount = 512;
// A seek costs as much as this many visits. After an index miss, the earlier seeks are repeated.
constexpr std::size_t kSeekVisitCount = 32;

}  // namespace

Result<ListResponse> scan_index(const ClusterMap& map, const std::vector<GroupId>& synced_groups,
                                const ListRequest& request, const IndexScanner& scanner) {
  if (request.max_version_count == 0 || request.max_version_count > kMaxListedVersionCount) {
    return make_error(ErrorCode::kInvalidArgument, "max_version_count={} must be in [1, {}]",
                      request.max_version_count, kMaxListedVersionCount);
  }
  ListResponse response{.epoch = map.epoch};
  std::ranges::copy_if(synced_groups, std::back_inserter(response.groups), [&](GroupId group) {
    return get_changed_epoch(map, group) <= request.epoch;
  });
  if (response.groups.empty()) return response;

  std::optional<std::string> seek_name = std::max(request.first_name, request.prefix);
  std::size_t visit_count = 0;
  const VersionVisitor visitor = [&](GroupId group, VersionSummary&& version, bool is_disputed) {
    const std::string& name = version.index_name;
    if (!name.starts_with(request.prefix)) return false;
    if (response.versions.size() == request.max_version_count || ++visit_count > kMaxVisitCount) {
      response.next_name = name;
      return false;
    }
    const bool is_register = request.kind == KeyKind::kUpload &&
                             parse_index_name(request.bucket, request.kind, name).is_register();
    // An unsaved tombstone may hide a version that a later read still returns, so it is reported.
    if ((version.is_tombstone && (version.is_saved || is_register) && !is_disputed) ||
        !std::ranges::binary_search(response.groups, group)) {
      return true;
    }
    const ListedVersion& listed = response.versions.emplace_back(
        ListedVersion{std::move(version.index_name), std::move(version.tag), version.is_tombstone,
                      version.size, std::move(version.etag), version.modification_time,
                      std::move(version.extension), is_disputed});
    const auto common_prefix = find_common_prefix(get_object_name(request.kind, listed.name),
                                                  request.prefix, request.delimiter);
    if (listed.is_tombstone || !common_prefix) return true;
    seek_name = get_prefix_end(*common_prefix);
    return false;
  };
  while (const std::optional<std::string> first_name = std::exchange(seek_name, std::nullopt)) {
    if (visit_count >= kMaxVisitCount && first_name->starts_with(request.prefix)) {
      response.next_name = first_name;
      break;
    }
    DODECA_RETURN_IF_ERROR(scanner(*first_name, visitor));
    visit_count += kSeekVisitCount;
  }
  return response;
}

std::optional<ListRequest> find_remaining_request(ListRequest request,
                                                  const ListResponse& response) {
  if (!response.next_name || response.versions.size() >= request.max_version_count) {
    return std::nullopt;
  }
  request.first_name = *response.next_name;
  request.max_version_count -= response.versions.size();
  return request;
}

bool append_response_part(ListResponse& response, ListResponse part) {
  if (part.groups != response.groups) return false;
  std::ranges::move(part.versions, std::back_inserter(response.versions));
  response.next_name = std::move(part.next_name);
  return true;
}

}  // namespace dodeca
