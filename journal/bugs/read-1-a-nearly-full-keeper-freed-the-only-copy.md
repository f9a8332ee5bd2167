# READ-1: a nearly full keeper freed the only copy of a photograph

**Found by** a model's second reading, and shown on real nodes. 0.5.0 fails the case too.

**How it showed.** A keeper wrote a photograph, and a peer deleted the row before the bytes had left. The peer's undo then brought back a row whose photograph no node had.

**Cause.** A nearly full keeper freed at once whatever its own history had no room for, although a peer's history had the delete.

**Fix.** It keeps an attachment that it wrote and that is not yet safe, unless the row shows that it alone has removed it.

**Test.** `nearly_full_keeper_keeps_its_only_copy_of_what_a_peer_deleted`, with a control.
