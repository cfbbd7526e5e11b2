#include "monitor/services/catalog_service.h"

#include <fmt/format.h>

#include "common/log.h"
#include "map/key_scope.h"
#include "monitor/services/owner_share.h"

namespace dodeca {
namespace {

// Leaves the rest of a gateway's timeout for the commit.
constexpr Duration kMaxQueueDelay = 2s;
constexpr std::size_t kMaxRestoreDetailSize = 2048;

Failure make_queue_error() {
  return make_error(ErrorCode::kOverloaded,
                    "other changes delayed this one beyond max_queue_delay={}s",
                    kMaxQueueDelay / 1s);
}

// Returns 160 random bits as 40 hexadecimal digits, the length of an AWS secret key.
std::string generate_secret(Runtime& runtime) {
  std::array<unsigned char, 20> bytes{};
  runtime.fill_secure_random({reinterpret_cast<char*>(bytes.data()), bytes.size()});
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

// `forbidden` has the characters that delimit the value in a signature.
Status validate_credential(std::string_view parameter, std::string_view value, std::size_t min_size,
                           std::string_view forbidden) {
  constexpr std::size_t kMaxSize = 128;
  const bool is_printable = std::ranges::all_of(
      value, [](char character) { return character > ' ' && character <= '~'; });
  if (value.size() >= min_size && value.size() <= kMaxSize && is_printable &&
      value.find_first_of(forbidden) == std::string_view::npos) {
    return {};
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "{} must have {} to {} printable ASCII characters, without spaces{}{}",
                    parameter, min_size, kMaxSize, forbidden.empty() ? "" : " or any of ",
                    forbidden);
}

}  // namespace

Task<Result<Epoch>> CatalogService::commit_catalog_command(Command command, ChangeOrigin origin,
                                                           bool may_refuse) {
  const TimePoint deadline = context_.get_time() + kMaxQueueDelay;
  DODECA_CO_RETURN_IF_ERROR(co_await verifier_.wait_for_confirmation());
  const Semaphore::Permit permit = co_await command_permits_.acquire();
  if (may_refuse && context_.get_time() > deadline) co_return make_queue_error();
  DODECA_CO_RETURN_IF_ERROR(check_owner_share(command, context_.state));
  co_return co_await context_.commit_command(std::move(command), std::move(origin));
}

Task<Result<Epoch>> CatalogService::commit_limited_command(Command command, ChangeOrigin origin,
                                                           std::function<Status()> check_limits) {
  const TimePoint deadline = context_.get_time() + kMaxQueueDelay;
  const Semaphore::Permit permit = co_await limited_command_mutex_.acquire();
  DODECA_CO_RETURN_IF_ERROR(check_limits());
  if (context_.get_time() > deadline) co_return make_queue_error();
  co_return co_await commit_catalog_command(std::move(command), std::move(origin));
}

Task<Result<EpochResponse>> CatalogService::handle_request(CreateBucketRequest request) {
  const Result<Epoch> epoch = co_await commit_catalog_command(
      command::CreateBucket{std::move(request.name), BucketId{request.request_id},
                            std::move(request.owner)},
      request.origin);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  co_return EpochResponse{*epoch};
}

Task<Result<DeleteBucketResponse>> CatalogService::handle_request(DeleteBucketRequest request) {
  // A refusal of a later step would leave the mark, which suspends the bucket's writes.
  DODECA_CO_RETURN_IF_ERROR(co_await commit_catalog_command(
      command::DeleteBucket{request}, request.origin, request.step == BucketDeletionStep::kMark));
  const ClusterMap& map = context_.map;
  const auto mark = map.header.deleting_buckets.find(request.bucket);
  if (mark != map.header.deleting_buckets.end())
    co_return DeleteBucketResponse{map.epoch, mark->second};
  const bool exists = std::ranges::any_of(
      map.buckets, [&](const auto& entry) { return entry.second.id == request.bucket; });
  if (exists && request.step == BucketDeletionStep::kMark) {
    co_return make_error(ErrorCode::kUnavailable, "bucket_id={} has lost its deletion mark",
                         to_integer(request.bucket));
  }
  co_return DeleteBucketResponse{map.epoch};
}

Task<Result<EpochResponse>> CatalogService::handle_request(SetBucketCorsRequest request) {
  const Result<Epoch> epoch = co_await commit_catalog_command(
      command::SetBucketCors{std::move(request.name), request.bucket_id, std::move(request.rules)},
      request.origin);
  co_return epoch.map([](Epoch value) { return EpochResponse{value}; });
}

Task<Result<LeaderTime>> CatalogService::handle_request(GetLeaderTimeRequest /*request*/) {
  co_return LeaderTime{context_.segment_id, context_.get_time() - context_.election_time};
}

Status CatalogService::admit_change(const ChangeBucketRequest::Change& change,
                                    const LeaderArrival& arrival) {
  const std::string name = find_changed_name(change, context_.map);
  return name.empty() ? Status{} : arrivals_.admit_change(name, arrival, context_.segment_id);
}

// The commands are proposed in the order of their admission.
Task<Result<EpochResponse>> CatalogService::handle_request(ChangeBucketRequest request) {
  if (const FeatureVersion version = context_.map.header.feature_version;
      version < kFeatureVersion4) {
    co_return make_error(ErrorCode::kFailedPrecondition,
                         "the cluster has feature_version={}, expected {}", version,
                         kFeatureVersion4);
  }
  DODECA_CO_RETURN_IF_ERROR(co_await verifier_.wait_for_confirmation());
  if (request.arrival) DODECA_CO_RETURN_IF_ERROR(admit_change(request.change, *request.arrival));
  if (auto* creation = std::get_if<CreateBucketRequest>(&request.change))
    co_return co_await handle_request(std::move(*creation));
  if (auto* deletion = std::get_if<DeleteBucketRequest>(&request.change)) {
    DODECA_CO_RETURN_IF_ERROR(co_await handle_request(std::move(*deletion)));
    co_return EpochResponse{context_.map.epoch};
  }
  if (auto* change = std::get_if<SetBucketVersioning>(&request.change)) {
    const Result<Epoch> epoch = co_await commit_catalog_command(
        command::SetBucketVersioning{change->bucket, change->is_enabled, change->object_lock},
        change->origin);
    DODECA_CO_RETURN_IF_ERROR(epoch);
    // A recovery of the monitors must not end the protection.
    DODECA_CO_RETURN_IF_ERROR(co_await verifier_.persist_map_on_nodes());
    co_return EpochResponse{*epoch};
  }
  auto& setting = std::get<SetBucketConfiguration>(request.change);
  if (context_.map.header.feature_version < kFeatureVersion5) setting.base_revision.reset();
  const Result<Epoch> epoch = co_await commit_catalog_command(
      command::SetBucketConfiguration{std::move(setting.change), setting.base_revision},
      setting.origin);
  if (epoch && setting.is_revocation)
    DODECA_CO_RETURN_IF_ERROR(co_await verifier_.persist_map_on_nodes());
  co_return epoch.map([](Epoch value) { return EpochResponse{value}; });
}

Task<Result<EpochResponse>> CatalogService::handle_request(ChangeIdentityRequest request) {
  DODECA_CO_RETURN_IF_ERROR(check_identity_support(context_.map));
  DODECA_CO_RETURN_IF_ERROR(check_identity_limits(request.change, context_.map));
  const Duration now = context_.get_time() - context_.election_time;
  const LeaderArrival arrival =
      request.arrival.value_or(LeaderArrival{context_.segment_id, now, now});
  DODECA_CO_RETURN_IF_ERROR(
      arrivals_.admit_change(request.change.name, arrival, context_.segment_id));
  const bool is_creation = request.change.base_revision == 0 && request.change.value;
  const Result<Epoch> epoch = co_await commit_limited_command(
      command::ChangeIdentity{request.change}, request.origin,
      [&] { return check_identity_limits(request.change, context_.map); });
  DODECA_CO_RETURN_IF_ERROR(epoch);
  if (!is_creation) DODECA_CO_RETURN_IF_ERROR(co_await verifier_.persist_map_on_nodes());
  co_return EpochResponse{*epoch};
}

Task<Result<EpochResponse>> CatalogService::handle_request(RecordRestoreRequest request) {
  if (context_.map.header.feature_version < kFeatureVersion5)
    co_return make_error(ErrorCode::kFailedPrecondition, "this event needs feature_version=5");
  if (!context_.map.buckets.contains(request.bucket_name))
    co_return make_error(ErrorCode::kNotFound, "bucket={:?} does not exist", request.bucket_name);
  request.detail.resize(std::min(request.detail.size(), kMaxRestoreDetailSize));
  const Result<Epoch> epoch = co_await commit_catalog_command(
      command::RecordRestore{std::move(request.bucket_name), std::move(request.detail)},
      std::move(request.origin), /*may_refuse=*/false);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  co_return EpochResponse{*epoch};
}

Task<Result<Epoch>> CatalogService::commit_key(command::CreateKey command, ChangeOrigin origin,
                                               std::uint32_t max_user_key_count) {
  DODECA_CO_RETURN_IF_ERROR(validate_key_scope(command.scope));
  if (!context_.map.access_keys.contains(command.access_key))
    DODECA_CO_RETURN_IF_ERROR(check_total_scope_size(command.scope, context_.map));
  if (!command.user.empty() || command.expiry_time)
    DODECA_CO_RETURN_IF_ERROR(check_identity_support(context_.map));
  if (!command.user.empty()) command.session_secret = generate_secret(context_.runtime);
  if (max_user_key_count > 0) {
    co_return co_await commit_limited_command(command, std::move(origin), [&]() -> Status {
      if (context_.map.access_keys.contains(command.access_key)) return {};
      return check_user_key_count(command.user, max_user_key_count, context_.map);
    });
  }
  co_return co_await commit_catalog_command(std::move(command), std::move(origin),
                                            /*may_refuse=*/false);
}

Task<Result<CreateKeyRequest::Response>> CatalogService::handle_request(CreateKeyRequest request) {
  const std::string access_key = fmt::format("DKEY{:016X}", request.request_id);
  const Result<Epoch> epoch =
      co_await commit_key({access_key, generate_secret(context_.runtime), request.description,
                           request.scope, request.user, request.expiry_time},
                          request.origin, request.max_user_key_count);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  const auto entry = context_.map.access_keys.find(access_key);
  if (entry == context_.map.access_keys.end()) {
    co_return make_error(ErrorCode::kNotFound, "access_key={} has been revoked", access_key);
  }
  log_info("created access_key={}", access_key);
  co_return CreateKeyRequest::Response{*epoch, access_key, entry->second.secret};
}

Task<Result<ChangeResponse>> CatalogService::handle_request(ImportKeyRequest request) {
  DODECA_CO_RETURN_IF_ERROR(
      validate_credential("the access key id", request.access_key, 3, "/,:="));
  DODECA_CO_RETURN_IF_ERROR(validate_credential("the secret key", request.secret_key, 8, ""));
  const Result<Epoch> epoch =
      co_await commit_key({request.access_key, request.secret_key, request.description,
                           request.scope, request.user, request.expiry_time},
                          request.origin);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  const auto entry = context_.map.access_keys.find(request.access_key);
  if (entry == context_.map.access_keys.end()) {
    co_return make_error(ErrorCode::kNotFound, "access_key={} has been revoked",
                         request.access_key);
  }
  if (entry->second.secret != request.secret_key || entry->second.scope != request.scope ||
      entry->second.user != request.user || entry->second.expiry_time != request.expiry_time) {
    co_return make_error(
        ErrorCode::kAlreadyExists,
        "access_key={} exists with another secret or scope, user or expiry time; revoke it first",
        request.access_key);
  }
  log_info("imported access_key={}", request.access_key);
  co_return ChangeResponse{
      .epoch = *epoch, .message = fmt::format("Access key {} is imported.", request.access_key)};
}

Task<Result<ListKeysRequest::Response>> CatalogService::handle_request(
    ListKeysRequest /*request*/) {
  ListKeysRequest::Response response;
  for (const auto& [access_key, key] : context_.map.access_keys) {
    response.keys.push_back(
        {access_key, key.description, key.creation_time, key.scope, key.user, key.expiry_time});
  }
  co_return response;
}

Task<Result<ChangeResponse>> CatalogService::handle_request(RevokeKeyRequest request) {
  if (!context_.map.access_keys.contains(request.access_key)) {
    // An earlier attempt may have ended after its commit.
    DODECA_CO_RETURN_IF_ERROR(co_await verifier_.persist_map_on_nodes());
    co_return ChangeResponse{
        .epoch = context_.map.epoch,
        .message = fmt::format("The cluster has no access key {}.", request.access_key)};
  }
  const Result<Epoch> epoch =
      co_await context_.commit_command(command::RevokeKey{request.access_key}, request.origin);
  DODECA_CO_RETURN_IF_ERROR(epoch);
  log_info("revoked access_key={}", request.access_key);
  DODECA_CO_RETURN_IF_ERROR(co_await verifier_.persist_map_on_nodes());
  co_return ChangeResponse{.epoch = *epoch,
                           .message = fmt::format("Access key {} is revoked.", request.access_key)};
}

Task<Result<SettingsResponse>> CatalogService::handle_request(GetSettingsRequest request) {
  if (!request.name.empty()) {
    DODECA_CO_RETURN_IF_ERROR(find_setting_definition(request.name));
  }
  SettingsResponse response{context_.map.epoch};
  for (const SettingDefinition& definition : get_setting_definitions()) {
    if (!request.name.empty() && request.name != definition.name) continue;
    response.settings.push_back({std::string(definition.name),
                                 std::string(get_setting_value(context_.map.header, definition)),
                                 std::string(definition.default_value),
                                 std::string(definition.description)});
  }
  co_return response;
}

Task<Result<SettingsResponse>> CatalogService::handle_request(SetSettingRequest request) {
  DODECA_CO_RETURN_IF_ERROR(validate_setting(request.name, request.value));
  command::SetSetting command{request.name, request.value};
  command.is_default = request.value == find_setting_definition(request.name)->default_value;
  DODECA_CO_RETURN_IF_ERROR(co_await context_.commit_command(std::move(command), request.origin));
  log_info("set {}={}", request.name, request.value);
  co_return co_await handle_request(GetSettingsRequest{request.name});
}

}  // namespace dodeca
