# RESYNC-6: urgent rows passed the DDL that allowed them

Found by an independent model-run test of resync in 0.4.0.

**How it showed.** A tablet showed a NULL in a `NOT NULL` column, and listed conflicts that never existed, until the backlog brought the migration.

**Cause.** A row rested only on its table and on the columns in which it had values.

**Fix.** It rests on every definition, dropped ones too, but those that are shown not to matter to its table (`tables/src/derive/governing.rs`). The match there is exhaustive, so a new kind of definition has to be judged.

**Tests.** The bug's cases, and `random_urgent_work_and_migrations_of_a_depot_show_true_states_on_a_tablet`.

**Cost.** An urgent row now waits for a new column of its table that it leaves empty.
