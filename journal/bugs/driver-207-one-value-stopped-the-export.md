# DRIVER-207 and DRIVER-210: one value stopped the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Nothing more was copied once a tablet had written XML that PostgreSQL refuses (207), or had lost a large value before sending it (210).

**Cause.** Only the rows of very wide tables could be kept aside.

**Fix.** Any row can be that PostgreSQL refuses for its values, or that the depot cannot read. The first such error makes the export start the round again, in parts. Making the depot's parser as strict as libxml2 would not have helped stored values.

**Tests.** `--case export_refused_values`.

**Cost.** One repeated round after each start, if there is such a row. The ids of a table with an unreadable row are held in memory.
