# KNOWN-4: one fleet took 102 s to agree

**How it showed.** Fault seed 120036, with 9 nodes on overloaded cores. The next slowest of about 100 runs took 22 s. The run passed on a limit of 300 s, and so its logs were deleted.

**Cause.** Not known, and with no logs it cannot be. A fault seed does not replay. Several waits that were fixed later would fit (PROM-1, KNOWN-12, and [STRESS-2](stress-2-a-dead-depot-held-its-crews.md), whose turns came at 70 and 150 s), and so would the load alone.

**What was done.** A run that takes over 60 s to agree now keeps its record, logs and folders, whatever its limit. CI's run allows 60 s again. There is no test of the bug itself.
