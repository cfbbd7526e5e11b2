#pragma once

#include "cluster/group_route.h"
#include "record/version_time.h"

namespace dodeca {

// Derives the tag and the date of one write from the responses to its stages.
class VersionDating {
 public:
  // `follows_base` is set for a write whose tag and date the arbiter derives from its base.
  explicit VersionDating(bool follows_base) : follows_base_(follows_base) {}

  // Call before the first stage of each attempt, and after each stage. `version` has the gateway's
  // time. Returns whether the owners must learn the new proposal by another stage.
  bool update_proposal(const GroupRoute& route, const ObjectKey& key, const Tag& highest_tag,
                       const Version& version);
  void add_proposal(PutWriteRequest& stage) const;
  void add_response(const PutWriteResponse& response);
  // Sets the tag of `version` by the last proposal, and its date unless it follows a base.
  void assign_tag(const WriteId& id, const Tag& highest_tag, Version& version) const;
  // Returns the limit for the date of a write that follows its base.
  WallTime compute_max_time() const;

 private:
  VersionTime compute_version_time(const Tag& highest_tag, const Version& version) const;

  bool follows_base_;
  TagProposal proposal_;
  std::uint64_t staged_time_ms_ = 0;  // Of the proposal before the last update.
  TagProposal concurrent_proposal_;
  // The highest min_unconditional_time_ms of the responses, or UINT64_MAX if one had none.
  std::uint64_t max_pending_time_ms_ = 0;
};

}  // namespace dodeca
