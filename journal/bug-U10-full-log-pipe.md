# U10: a full log pipe blocked the event loop

## Found by

A model-made reading during a stress test.

## Symptom

A process whose standard error was not read stopped at the log line that filled the pipe.

## Cause

Each line was a blocking write.

## Fix

A line waits 100 ms for the descriptor. After that, lines are buffered without a wait, up to 1 MiB, and later calls write
them. Further lines are dropped, and their number is logged.

An independent model-run load test found that a resumed reader got the buffered lines only with the next line, so SIGKILL lost
them. A thread now retries every 100 ms while the buffer is not empty.

## Tests

`LogOutputDeathTest.StalledReaderDoesNotBlockTheProcess` and `ResumedReaderGetsTheBufferedLines`.

## Cost and rejected options

One `poll` per line, and one thread during a stall. `O_NONBLOCK` would also change the
descriptor of the shell or the service manager that shares it.
