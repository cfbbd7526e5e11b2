# L21: `mc mv` exits 0 although its deletion has failed

**Found by** an independent model-run test of the clients, after [L19](bug-L19-refused-batch-deletion.md). The sources remained beside their copies.

**Cause.** It is in mc. In `cmd/mv-main.go` (revision 77f82e18), `removeManager.readErrors` passes each failure to `errorIf`, which only prints it.
`mainMove` returns the result of the copies, which is fixed before it waits for the deletions.

**No response can change that.** Against a mock server:

| Response to DeleteObjects | `mc mv` | `mc rm` |
|---|---|---|
| 400, 403, 503 or 507 | Prints an error, exits 0 | Exits 1 |
| 200 with an error for the key | The same | Exits 1 |
| 200 with a truncated `Error` document | The same | Exits 1 |
| A closed connection | The same | Exits 1 |

mc sends the request 10 times after a 503 or a closed connection, so the gateway's 503 is already the best answer. No data is lost.

**Change.** The changelog claimed that no listed client takes a failed batch deletion for a success. It now names the exception, and so
does the manual's table of client defects. `BucketTest.ClusterErrorFailsTheWholeBatchDeletion` tests the gateway's response.
