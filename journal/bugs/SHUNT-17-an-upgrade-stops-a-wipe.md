# SHUNT-17: a wipe that 0.7.0 began does not go on after an upgrade

**Found by** an independent model-run test of the fix that has a wipe remove only its own node's files.

**How it showed.** A tablet of 0.7.0 was killed just after it had heard the order to wipe, and was next started with this release. That erased nothing. It said that the folder "now has the files of another" node, and advised removing `WIPED`. security.md says that a wipe that is cut short goes on at the next start, and with 0.7.0 it does.

**Cause.** 0.7.0 leaves `node.key` beside a marker that is empty, or has the hash as 32 raw bytes. `has_other_node_than_wiped` takes any marker but the hash in hexadecimal for another node's.

**Fix.** It came with the fix of CREW-6, which changed the marker's form. Both forms are now read. If 0.7.0 was killed between making the marker and writing to it, the marker names no node, and the files are kept. The first case raced a kill against that write, and now puts the files back beside a whole marker.

**Why the rest stays.** An empty marker beside a key is also what [CREW-6](CREW-6-an-empty-marker-erased-another-node.md) leaves: a wipe by 0.7.0 on a full disk, and then another node's files. The two folders have the same contents but for whose key it is, and the marker names none. Only the files' times differ, which a copy or a wrong clock changes. A wrong guess would erase a sound node, and the present answer costs one manual delete.

**Tests.** `wipe_that_0_7_0_began_goes_on_after_an_upgrade`, and the control `wipe_that_this_release_began_goes_on_after_a_kill`.
