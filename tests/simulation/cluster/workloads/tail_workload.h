#pragma once

#include "simulation/cluster/harness/checked_cluster.h"

namespace dodeca {

// Linked copies and re-encodings, among writes, revisions and reads of a few keys. It verifies the
// bytes, that each key is linearizable, and that no acknowledged revision is undone.
class TailWorkload {
 public:
  explicit TailWorkload(CheckedCluster& cluster);
  ~TailWorkload();

  void start_operations();
  void stop_operations() { is_enabled_ = false; }
  // Requires: the cluster has converged.
  void check_objects();
  void delete_objects();

 private:
  static constexpr int kKeyCount = 4;

  // What one write has stored. Its index is the value, and the ETag.
  struct Value {
    Buffer content;
    std::vector<std::string> labels;  // The fields that acknowledged revisions have added.
  };
  struct KeyState {
    std::vector<KeyAccess> history;
  };

  ObjectKey get_key(int index) const { return {bucket_, fmt::format("tail-key{}", index)}; }
  void schedule_next_burst();
  Task<> run_random_operation(Machine& gateway, int key_index);
  Task<Status> put_object(Machine& gateway, int key_index);
  Task<Status> delete_object(Machine& gateway, int key_index);
  Task<Status> copy_object(Machine& gateway, int key_index);
  Task<Status> run_reencoding(Machine& gateway, int key_index);
  Task<Status> revise_object(Machine& gateway, int key_index);
  Task<Status> read_object(Machine& gateway, int key_index, ByteRange range);
  // Returns the index of the access in the history.
  std::size_t begin_write(int key_index, std::uint64_t value);
  void finish_write(int key_index, std::size_t access, const Version& version);

  CheckedCluster& cluster_;
  Random& random_;
  BucketId bucket_{};
  bool is_enabled_ = false;
  std::shared_ptr<int> pending_token_ = std::make_shared<int>();
  std::vector<Value> values_{1};
  std::array<KeyState, kKeyCount> keys_;
  std::uint64_t sequence_number_ = 0;
};

}  // namespace dodeca
