# CREW-7: a tablet whose disk had once been full went empty when it was reassigned

**Found by** an independent model-run test of sync.

**How it showed.** With 389 MB free, it showed neither region until the new one had come.

**Cause.** It gave its old scopes up first if any peer's batch had not fitted. That was forgotten only when a batch of the same peer was applied, which never happened if the peer had left.

**Fix.** Only a failure during the reassignment counts. Earlier ones are forgotten when it begins, so the new scopes get their try.

**Tests.** `--case CREW-7`.

**Cost.** A tablet that really has no room finds that out by one more attempt.
