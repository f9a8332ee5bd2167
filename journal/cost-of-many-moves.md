# What many moves cost

**Problem.** `siding-lab faults --seed 7700` kept 8 cores at a load of 86, and commits reached depots 10 to 50 s late. The run lasted 8 minutes, because one tablet hung.
Its profile was flat. Decoding heads in SQL sessions took about 7%, and judging [doubts](borders.md) at least as much.

**What grows.** Our first guess was a list with an entry for each move. There is none: crossings, arrivals and clearances grow with the *writers*, and each restart adds some.
But they were multiplied by each other, and by two things that do grow with time: the lost updates, and the batches that a tablet holds back.

| where | the work was | it is now |
| --- | --- | --- |
| `written_by` of a listed row, and a lane's position in a clearance | each time, a read and a decoding of whole heads | one read of a lane for each snapshot (`read/outlines.rs`) |
| `siding.lost_updates WHERE table_name = 'photos'`, which each read of the fault run asks | all entries of all tables, 56,000 on a depot by the end | those of the table |
| the pairs that no clearance covers | names × arrivals × clearances binary searches | (names + arrivals) × clearances of them (`Coverage`) |
| finding the batches to blame | doubts × held heads × crossings, with a hash for each doubt and head | one pass over the heads (`borders/blame.rs`) |
| excusing what is stored | doubts × names | doubts + names |
| the borders as held batches would leave them | several look-ups for each crossing of each held head, and all again for each peer's try | the same for a lane's newest head, a comparison of two lists for the others (`borders/outgrown.rs`), and one start for all tries |

None changes a decision or a format. `borders/tests.rs` compares the last four with the plain rules on random heads.

The first two were timed by themselves, on copies of a depot's folder with 9,955 lost updates from a run of 12 nodes and 90 s. These are the node's CPU milliseconds for one statement,
in three alternating runs of ten on a busy machine.

| statement | before | after |
| --- | --- | --- |
| `count(written_by)` of all lost updates | 52, 52, 38 | 12, 10, 14 |
| those of one small table | 89, 68, 76 | 1, 1, 2 |

**The same seed afterwards** was run once, on an overloaded machine that gave it about two cores. The functions of postcard, borders and doubts had 2.3% of the samples, where they had had 14.5%.
The run was shorter, so the two compare only roughly, and the last four changes were not measured singly. It **failed** two limits of 60 s: the nodes took 79 s to agree,
and the strict node's last commits were refused, after about 3 s each, because no depot had stored them. Whether the lack of cores is the only cause is not shown.

**Only reasoned about.**

- *Judging only the newest head of each lane* needs no comparison. But a later head may name less than an earlier one, so a decision could differ.
- *Keeping a judgement until the borders change* would seldom help, since nearly every commit that writes a moved row changes them.

**What is left.** A judgement is still linear in the batches that are held, and a commit in its own heads' crossings and its borders' names.
A tablet that moves rows in every round trip still holds its depot's batches back.
The first function of ours in that profile, with 1.7%, is `Transfer::received`. `Judge::awaited` and `reach` ask it for each lane and transfer.
