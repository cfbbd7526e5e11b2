# G102: a gateway's stall of 30 s ends the download of a replaced version

**Open. Found by** a model-run tester of large objects, on 0.4.0.

**Symptom.** An object is overwritten or re-encoded during its download, and the gateway is then paused for 30 s. The download hangs for 60 s, and is closed after 14 of 96 MiB. It gets no wrong bytes. Unlike in G18, no slot moves.

**Suspected cause.** The old blobs live only by the gateway's renewals, each for `kBlobRetention` of 30 s. `StreamingReader` then retries the freed blobs, although a re-encoded key has the same bytes.

**Proposed, not tried.** Keep a renewed blob for over 60 s, and reopen a key with the same content at the consumed offset.

**Test.** `test_download_keeps_its_overwritten_version` is an expected failure.
