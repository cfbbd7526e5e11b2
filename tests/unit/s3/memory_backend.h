#pragma once

#include "s3/backend.h"

namespace dodeca::s3 {

// A cluster in memory, with injectable failures. Its local map changes only in refresh_map.
class MemoryBackend final : public Backend, private ObjectClient {
 public:
  static constexpr std::size_t kReadSize = 64 * 1024;

  explicit MemoryBackend(Runtime& runtime) : runtime_(runtime) {}

  MapPointer get_map() override { return local_map_; }
  Task<Status> refresh_map() override;
  Task<Status> create_bucket(std::string name, std::string owner, ChangeOrigin origin,
                             const Requester* requester) override;
  Task<Status> delete_bucket(BucketId bucket, ChangeOrigin origin, Requester* requester) override;
  Task<Result<ListPage>> list_objects(ListQuery query) override;
  const BucketConfigurations& get_bucket_configurations() override { return local_configurations_; }
  Task<Status> set_bucket_configuration(SectionChange change, ChangeOrigin origin,
                                        const Requester* requester) override;
  // Answers at once, which gives the oldest answer that the interface allows.
  void submit_attempt_query(AttemptQuery& query) override {
    ++attempt_query_count;
    for (const auto& [attempt, arrival_time] : retries_) query.add_record(attempt, arrival_time);
    if (query.attempt.is_retry()) retries_.emplace_back(query.attempt, query.arrival_time);
  }
  Task<Status> wait_for_attempt_query(const AttemptQuery& /*query*/) override {
    co_return monitor_status;
  }
  ObjectClient& get_object_client() override { return *this; }

  ClusterMap committed_map;
  BucketConfigurations committed_configurations;
  Status monitor_status;                            // The result of each request to the monitors.
  Status object_status;                             // The result of each operation on an object.
  std::function<Task<>()> before_object_operation;  // Runs in each read and deletion, if set.
  std::function<Task<>()> before_append;  // Runs before bytes are appended or linked, if set.
  std::function<Task<>()> before_commit;  // Runs before the check_cancellation of a write, if set.
  std::function<Task<>()> before_monitor_request;  // Runs first in each one, if set.
  bool closes_completed_uploads = true;
  RequestArrival last_arrival;  // Of the last write with a Requester.
  int attempt_query_count = 0;
  int refresh_count = 0;
  std::uint64_t read_size = 0;  // Returned by all readers.
  std::optional<CachePolicy> last_cache_policy;

 private:
  class Reader;
  class Writer;
  struct Object {
    WriteRecord record;
    Buffer content;
  };

  std::unique_ptr<ObjectWriter> begin_write(ObjectKey key, WriteCondition condition,
                                            Requester* requester) override;
  Task<Status> delete_object(ObjectKey key, WriteCondition condition, Requester* requester,
                             Version* written_version) override;
  Task<Result<WriteRecord>> get_record(ObjectKey key, CachePolicy policy) override;
  Task<Result<std::unique_ptr<ObjectReader>>> open_object(ObjectKey key, ByteRange range,
                                                          CachePolicy policy) override;
  Task<Result<ObjectAttributes>> revise_version(WriteRecord base, RevisionKind kind,
                                                AttributeUpdate update,
                                                Requester* requester) override;
  Task<Result<std::optional<Version>>> get_highest_version(ObjectKey key) override;
  Task<Result<UploadId>> create_upload(ObjectKey key, ObjectAttributes attributes) override;
  Task<Result<std::vector<PartVersion>>> list_parts(ObjectKey upload_key, PartRange range) override;
  Task<Result<bool>> has_staged_writes(ObjectKey /*key*/) override { co_return false; }
  Task<Status> link_blobs(ObjectKey key, std::vector<BlobReference> blobs,
                          ObjectAttributes attributes, WriteCondition condition,
                          Requester* requester, std::vector<PartVersion> parts,
                          Version* written_version) override;
  Task<Status> decide_abort(ObjectKey upload_key, Requester* requester) override;
  Task<Status> finish_completion(ObjectKey /*upload_key*/) override { co_return object_status; }
  // link_blobs closes the upload atomically.
  Task<Result<bool>> is_upload_closed(ObjectKey /*upload_key*/,
                                      PendingCompletionPolicy /*policy*/) override {
    co_return false;
  }

  Task<Status> admit_commit(const ObjectKey& key, const WriteCondition& condition,
                            Requester* requester);

  Runtime& runtime_;
  MapPointer local_map_ = std::make_shared<ClusterMap>();
  BucketConfigurations local_configurations_;
  std::map<ObjectKey, Object> objects_;
  std::map<ObjectKey, Version> tombstones_;
  std::map<BlobId, Buffer> blobs_;
  std::vector<std::pair<RequestAttempt, TimePoint>> retries_;  // With their arrival times.
  std::uint64_t write_count_ = 0;
};

}  // namespace dodeca::s3
