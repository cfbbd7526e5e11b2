# Feature version 5, and the files that pin version 4

**Problem.** 0.4.0 was released without pinned bytes, monitor logs or a fixture, and its bugs need changes of formats.

**Order.** The sources and the program of 092b771b wrote all four files before any such change. The list of serialized types was generated once from clang's syntax tree: every request, response and bucket section below `src/protocol` and `src/bucket`, and what they contain. That added 60 types to the 300 of version 3.
The bucket sections that `src/s3` defines are covered only by the fixture, which has a policy, tags and an ACL.

**Version 3 is still served.** A cluster of 0.4.0 that never ran `cluster upgrade` has it, and dropping it means moving its rules into the replay of old logs, which a release of bug fixes should not risk. So the tests build both earlier releases, and upgrade from each under load.

**Wrong guess.** The fixture's interrupted PUT of 8 MiB left nothing on the nodes, because format 4 buffers a whole stripe. It now has 130 MiB.
