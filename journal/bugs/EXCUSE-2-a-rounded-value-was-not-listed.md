# EXCUSE-2: a value that a losing cast had rounded was not listed

- **Found by:** a model-run review of the manual's limits.
- **How it showed:** If every full depot with the original was lost, 8.88 stayed 9 with no entry. The manual called that a limit of [SLEEPER-3](sleeper-3-a-cast-that-lost-a-fork-stayed-rounded.md).
- **Cause:** The original is gone, but nothing required the silence.
- **Fix:** A cell that a cast has itself written, under a conversion that has lost a fork, is a flaw. Putting the original back ends it, and so does a dismissal.
- **Test:** `--case EXCUSE-2`.
- **Cost:** Such rows are listed for the moment between a fork's merge and the return of their originals. A value that a client wrote under the losing type is listed needlessly if its row has changed scope.
