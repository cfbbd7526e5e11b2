# U10: a waiting lease request could starve

## Found by

Model-made reviews of the lease queue.

## Symptom

A request with `--wait` that is unsafe until running switches end held back new switches for only 10 s. If each switch took
longer, new ones began in the gap, and a roll could wait for the whole rebalance.

## Cause

The hold was tied to the turn of the request, which ends after 10 s so that a stuck switch blocks no other request.

## Fix

A waiting request keeps the hold after it has lost its turn.

Requests without `--wait` can also overtake a waiting one for as long as operators keep their leases overlapping. That is
unchanged, because the manual promises that a safe request without `--wait` is granted whatever is queued. Urgent work
depends on it, and rolls and swaps always queue.

## Tests

`MaintenanceTest.WaitingRequestHoldsNewSwitchesUntilTheSlowOnesEnd`.

`MaintenanceTest.UrgentLeasesDelayAQueuedRequestOnlyWhileTheyOverlap` reproduces the overtaking, and shows its bound without any change of the code. The waiting request
is unsafe throughout the five overlapping leases. It is granted in the first gap, although another request without `--wait` follows the release at once.

## Cost and rejected options

While a switch is stuck, a waiting request also holds the other switches of its groups. Their copies continue.
