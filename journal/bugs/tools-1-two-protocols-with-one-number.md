# TOOLS-1: two protocols had one number

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A node of 0.4.0 and a later build took each other for the same release, and then failed to sync.

**Cause.** Messages had changed, and the greeting's version had not.

**Fix.** 0.5.0 has greeting 7, folder 9 and backup 7.

**Tests.** The tests of the saved releases check the numbers. None in CI runs 0.4.0's binary.

**Cost.** The two releases do not sync.
