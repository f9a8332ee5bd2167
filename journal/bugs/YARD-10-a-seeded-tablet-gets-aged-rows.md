# YARD-10: a tablet from an old seed downloads and shows rows that aged before it joined

**Found by** an independent model-run test of the operator's tools.

**How it showed.** A seed is made, and a row is then written and ages. The office edits it. A new tablet from the seed, which lacks that row, downloads and shows it. One that joins with no seed does not. They still differed after 65 s, and the period waits for the next backup. With nothing unsafe, only the first answers differ. It is close to AGE-7.

**Cause.** A seed holds all periods that were then to come (`members/src/calendar.rs:289`). Those that have since been cut off linger as a returning tablet's do, until they are safe (`net/src/fleet/leaving.rs:115`), although the node has written nothing.

**Fix.** Until a cut-off has met its work, a tablet may read no aged period up to the week in which it joined. It then hides those as an overdue tablet does. A tablet of 0.7.0 is sent them as before, since it
would wait for them. Our first version asked for the newcomer's level, which is recorded only after its first round.

**Tests.** `--case YARD-10`: `seeded_tablet_downloads_and_shows_rows_that_aged_before_it_joined`. Controls: `tablet_without_a_seed_gets_no_aged_rows`.
