# The main job at full size

**Question.** Do 75 tablets with a week each come back in 52 s, and if not, what do they wait for? At 44c84449 they took 278 and 293 s, and the depot's CPU for each row
was three times what any smaller run showed. Relays are now kept for late mates, which was aimed at that cliff, but the cliff has only ever appeared at full size.

One 32-core machine cannot answer it. The tablets alone need about 4,000 s of CPU, or 125 s of all its cores, so they would starve the depot and each other.
Eleven machines of 8 cores are the fewest that give the depot its own 8, and each tablet about one. They are also what the earlier runs had.
