#include "object/tails/linked_copy.h"

#include "object/tails/head_writer.h"
#include "object/tails/reencoding.h"
#include "record/group_range.h"
#include "record/tail_key.h"

namespace dodeca {
namespace {

constexpr std::size_t kMaxConcurrentLinkCount = 32;

// A copy of a head links the blobs of its tails, so no chain forms.
Task<Status> link_tail(ObjectClient& client, const WriteRecord& source, std::size_t index,
                       ObjectKey tail_key) {
  if (!source.has_tails()) co_return co_await client.link_blobs(tail_key, source.blobs, {});
  Result<WriteRecord> tail =
      co_await client.get_record(make_tail_key(source.key, source.blobs.front(), index));
  if (has_error_code(tail, ErrorCode::kNotFound))
    co_return make_error(ErrorCode::kFailedPrecondition, "tail_index={} is released", index);
  DODECA_CO_RETURN_IF_ERROR(tail);
  co_return co_await client.link_blobs(std::move(tail_key), std::move(tail->blobs), {});
}

// Links every kMaxConcurrentLinkCount-th tail from `index` on, until `status` is an error.
Task<> run_link_worker(ObjectClient& client, const WriteRecord& source, const HeadWriter& head,
                       std::size_t index, Status& status) {
  for (; status && index < head.get_anchor().manifest->tails.size();
       index += kMaxConcurrentLinkCount) {
    const Status result = co_await link_tail(client, source, index, head.get_tail_key(index));
    if (status) status = result;
  }
}

Task<Status> link_tails(ObjectClient& client, const WriteRecord& source, const HeadWriter& head) {
  Status status;
  TaskScope workers;
  for (std::size_t index = 0; index < kMaxConcurrentLinkCount; ++index)
    workers.spawn(run_link_worker(client, source, head, index, status));
  co_await workers.join_all();
  co_return status;
}

}  // namespace

Task<Result<Version>> write_linked_copy(Runtime& runtime, ObjectClient& client,
                                        const WriteRecord& source, LinkedCopy copy) {
  TailManifest manifest{.tails = source.blobs.front().manifest->tails,
                        .part_runs = std::move(copy.part_runs),
                        .has_long_runs = has_long_runs(source)};
  if (!source.has_tails())
    manifest.tails = {{compute_placement_hash(source.key), source.get_object_size()}};
  HeadWriter head(runtime, client, copy.key, std::move(manifest));
  DODECA_CO_RETURN_IF_ERROR(co_await head.create_pin());
  Status status = co_await link_tails(client, source, head);
  Version version;
  if (!status) {
    status = make_error(ErrorCode::kFailedPrecondition, "cannot link the source: {}",
                        status.error().message);
  } else {
    status = co_await client.link_blobs(std::move(copy.key), {head.get_anchor()},
                                        std::move(copy.attributes), std::move(copy.condition),
                                        copy.requester, {}, &version);
  }
  co_await head.delete_pin();
  DODECA_CO_RETURN_IF_ERROR(status);
  co_return version;
}

}  // namespace dodeca
