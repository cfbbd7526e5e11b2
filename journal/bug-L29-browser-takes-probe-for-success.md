# L29: a browser reported status 200 for an upload that was never stored

**Found by** an independent model-run test of the clients. The probes of [L17](bug-L17-abandoned-copy.md) caused it.

**Symptom.** Behind HAProxy in TCP mode, the gateway was killed or the proxy restarted between a probe and the response. `fetch()` resolved with
status 200 in Chromium and in Firefox, and the object did not exist.

**Cause.** A probe is a prefix of `HTTP/1.1 `. We relied on a reset to invalidate it, but the proxy turns that into a close. Chromium then takes `H` for a
response of HTTP/0.9, and both take `HTTP` for a status line.

**Fix.** A request with `Origin` and `Connection: keep-alive` gets no byte of its status line before its outcome is known. Its probes are key updates of TLS 1.3, which
a closed socket also answers with a reset.

**Failed attempt.** Whole `100 Continue` responses, which seemed harmless, fixed Firefox. Chromium reported 200 for a close after them, in 9 of 9 uploads.

**Tests.** `LostCloseTest.BrowserGetsNoByteBeforeItsWriteHasCommitted` and `test_deletion_of_a_browser_whose_close_is_lost_does_not_undo_a_later_write`. The first script
now shows no false success in 24 uploads, with both browsers, both faults, HTTP and HTTPS.

**Cost.** Without TLS 1.3 at the gateway, a browser's delayed write only waits for a close, so a lost close goes unnoticed. That is a case of L17 again, and the `http` case of
the second test is its expected failure. It needs a delay, an abort, a lost FIN and a later write of the key, whereas this bug needed one fault.

## Other lenient clients

An independent model-run test of that fix found that Perl's LWP, and so Net::Amazon::S3, reports `200 Assumed OK` for any fragment, also without a proxy. A list of exceptions was the wrong default.
Now only a `User-Agent` that names a strict HTTP library gets a part of the status line. With a mock server, Python's `http.client`, Go, curl and Node.js rejected each of the nine prefixes before a close. All other clients are treated like browsers,
at the same cost. Test: `LostCloseTest.UnknownClientGetsNoByteBeforeItsWriteHasCommitted`. The tests of the probes now send such a `User-Agent`.

A further test found two mistakes in that. Python 2 is lenient too (3 of 3 false successes). And Mbed TLS rejects a key update, so every write of such a client with a slow clock failed. Key updates now also go only
to clients that accepted them in that test (`LostCloseTest.OnlyAKnownClientGetsKeyUpdates`). An unknown client gets only the waits, so its lost close is a case of L17.

We kept the early 200 of a long operation for unknown clients, until [L35](bug-L35-gdal-reads-only-the-status.md) showed the loss. It is S3's protocol and that of 0.2.0, so a client that reads only the status is wrong there too, and without it a long copy would
exceed the client's idle timeout at every attempt. [L1](bug-L1-late-error-looks-like-success.md) makes a late error fail every client that checks either the length or the document.
