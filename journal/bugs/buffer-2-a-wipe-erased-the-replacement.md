# BUFFER-2: a lost tablet's wipe erased its replacement

**Found by** an independent model-run check of [letting go of a copy](../letting-go-of-a-copy.md).

**How it showed.** `tablet` was revoked, and a new device took its name. The wipe that followed erased the new one, with its unsent work.

**Cause.** A name stands for every key that has had it, unless two are in use. That is harmless for a revocation, which keeps the data.

**Fix.** A wipe by a name that several keys have had fails with `42P09`, and lists them. To prefer the revoked key would be a guess: the replacement can be lost too.

**Tests.** `--case BUFFER-2`.
