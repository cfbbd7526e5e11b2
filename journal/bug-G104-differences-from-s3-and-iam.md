# G104: five differences from S3 and IAM

**Found by** independent model-run tests of versions, of common workflows and of the access rules.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| PutObjectRetention refused the date that was just read | A default date has a fraction, which responses omit | A date in the same second keeps the stored one. Truncating new dates would have missed the stored versions | `test_retention_only_grows` |
| GetCallerIdentity returned the key's id | It had no other | The id of the user or the session | `test_identities_have_one_id_and_one_name` |
| A lesser grant for the owner got 200 | Its permission was not read | 501 | `OwnerCannotGetALesserGrant` |
| Names could differ only in case | Exact comparison | The leader refuses a new one. Existing ones stay | `NewNameMustDifferInMoreThanCase` |
| A policy on a PUT's ACL, storage class or tags denied every multipart upload | Parts and completions were decided on their own headers | They have the values of their upload | `ConditionsOfAPartAndACompletionHaveTheValuesOfTheirUpload` |

Skipping these conditions for parts was rejected: a user could then write into an upload whose tags it may not set.

**Cost.** If a policy tests those keys, a part or a completion takes one more read. An upload that states an ACL or a storage class keeps it in a metadata
field, which older releases ignore.
