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

## Tests

`LogOutputDeathTest.StalledReaderDoesNotBlockTheProcess`.

## Cost and rejected options

One `poll` per line. Buffered lines appear only with the next line or at the exit. `O_NONBLOCK` would also change the
descriptor of the shell or the service manager that shares it.
