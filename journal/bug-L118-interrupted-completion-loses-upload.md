# L118: an interrupted completion lost its upload in a versioned bucket

**Found by** a model-run tester. A gateway crashed during completions, and each key then got a PUT. After ListParts or a checkpoint, 45 to 57 of about 870 uploads were closed, and no version had their bytes.

**Cause.** Three places decide whether a higher head covers an accepted write. The ballot also required the write's version key. The check of an upload and the checkpoint did not:
they took the completion for overwritten, which is right only without versioning, and closed the upload.

**Fix.** All three ask `find_required_version_key`. Without its version, the upload stays open. The next ballot of the key commits the completion below the head, unless a checkpoint has voided it.

**The same mistake elsewhere.** The ballot too counted a completion from before the enabling as covered by a versioned head, which replaces nothing: 4 of the test's uploads were lost in that way.
Such a completion now becomes the null version, like any write that overlaps the enabling.

**Test.** `VersionedCompletionTest` crashes the gateway at each step, with and without a checkpoint and a late enabling. All four cases fail without the fix.

**Cost.** One more read in the check of an upload whose accepted completion is below a versioned head.
