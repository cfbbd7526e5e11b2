#pragma once

#include <boost/container/static_vector.hpp>
#include <boost/unordered/unordered_flat_set.hpp>

#include "cluster/group_route.h"
#include "protocol/copy_protocol.h"

namespace dodeca {

// Returns the slots of the first and the second home of the key with `key_hash`.
std::array<SlotIndex, 2> get_home_slots(std::uint64_t key_hash);

// What the homes of a key have answered.
struct HomeReply : GetCopyResponse {
  bool is_from_second_home = false;  // The first one has answered that it lacks the copy.
};

// Sends the requests of one thread to the homes of keys. The second home replaces a first one that
// is down. Persistent homes both have the copy.
class HomeClient {
 public:
  // `connection` must outlive the client.
  explicit HomeClient(ClusterConnection& connection) : connection_(connection) {}

  bool is_enabled() const {
    return connection_.get_map()->header.feature_version >= kFeatureVersion4;
  }
  // Returns false if the key has no reachable home, or one that keeps its copies in memory.
  bool may_have_persistent_home(const GroupRoute& route, std::uint64_t key_hash) const;
  // Returns the first response with a copy, else the last one, and nothing if no home answers in
  // time.
  Task<std::optional<HomeReply>> fetch_copy(const GroupRoute& route, GetCopyRequest request);
  // Best effort. It sets `second_home`, unless that home has the copy.
  void send_copy(const GroupRoute& route, PutCopyRequest request, bool is_on_second_home = false);

 private:
  using HomeList = boost::container::static_vector<const Holder*, 2>;
  using NodeSet = boost::unordered_flat_set<NodeId>;
  struct Fetch;

  HomeList list_reachable_homes(const GroupRoute& route, std::uint64_t key_hash) const;
  Duration get_silence(const Holder& home) const;
  bool is_volatile(const Holder& home) const { return volatile_nodes_->contains(home.node); }
  // Only measures whether a slow home still replies late.
  void start_probe(const Holder& home, const GetCopyRequest& request);
  void start_call(const Holder& home, const GetCopyRequest& request, std::shared_ptr<Fetch> fetch);

  ClusterConnection& connection_;
  int hedge_credit_ = 0;
  // Those whose last response was not `is_persistent`. A call can outlive the client.
  std::shared_ptr<NodeSet> volatile_nodes_ = std::make_shared<NodeSet>();
};

}  // namespace dodeca
