# G12: a GET by `partNumber` had a checksum

**Found by** an independent model-run test of the clients. The manual says that such a response has none.

**Cause.** The checksum was sent whenever the response had the object's size. For an upload of one part with a composite checksum, that is the
checksum of the part's checksum, which does not match the part's bytes.

**Fix.** No part of a multipart object has a checksum. The only part of an object from a PUT keeps its checksum, which matches. A GET of the whole
object has the composite value, as in S3, marked by its suffix `-N` and by `x-amz-checksum-type`.

**Test.** `MultipartTest.ReadOfTheOnlyPartHasNoChecksumOfChecksums`, which fails without the fix.
