# PLUG-7: a rolled-back `SET TRANSACTION` leaves its isolation in force

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** A SERIALIZABLE transaction set READ COMMITTED within a savepoint, and rolled back to that. It then showed `serializable`, and saw the commit of another session between two reads. PostgreSQL refuses the `SET` with `25001`.

**Cause.** `set_modes` (`sql/src/runner.rs`) changes the isolation of the tables even within a savepoint. `roll_back_to` (`sql/src/runner/ending.rs`) puts back only the modes that are shown.

**Fix.** The `SET` is refused with `25001` within a savepoint, as in PostgreSQL.

**Tests.** `--case PLUG-7`.
