# L22: over HTTPS, an abandoned write destroyed a later one

**Found by** an independent model-run test of the clients. fsspec timed out on a paused gateway, repeated a deletion or copy through another one,
and wrote a later version. The first gateway resumed and undid that version: 3 of 3 keys in each of 3 runs, and none over HTTP.

**Cause.** Python's asyncio closes TLS with `close_notify`, and withholds its FIN until the peer answers or 30 s have passed. The checks of
[L17](bug-L17-abandoned-copy.md) asked only for the state of the TCP connection, and all their tests used HTTP.

**Fix.** After a request's last byte, each check calls `Stream::detect_hang_up`. Over TLS it decrypts what has arrived, and takes `close_notify`, a fatal alert
or an invalid record for a close. OpenSSL's shutdown flag alone would miss an alert that arrives while the write waits. The check reads the socket directly,
because a gateway that has just resumed has not seen its events. Pipelined plaintext is kept for the next read. The search ends after 256 KiB of it, much as a
FIN stays behind a full receive window. The checks before a body's end still look only at TCP: they merely save work, and would otherwise buffer bodies
outside the memory budget.

Idle and lingering HTTP connections, request bodies and RPC detect a close by reading, which already ended at `close_notify`.

**Tests.** Every test of `test_abandoned_requests.py` now also runs over HTTPS, with `close_notify` and no FIN. Those four failed before the fix, as did the
two tests of `TlsAlertTest` that expect a hang-up. The first script now loses 0 of 3 keys.

**Cost.** One more system call per check over HTTPS.
