# Work that grows with the number of buckets

## The sweep for abandoned uploads

Every thread of every gateway listed the uploads of every bucket hourly, on all nodes. With 10,000 buckets and 20 gateways of
8 threads, that is 440 to 590 list requests per second on each node, by arithmetic.

| Option | Outcome |
|---|---|
| One thread per process | Chosen. It divides the load by the thread count. |
| Sweep only when the cutoff epoch has advanced | Chosen. Nothing becomes abandoned in between. With the default of 7 days, that is every 10.5 hours. |
| Ask each node which buckets have open uploads | Not built. It needs a new request, and the first two leave 5 requests per second and node. |
| One sweeper for the cluster | Rejected. Gateways have no leader, and a monitor would need an object client. |

## The fence of a bucket's deletion

The mark of a deletion advances the `changed_epoch` of every group. This is unchanged. The fence does three things, and a
fence per bucket must replace each:

1. An owner rejects a commit that became durable after it learned of the mark. A second check of the mark would do that.
2. A reader with an old map learns of the mark before it returns an object that the deletion's listing has missed. Each
   request for a key or a listing would have to carry the mark that its sender knows.
3. A cached read that the monitors validate asks no owner of its key. It learns of the mark only because the seal check of
   some other group is fenced. The threads of a gateway share the cache but not the map, so one could serve a version that
   another has cached under the mark.

The third needs a change of the validation's rules and of their model, which was not made. The fence is that of a rack's lease,
and `./dev bench background-work` measures it. In one run on 240 nodes at 300 requests/s and on a busy machine, a window with two
deletions had 1.24 times the steady read p99 and 1.15 times the write p99.
