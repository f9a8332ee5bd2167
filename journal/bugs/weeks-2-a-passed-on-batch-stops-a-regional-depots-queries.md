# WEEKS-2: a revoked tablet's late edit stops a regional depot's queries

**Found by** a model-run trial of rules for ageing.

**How it showed.** They failed with `55P03` while the head office was down.

**Cause.** The depot rightly held the batch back, and passed it on to a second regional depot. That took it for a depot's word and applied it, and the first then took it from there. With the second depot stopped, nothing failed.

**Fix.** A batch that is only passed on counts as a tablet's (`apply/doubts.rs`).

**Tests.** `--case WEEKS-2`.

**What is left.** A regional depot of 0.7.0 still applies it.
