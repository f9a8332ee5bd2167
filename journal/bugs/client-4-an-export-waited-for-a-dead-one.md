# CLIENT-4: an export waited for a dead one

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** After a power cut in a round, the next export waited in silence.

**Cause.** PostgreSQL kept the old session, with its lock.

**Fix.** An export ends another's session that has waited for its client, with no progress, for 30 s. Keepalives would not have done: the manual advises a tunnel, whose near end answers them. Nor would `idle_in_transaction_session_timeout`, which spares a session in COPY.

**Tests.** `--case CLIENT-4`.

**Cost.** Of two live exports, one whose depot stalls for 30 s loses its round.
