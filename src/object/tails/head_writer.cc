#include "object/tails/head_writer.h"

#include "object/rounds/write_id.h"
#include "record/tail_key.h"

namespace dodeca {

HeadWriter::HeadWriter(Runtime& runtime, ObjectClient& client, ObjectKey head_key,
                       TailManifest manifest)
    : runtime_(runtime),
      client_(client),
      head_key_(std::move(head_key)),
      pin_key_(make_pin_key(head_key_, draw_write_id(runtime))),
      anchor_{.size = kAnchorContent.size(), .manifest = std::move(manifest)} {}

Task<Status> HeadWriter::create_pin() {
  const std::unique_ptr<ObjectWriter> writer = client_.begin_write(pin_key_);
  DODECA_CO_RETURN_IF_ERROR(co_await writer->append(Buffer::copy_from(kAnchorContent)));
  DODECA_CO_RETURN_IF_ERROR(
      co_await writer->commit({.modification_time = runtime_.get_wall_time()}));
  anchor_.id = writer->get_version().tag.get_record_id();
  co_return Status{};
}

ObjectKey HeadWriter::get_tail_key(std::size_t index) const {
  DODECA_CHECK(anchor_.id != BlobId());
  return make_tail_key(head_key_, anchor_, index);
}

Task<Status> HeadWriter::renew_pin() {
  return client_.link_blobs(pin_key_, {{anchor_.id, anchor_.size}},
                            {.modification_time = runtime_.get_wall_time()});
}

Task<> HeadWriter::delete_pin() { std::ignore = co_await client_.delete_object(pin_key_); }

}  // namespace dodeca
