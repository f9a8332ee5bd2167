# DRIVER-209: a value of over 128 MB did not restore

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A `bytea` of 130 MB was dumped, and the restore left its table empty with an error.

**Cause.** A line of `COPY` could have only as many bytes as a value, and a `bytea` takes twice its size there.

**Fix.** A line may have 1 GB, as in PostgreSQL. Beyond 256 MB it must fit the session's memory.

**Tests.** `--case DRIVER-209`, which is run by hand.

**Cost.** While it is read, such a line takes about three times its length.
