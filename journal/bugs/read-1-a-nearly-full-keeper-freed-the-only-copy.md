# READ-1: a nearly full keeper freed the only copy of a photograph

**Found by** a model's second reading, and shown on real nodes. 0.5.0 fails the case too.

**How it showed.** A keeper wrote a photograph, and a peer deleted the row before the bytes had left. The peer's undo then brought back a row whose photograph no node had.

**Cause, by reading.** A nearly full keeper freed at once whatever its own history had no room for, although a peer's history had the delete.

**Fix.** Only a node with no peers makes room that way, since no other history can then want the file. A depot with peers never leaves its own delete out of its history.
An earlier try, 58ebe68e, kept the file if it was in unsafe custody and a peer had removed it. The case still failed, so that was taken back.

**Test.** `nearly_full_keeper_keeps_its_only_copy_of_what_a_peer_deleted`, with a control.
