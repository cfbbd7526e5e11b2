#pragma once

#include "cluster/group_route.h"

namespace dodeca {

// Derives the tag and the date of one write from the responses to its stages.
class VersionDating {
 public:
  // `follows_base` is set for a write whose tag and date the arbiter derives from its base.
  explicit VersionDating(bool follows_base) : follows_base_(follows_base) {}

  // `version` has the gateway's time.
  TagProposal compute_proposal(const GroupRoute& route, const Tag& highest_tag,
                               const Version& version) const;
  void add_response(const PutWriteResponse& response);
  // Gives `version` a tag above `highest_tag` and the concurrent proposals, and its date.
  void assign_tag(const GroupRoute& route, const WriteRecord& record, const Tag& highest_tag,
                  Version& version) const;

 private:
  bool follows_base_;
  TagProposal concurrent_proposal_;
};

}  // namespace dodeca
