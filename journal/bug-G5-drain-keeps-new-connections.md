# G5: a graceful stop failed requests on new connections

**Found by** an independent model-run stress test: 2 to 7 PUTs per three stops got an empty reply.

**Cause.** SIGTERM disabled keep-alive only for the open connections. Their clients reconnected, and the stop closed those connections
between two requests.

**Fix.** `HttpServer` also disables it for each later connection.

**Test.** `HttpTest.DrainingServerClosesConnectionsThatOpenLater`.

**Cost.** During `drain_delay`, each request needs its own connection.
