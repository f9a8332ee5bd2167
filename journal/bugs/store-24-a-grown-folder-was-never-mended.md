# STORE-24: a tablet that had limped for a while was never mended

**How it showed.** The disk had more than the documented room when the damage was found. The tablet worked on offline, and its folder grew. Back at its depot it never asked for a copy, which would have fitted.

**Cause.** The fix of STORE-5 asked for two and a half times the folder to be free. But compaction is off while a node limps, so the folder is then much larger than a copy.

**Fix.** One folder's worth is enough to try, as it was before. A copy that does not fit is given up, and is not tried again without more room (STORE-5).

**Test.** `long_limping_tablet_is_never_mended`.

**Cost.** A damaged node with too little room refuses logins for one vain attempt. That was about a second with 300,000 rows on a fast link.
