# U2, U5 and U8: suspicions about the monitors

**Found by** a model-made survey of the journal and of the documents.

| Suspicion | Result |
|---|---|
| U2: a recovery with three rolled-back disks in one group continues from an old map | [Reproduced, with a loss in a reopened group](bug-U2-recovery-from-an-old-map.md) |
| U5: a gateway that is cut off from the monitors serves a revoked key without a limit | Not reproduced. After its polls of all monitors fail, it asks the nodes. `test_gateway_that_is_cut_off_from_the_monitors_learns_of_a_revocation` also passes on release 0.2. The manual was wrong |
| U5: the same, if the gateway still reaches a deposed leader and one follower | Not reproduced. A monitor without a leader fails the poll, so the gateway moves on to the nodes. `test_gateway_that_reaches_only_a_deposed_leader_learns_of_a_revocation` passed without a change |
| U5: presigned requests outlast 7 days | Fixed for forms of Signature Version 4, whose `x-amz-date` was ignored: one that was signed for 30 days worked during its last 7. `test_form_that_is_signed_for_over_seven_days_never_works` failed before. No fix exists for version 2: such a URL has the same bytes as one that is signed 7 days before its expiry. It too works for only 7 days |
| U5: `rotate-secret` does not check the gateways | Fixed. Gateways report the fingerprint of their secret file, and the command waits 2 s for the reports. `test_rotation_of_the_secret_waits_for_the_gateways` fails on release 0.2 |
| U8: a node that always restarts within `heartbeat_timeout` is never rebuilt | Fixed. Each registration marked it up. After three starts without a catch-up that have used up `down_out_timeout`, it counts as down until it has run for `heartbeat_timeout`. `NodeThatRestartsBeforeEachCatchUpIsRebuilt` failed before |
| U8: an index rebuild outlasts `down_out_timeout` | No bug, by reading. The node serves no piece meanwhile, which is what that timeout bounds. It keeps the slots whose rebuild has not begun, and a lease postpones the rebuild |
| U8: one sync of over 5 s marks a node down | No bug, by reading. It has acknowledged no write for that long. Being down moves no data, and it is up with its next heartbeat |

## U5: the delay on a cut-off gateway

Such a gateway asked a node only after six polls of 2 s had timed out, so a revoked key worked for about 15 s. It now asks a running node after each poll that times out.
`CutOffGatewayTest.LearnsOfARevocationAfterOnePollTimeout` failed before. The cost is one call per 2 s of a cut-off gateway.

The 2 s remain, within the manual's promise that a revocation takes effect with the next map. Closing them would need a fence of every group at each change of a policy, which we have not tried.
