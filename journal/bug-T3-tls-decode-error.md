# T3: a TLS handshake of the test client failed in CI

**Found by** CI. `test_tags_and_metadata_never_undo_a_concurrent_write[https]` failed once with
`[SSL: TLSV1_ALERT_DECODE_ERROR] tlsv1 alert decode error (_ssl.c:992)`.

**Cause.** That line is the client's handshake, so the gateway had rejected a ClientHello with valid framing and invalid content.
The test's threads open several connections at once through one `SSLContext`. urllib3 1.26 calls `set_alpn_protocols` on it for each
connection, which frees the previous list, while another thread can be copying that list in `SSL_new` without the interpreter lock.
The gateway was right to refuse.

**Evidence.** One thread called `set_alpn_protocols` in a loop while another created ClientHellos. 20 of 13,459 had a damaged list.
Sent to a gateway of 5931e3a, 7 of those gave exactly the message above; the others happened to parse. This shows the mechanism.
The ClientHello of the CI run was not recorded.

**Fix.** `tools/harness/boto_client.py` gives urllib3 an empty list, for which OpenSSL allocates nothing. The gateway uses no ALPN.
The test is unchanged and has no retry. With the empty list, no ClientHello has the extension, so there is no test of the race.

**Wrong guesses.** The early 200 of a slow copy, and the read path of the unreleased work. A first run of the loop found nothing in
4,602 attempts, because the machine had no idle core for the second thread; a higher priority showed it.
