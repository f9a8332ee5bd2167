# LEFT-37 (not reproduced): a wait stayed false beside a small quota

It was seen once, with two depots and `--peer-quota-mb 1`: `siding.wait_for_sync` stayed false although all rows had arrived.

In one run with that set-up, two tablets each committed 4,000 rows at a time. Every wait was true until the depots had 32,000 rows. The next was false, and rightly: 8,000 rows were on no depot, and `siding.peers` named the quota.
A depot ends its wait for a quota once the batch that it turned away has come by another way (`QuotaWait::look`).
