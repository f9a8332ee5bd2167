# SYNC-2: a strict node stopped dialling a peer, and acknowledged commits that it lacked

**How it showed.** One depot's address led to the other for a while. It was never dialled again, and COMMIT succeeded with one copy of two.

**Cause.** An address counted as connected if the node that last answered there was connected by any route. Without a quorum, one
vote satisfied both addresses.

**Fix.** A strict commit always counts distinct nodes. An address is dialled beside a connection that was not made through it until
it has answered, and again and again while two addresses seem to lead to one node. An answer from another node is no longer thrown away.

**Tests.** The case `strict_peer_is_never_dialled_again`, `strict_node_counts_one_peer_once` and `depots_swap_their_addresses`.

**Cost.** A strict node that names one peer by two addresses now needs `--strict-quorum`. Two addresses of one node cost a handshake each
at growing pauses, of up to 20 s on a strict node and half an hour on any other.
`wait_for_sync` has such addresses tried first, which takes a handshake, or 3 s the first time that one is silent.
