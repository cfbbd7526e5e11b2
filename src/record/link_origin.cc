#include "record/link_origin.h"

#include "record/format_conversion.h"

namespace dodeca {

void assign_origin(WriteRecord& record, const WriteId& origin) {
  record.origin = origin;
  record.id = embed_origin(record.id, origin);
}

bool has_origin(const WriteRecord& record, const WriteId& origin) {
  if (record.origin.is_default()) return record.id == embed_origin(record.id, origin);
  return *record.origin == origin;
}

}  // namespace dodeca
