# S101: an unsigned GET returned the bytes of a private object

**Found by** an independent model-run test of the access rules.

**Symptom.** A GET with `partNumber` of a readable object returned the forbidden version that had just replaced it.

**Cause.** A GET opens the object again when its range depends on the version, or after a wait for a buffer. One flag of the authorizer meant both
"the decision depends on the object" and "it is still open". The first success cleared it, so the second call decided nothing.

**Fix.** These are two flags, and every call evaluates the version that it gets. A failed call also withdraws the earlier success.

**Test.** `EachVersionThatAGetOpensIsAuthorized` replaces the object before the second open, for `partNumber` and for a failed `If-Range`.

**Cost.** One more evaluation of the policies for each further open, and only if they test a tag or an ACL.
