# DRIVER-211: the import scoped a child by the wrong key

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** With keys that all begin with a firm's id, `--scope-children` made readings follow the unscoped table of firms. Every tablet got all of them.

**Cause.** The right key was chosen, but only its first column was passed on. `siding.dump_rules()` could name a column with two keys in the same way.

**Fix.** The key itself is passed on. Where a call would choose another key, `dump_rules` writes a security label, which names it.

**Tests.** `--case DRIVER-211`.

**Cost.** None. An earlier import's rule cannot be told from one that was meant, so the changelog asks to check it.
