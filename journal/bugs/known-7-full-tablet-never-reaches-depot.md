# KNOWN-7: `reached_depot()` stayed false on a full disk

**How it showed.** A full tablet had delivered all that its depot wanted, and the answer stayed false. Fault seeds 60703 and 130312.

**Cause.** The depot had deleted the photograph's row, so it gave no receipt, and the tablet had no room to learn of the delete.

**Fix.** Every offer names the dot of its write. A keeper that covers the dot and has no reference says so, and the author counts that as
having reached it. The author keeps the bytes until it has the delete itself.

**Test.** The case `full_tablet_never_reaches_depot`.

**Cost.** An offer is about 20 bytes longer, which changes the protocol.
