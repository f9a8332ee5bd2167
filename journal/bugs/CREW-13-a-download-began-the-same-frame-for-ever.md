# CREW-13: a download began the same frame after each outage

- **Found by:** an independent model-run test of crews with two depots.
- **How it showed:** A link was up for 10 s in every 17, and a frame took longer than that. If another region's depot answered meanwhile, the download never ended.
- **Cause:** The silent session gave its transfer up as soon as any depot had answered, whether or not that one had the rows. The round that followed was opened in silence, and so did not resume inside the frame.
- **Fix:** The silent session only marks its transfers as lost. The session that is offered some of the same rows interrupts them (`sharing::to_take_over`). With no such offer they go on after the outage.
- **Not chosen:** To ask whether the other depot holds the scope. It may hold the scope and lack the rows.
- **Tests:** `--case CREW-13`, `failover::a_lost_depot_is_given_up_only_for_one_that_offers_the_same_rows`, and the simulation's `failing_over`.
- **Cost:** None that we know of.
