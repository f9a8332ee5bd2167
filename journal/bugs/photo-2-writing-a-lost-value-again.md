# PHOTO-2: writing a lost or damaged value again stored nothing

**How it showed.** A lost photograph was found and written to its row again. The UPDATE was acknowledged, and reading still failed.

**Cause.** An equal hash was taken for no change, without asking whether the bytes were here.

**Fix.** If a statement brings the same bytes, from a client or from another row, the node checks its own copy. Unless that is sound, the value is
written like any other, and so is owed to the keepers.

**Tests.** The two `PHOTO-2` cases.

**Cost, and what is left.** Writing the same bytes again now reads the stored file once.
