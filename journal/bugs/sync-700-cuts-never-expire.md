# SYNC-700: a running node never gives up its cuts

A depot was restarted with its clock 15 days on. It still sent a peer 18,000 values that had been overwritten before that.
Nothing that was kept for steps was ever removed. At the limit a new generation began, but the old one's keys stayed too, so the disk grew with every overwrite. No release had this.

**Cause.** `Store::trim_cuts` had one caller, the history's thread. That file was rewritten beside the steps, and a merge lost the call. Every test of trimming called the function itself.

**Fix.** The call is back. A search for other public functions that only tests call, and for other lines that merges had lost, found no more.

**Test.** `overwritten_values_are_kept_for_steps_for_14_days`, on real nodes.
