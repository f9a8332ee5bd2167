# CLIENT-1: the export passed over every change

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Once `public` had been made anew or renamed, the export said "up to date" and copied nothing.

**Cause.** The feed left the schema out of a name by its OID, and the export by its name.

**Fix.** Both go by the name, as the manual says. A copy that an earlier export made has no `siding_export.format`, and is made again.

**Tests.** `--case CLIENT-1`, and `export_mends_the_copy_of_an_earlier_release`.

**Cost.** One full copy after the upgrade. In such a database, the conflicts and the history name tables differently too.
