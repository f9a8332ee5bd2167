# BUFFER-4: a depot that gives up a scope takes the second copy with it

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** A tablet was wiped with its row on the head office and a regional depot. `set_scopes` took that scope from the regional one. The head office was then restored from its latest backup, and the row was gone.

**Cause.** A depot drops a scope once one other depot has it. It does not ask whether it is safe.

**Fix.** The drop asks `Safety` about the scope's heads, counting only the other depots, and the scope is hidden until then ([the design](../scopes-and-safety.md)). A depot of 0.6.0 still drops at once.

**Tests.** `--case BUFFER-4`.
