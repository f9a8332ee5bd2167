# BRINK-7: a visitor uploaded a whole region beside an idle backbone

- **Found by:** an independent model-run test of the system's limits.
- **How it showed:** A depot was given the region of a visiting tablet while the head office was held up for a second. The tablet uploaded 5.4 to 10.8 MB, and the copy took 10 s in place of 1.
- **Cause:** The first offer won, and the head office's was trimmed by it. A source that gets on is challenged only after 10 or 40 s. The same held for a depot that was merely behind.
- **Fix:** At a depot, another depot's offer is not trimmed by a tablet that is over 50 ms away and has yet to send more than a chunk of it. The two race, and the loser gives way as in any race.
- **A first try** raced every tablet. But one on the depot's own network is as good a source as the backbone, and two tests of the wait for such a tablet failed.
- **Tests:** `--case BRINK-7`, and `failover::a_depot_takes_from_another_depot_what_a_tablet_has_begun_to_upload`.
- **Cost:** The rows that the tablet has sent by then cross the backbone too.
- **Left:** The tablet uploads for as long as no depot offers the rows, since it may have the only copy.
