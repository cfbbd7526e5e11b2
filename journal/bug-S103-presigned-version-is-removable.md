# S103: a presigned URL for one version gave the latest one

**Found by** an independent model-run test of the access rules.

**Symptom.** The holder of a URL of Signature Version 2 moved `versionId` into the value of `response-content-disposition`, and the signature still matched.

**Cause.** The signed text joins decoded names and values with `&` and `=`, so several queries have the same text.

**Fix.** Only the query that splits the text at every signed name is accepted. The proposed check of the values was not enough: every name that
begins with `response-` is signed, so `versionId` could also be moved into a name.

**Test.** `UrlOfVersion2CannotLoseAParameterToAnother`.

**Cost and limit.** Version 2 refuses a file name such as `a&acl`, and still accepts `Q&A.pdf`. If an application signs a value with `&versionId=`,
it has also signed the URL for that version, and no server can tell. Refusing every URL with both parameters would close that, but would break
boto3's default for the download of a version under a file name.
