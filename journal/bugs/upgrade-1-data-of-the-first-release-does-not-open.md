# UPGRADE-1: the data of 0.1.0 did not open

**How it showed.** Its folders, backups and seeds were refused, unchanged. A fleet of 0.1.0 had to move by a dump, once every tablet had delivered.

**Cause.** What 0.1.0 signed has other layouts, its moves are unsigned, and its row ids name no scope.

**Fix.** [A one-way converter](../converting-format-2.md).

**Tests.** `folders_of_0_1_0`, `backups_and_seeds_of_0_1_0` and `odd_fleet_of_0_1_0` open fleets that 0.1.0's own binary has saved.
