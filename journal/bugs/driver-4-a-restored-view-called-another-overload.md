# DRIVER-4: a restored view called another overload

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A view that gave 1.5 gave 1 after a dump and a restore.

**Cause.** It was dumped as written, so an overload that had come since took the call.

**Fix.** A dump casts the arguments of a function that has namesakes.

**Tests.** `restored_view_calls_the_same_overload`.

**Cost.** As for DRIVER-2.

**What is left.** A view that names a relation in a plain string, or writes a function as a column, fails to restore. Both cases are expected to fail.
