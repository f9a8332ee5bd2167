# DRIVER-4: a restored view called another overload

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A view that gave 1.5 gave 1 after a dump and a restore.

**Cause.** It was dumped as written, so an overload that had come since took the call.

**Fix.** A dump casts the arguments of a function that has namesakes.

**Tests.** `restored_view_calls_the_same_overload`.

**Cost.** As for DRIVER-2.

**Second fix.** A view that named a relation in a plain string, or wrote a function as a column, did not restore. Both looked the name up in the reader's search path. Such a string is now stored as an OID, like one with a cast, and `t.f` means the function
that the view has used and is dumped as a call. `--case DRIVER-4` shows both. An earlier view with such a string must be created again.
