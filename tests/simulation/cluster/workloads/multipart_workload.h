#pragma once

// Overlapping multipart operations on a few keys of a bucket of their own.

#include "object/multipart/multipart.h"
#include "simulation/cluster/checkers/linearizability_checker.h"
#include "simulation/cluster/harness/simulated_cluster.h"

namespace dodeca {

// Checks that each object is exactly the parts that its completion selected, that objects, parts
// and the closing of an upload are linearizable, and that a rejected completion has no effect.
class MultipartWorkload {
 public:
  explicit MultipartWorkload(SimulatedCluster& cluster);
  // Crashes the gateways, whose tasks refer to the workload.
  ~MultipartWorkload();

  void set_enabled(bool is_enabled);
  // Requires: the faults have ended. Checks that every open upload can be completed or aborted and
  // every object read, and then checks the histories.
  void close_uploads_and_check();
  // Requires: the uploads are closed, and the garbage is collected.
  void check_no_parts();

 private:
  using History = std::vector<KeyAccess>;
  static constexpr int kKeyCount = 3;
  static constexpr std::uint32_t kPartCount = 3;

  struct Upload {
    int key_index = 0;
    ObjectKey key;
    History history;  // The value is kOpenValue until it is closed.
    std::array<History, kPartCount> part_histories;
    // Likewise, but only with what UploadPart and ListParts have answered after their last check.
    std::array<History, kPartCount> client_part_histories;
    bool is_aborted = false;  // An abort has succeeded.
    History client_reads;     // What UploadPart, ListParts and ListMultipartUploads have answered.
    std::vector<std::size_t> completion_indexes;  // In the history of the object.
  };
  // A part, or an object that consists of parts.
  struct Value {
    std::size_t size = 0;
    std::vector<std::uint64_t> parts;
    std::map<std::uint32_t, std::uint64_t> own_parts;  // By number: those of the object's upload.
  };

  void schedule_next_burst();
  Task<> run_random_operation(Machine& gateway, int key_index);
  Task<Status> create_upload(ObjectClient& client, int key_index);
  Task<Status> upload_part(ObjectClient& client, Upload& upload);
  Task<Status> list_parts(ObjectClient& client, Upload& upload);
  // The step of UploadPart and ListParts that follows their read of the open record.
  Task<Status> confirm_open_upload(ObjectClient& client, Upload& upload, std::uint64_t start_time,
                                   PendingCompletionPolicy policy);
  Task<Status> run_completion(ObjectClient& client, Upload& upload);
  Task<Status> run_abort(ObjectClient& client, Upload& upload);
  Task<Status> list_uploads(Machine& gateway);
  // As ListMultipartUploads does. The histories are those of the open records.
  Task<Status> list_incomplete_uploads(Machine& gateway);
  Task<Status> delete_object(ObjectClient& client, int key_index);
  Task<Status> read_object(ObjectClient& client, int key_index);
  Task<Status> close_all_uploads(Machine& gateway);

  ObjectKey get_key(int key_index) const { return {bucket_, fmt::format("key{}", key_index)}; }
  // Returns the index of a write that has not completed.
  std::size_t begin_write(History& history, std::uint64_t value);
  void record_read(History& history, std::uint64_t value, std::uint64_t start_time);
  void record_parts(Upload& upload, const OpenUpload& listing, std::uint64_t start_time);
  void record_part_reads(std::array<History, kPartCount>& histories, const OpenUpload& listing,
                         std::uint64_t start_time);
  // Requires that a completion has taken the last version of each of its parts, and follows no
  // abort.
  void check_completed_parts(Upload& upload);
  // Reports a violation if the upload of `object` has produced another one.
  void check_single_completion(const ObjectAttributes& object);
  // Moves the start of each completion of `upload` to that of the last read that showed it as open.
  void order_completions_after_reads(const Upload& upload);
  void check_history(const History& history, const std::string& name);

  SimulatedCluster& cluster_;
  Random& random_;
  BucketId bucket_{};
  bool is_enabled_ = false;
  std::array<History, kKeyCount> object_histories_;
  std::array<std::vector<std::vector<PartVersion>>, kKeyCount> listings_;  // Of completions.
  std::deque<Upload> uploads_;
  std::map<UploadId, std::uint64_t> completed_values_;
  std::set<UploadId> closed_upload_ids_;  // Its object was read, or a listing has omitted it.
  std::array<Upload*, kKeyCount> current_uploads_{};
  std::vector<Value> values_{1};  // Indexed by value, which is also the ETag.
  std::uint64_t sequence_number_ = 0;
  // Each pending operation holds a copy, which a crash destroys.
  std::shared_ptr<int> pending_token_ = std::make_shared<int>();
};

// Returns the content of the part with `value`.
Buffer make_part_content(std::uint64_t value, std::size_t size);
// Writes a part whose ETag is `value`.
Task<Status> write_part(ObjectClient& client, ObjectKey key, std::uint64_t value, std::size_t size);
// Returns the rest of the reader's range.
Task<Result<std::string>> read_content(ObjectReader& reader);

}  // namespace dodeca
