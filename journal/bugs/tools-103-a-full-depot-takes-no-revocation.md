# TOOLS-103: a depot with a full disk takes no revocation

**Found by** an independent model-run test of the operator's tools.

**How it shows.** It goes on sending rows to a tablet that another depot has revoked, and its own `siding.revoke` gives `53100`.

**Cause.** Rights changed only by a commit or a merge. A node with no room makes neither, and still delivers. A scope that was taken away was served in the same way.

**Fix.** A loss of rights counts as soon as its signature has been seen, whether or not it is stored (`net/src/fleet/restrictions.rs`). A peer tells a node that takes no batches of its revocations and
changes of scopes, in notices. The node keeps them, and its own operator's revocations, in a file of 64 kB whose room it took beforehand. A depot with room writes down at once one that was never stored, and any other if no batch brings it.

- To stop delivering on a full disk would have left the node's commits on that disk alone.
- Signed expulsions exist already, but only a depot can make one, so a mate could not have brought the news.
- To have every depot write a revocation down at once would change who inherits a revoked depot's slots, which goes by the signer.

**Tests.** `--case TOOLS-103`.

**Cost.** A notice and a file. Each connection to a full node carries about 150 bytes for each revocation, and for each node of their common scopes whose scopes were ever changed.

**Limits.** The file holds about 200. More of them, and a list of scopes that is longer than the file, last only until a restart, and a list of over 256 kB is not told.
A file system that copies on write may refuse the file too. `siding.revoke` fails on a full disk in any case, since [confirming it was a mistake](tools-230-a-revocation-was-confirmed-on-a-full-disk.md).
