#pragma once

#include "bucket/section_cache.h"
#include "cluster/attempt_query.h"
#include "object/list/listing.h"
#include "s3/abandonment/recreation_tracker.h"

namespace dodeca {
class VersionClient;
}

namespace dodeca::s3 {

// What the S3 layer uses of a cluster.
class Backend {
 public:
  virtual ~Backend() = default;

  // The local map, which may be stale.
  virtual MapPointer get_map() = 0;
  // Waits for a map that includes every change committed before the call.
  virtual Task<Status> refresh_map() = 0;
  // Until this holds, the local map can be of any age, and must not authenticate a request.
  virtual bool is_map_confirmed() const { return true; }
  virtual Task<Status> wait_for_confirmed_map() { return refresh_map(); }
  // Returns kAlreadyExists if the name is in use.
  virtual Task<Status> create_bucket(std::string name, std::string owner, ChangeOrigin origin,
                                     const Requester* requester) = 0;
  // For a CreateBucket that may find its bucket. See record_bucket_arrival.
  virtual Task<Status> record_bucket_creation(std::string /*name*/, RequestArrival /*arrival*/) {
    co_return Status{};
  }
  // Returns kFailedPrecondition if the bucket has an object. Updates the local map.
  virtual Task<Status> delete_bucket(BucketId bucket, ChangeOrigin origin,
                                     Requester* requester) = 0;
  virtual Task<Result<ListPage>> list_objects(ListQuery query) = 0;
  // Those of the local map.
  virtual const BucketConfigurations& get_bucket_configurations() = 0;
  // Returns the errors of apply_section_change, and kFailedPrecondition if the feature version
  // lacks the section.
  virtual Task<Status> set_bucket_configuration(SectionChange change, ChangeOrigin origin,
                                                const Requester* requester) = 0;
  // See MajorityProbe::submit_query.
  virtual void submit_attempt_query(AttemptQuery& query) = 0;
  virtual Task<Status> wait_for_attempt_query(const AttemptQuery& query) = 0;
  virtual ObjectClient& get_object_client() = 0;
  // The clock that dates objects. Null if that is the local one.
  virtual const ClusterClock* find_clock() { return nullptr; }
  // Null only if no bucket of this backend can have versioning.
  virtual VersionClient* find_version_client() { return nullptr; }

  // Returns a setting of a bucket as of the local map, or null if it has none.
  template <ConfigurationSection Section>
  Result<SectionCache::Pointer<Section>> find_section(const std::string& bucket_name) {
    return section_cache_.find_section<Section>(get_map(), get_bucket_configurations(),
                                                bucket_name);
  }

  // Up to date with the local map.
  const RecreationTracker& update_recreation_tracker(TimePoint now) {
    recreation_tracker_.observe_map(*get_map(), now);
    return recreation_tracker_;
  }

 private:
  SectionCache section_cache_;
  RecreationTracker recreation_tracker_;
};

// Returns the entry `name` of the buckets or the access keys, which keeps its map alive. It returns
// null only after the monitors have confirmed that the entry is missing.
template <class Value>
Task<Result<std::shared_ptr<const Value>>> find_map_entry(
    Backend& backend, std::map<std::string, Value> ClusterMap::* table, const std::string& name) {
  if (!backend.is_map_confirmed()) {
    DODECA_CO_RETURN_IF_ERROR(co_await backend.wait_for_confirmed_map());
  }
  const auto find_locally = [&]() -> std::shared_ptr<const Value> {
    MapPointer map = backend.get_map();
    const auto entry = ((*map).*table).find(name);
    if (entry == ((*map).*table).end()) return nullptr;
    return {std::move(map), &entry->second};
  };
  if (std::shared_ptr<const Value> value = find_locally()) co_return std::move(value);
  const Status refreshed = co_await backend.refresh_map();
  // A map with a placement may have replaced a confirmed one without.
  if (!backend.is_map_confirmed()) {
    DODECA_CO_RETURN_IF_ERROR(refreshed);
    DODECA_CO_RETURN_IF_ERROR(co_await backend.wait_for_confirmed_map());
  }
  std::shared_ptr<const Value> value = find_locally();
  if (!value && !refreshed) co_return Failure(refreshed.error());
  co_return std::move(value);
}

}  // namespace dodeca::s3
