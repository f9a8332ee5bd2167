# DRIVER-6: the export made an array's NULL into text

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** Under the warehouse's `array_nulls = off`, NULL became 'NULL'.

**Cause.** As for [CLIENT-3](client-3-money-in-other-locales.md).

**Fix.** That of CLIENT-3.

**Tests.** `--case DRIVER-6`.

**Cost.** None that was noticed.
