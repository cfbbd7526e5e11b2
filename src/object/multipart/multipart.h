#pragma once

// Multipart uploads. An upload is open while its key (make_upload_key) has a live version. A part
// is an ordinary write of its key (make_part_key), which a writer starts only after it has read
// that the upload is open. Each function returns kNotFound for an upload that is not open.

#include "object/object_client.h"
#include "record/index_name.h"

namespace dodeca {

struct OpenUpload {
  ObjectAttributes attributes;     // Those given to create_upload.
  std::vector<PartVersion> parts;  // By ascending number.
};

// Returns the upload with its parts in `range`.
Task<Result<OpenUpload>> read_open_upload(ObjectClient& client, ObjectKey upload_key,
                                          PartRange range);

// For an upload whose open record was read: returns kNotFound if a completion has taken effect.
// After a success, no completion takes effect with an earlier version of a part that the caller has
// written (kFinish) or listed (kFinishIfPartsDiffer) before the call.
Task<Status> check_upload_incomplete(
    ObjectClient& client, ObjectKey upload_key,
    PendingCompletionPolicy policy = PendingCompletionPolicy::kFinishIfPartsDiffer);

struct AssembledObject {
  std::vector<BlobReference> blobs;
  ObjectAttributes attributes;
  Boxed<VersionExtension> extension;  // Set by complete_upload.
};

// Selects the parts of the object. Its error ends the completion, which then has no effect.
using ObjectAssembler = std::function<Result<AssembledObject>(const OpenUpload& upload)>;

// Saves the object that `assembler` builds from the parts in `range`, closes the upload, and
// returns the object. An upload takes effect at most once. Any other completion of it
// succeeds only if the latest version of the object came from this upload.
Task<Result<AssembledObject>> complete_upload(ObjectClient& client, ObjectKey upload_key,
                                              PartRange range, ObjectAssembler assembler,
                                              WriteCondition condition = {},
                                              Requester* requester = nullptr);

// Closes the upload, which frees its parts. After a success, no completion of it takes effect.
Task<Status> abort_upload(ObjectClient& client, ObjectKey upload_key,
                          Requester* requester = nullptr);

}  // namespace dodeca
