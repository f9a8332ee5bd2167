# UPGRADE-1: the data of 0.1.0 does not open (open)

**How it shows.** Its folders, backups and seeds are refused, unchanged. A fleet of 0.1.0 must move by a dump, once every tablet has delivered.

**Cause.** What 0.1.0 signed has other layouts, its moves are unsigned, and its row ids name no scope. [Upgrading in place](../upgrades.md#format-2-is-not-built) has
three designs for a converter, and what each still lacks. None was built.

**Tests.** `backups_and_seeds_of_0_1_0` opens a fleet that 0.1.0's own binary has saved, and is expected to fail. `data_of_0_1_0_is_refused_unchanged` holds the refusal.
