#include "record/tag_revision.h"

#include "common/check.h"

namespace dodeca {

void assign_derived_tag(Version& version, WriteKind kind, Tag base, Revision revision) {
  DODECA_CHECK(kind != WriteKind::kUnconditional);
  if (kind == WriteKind::kConditional) base.write_id = increment_id(base.write_id);
  if (kind == WriteKind::kTagRevision || kind == WriteKind::kCopy || kind == WriteKind::kGuard ||
      kind == WriteKind::kReencoding) {
    base = replace_last_revision(std::move(base), revision);
  } else {
    base.revisions = {revision};
  }
  version.tag = std::move(base);
  version.kind = kind;
}

}  // namespace dodeca
