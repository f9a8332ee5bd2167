# SEC-1: four UDP packets from a stranger ended a depot's sync

**How it showed.** QUIC's thread panicked, the sync ports closed, and `/healthz` went on saying ok.

**Cause.** Two calls could share a route. The route went when the first was closed, and a third call made it anew and chose its serial, so QUIC was
handed an id that the second still had. Nothing watched the tasks that a node needs.

**Fix.** A route is kept until every connection that has its ids is gone, and drops first packets that are not of the call that began it. Apart from
that, if a listener, the dialler or one of the network's standing tasks dies, the node stops being ready and exits with an error. The threads for
conflicts, packing, damage and surveys start again after a panic.

**Tests.** The case `stranger_repeats_a_connection_id`, and `a_node_whose_task_has_panicked_is_not_ready_and_says_so`.

**Cost, and what is left.** Nothing measurable. A thread that panics at the same row each time is started again every second, and only the log shows
it.

No row is known that makes one panic.
