# T0 and T4: a missing package, and no fixture of format 2

**Found by** a model-made review of the tests.

**T0.** `./dev test` failed on a new machine, because `test_s3_clients.py` imports `smart_open`, which had been installed by hand.
`dev` now installs it and `python3-requests`.

**T4.** `tests/fixtures/format-2.tar.xz` was written by the binary of 5931e3a. It adds conditional creations and replacements, their
revisions and deletions, and a node with unpaired, fast and cold segments. `test_upgrade.py` now starts from 5931e3a. Its check that
the upgrade erases the clear-text keys of format 1 moved to `test_format_fixtures.py`, which also upgrades both fixtures.

Three attempts at the fixture failed:

- Replacing the cluster secret by zeros afterwards, as for format 1, left the encrypted access keys unreadable.
- With every random draw of 32 bytes zeroed, the cluster did not start. Only the draw before the secret file exists is zeroed now.
- Truncating the fast node's new segments made it report torn records. Presumably it had synced them after a demotion, so that this
  was no possible power loss. That node is now only killed.
