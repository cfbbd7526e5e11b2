# G107: `aws s3 cp` of a user with a byte rate fails on an idle gateway

**Open. Found by** a model-run tester of the fix of S105: 80 MiB at 2 MiB/s, with one gateway thread. With up to 341 MiB of buffers, 0.4.0 fails too. With 384 MiB, the user's smaller share made 3 of 6 runs fail, against 0 of 6.

**Cause.** `wait_for_buffer` gives up after 5 s, although the user's own ten parts make progress and need 40 s.

**Not built.** The wait could continue while the holders of the share make progress, up to the clients' timeout of 60 s.

**Test.** None is marked as expected to fail yet.
