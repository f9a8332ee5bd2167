# A hotspot that made resync slower

**Problem.** A crew that shares a hotspot needs a fifth of the link time, and `week-end --hotspots --crew 4` still took 73 s against 53 without one. A study of 0.5.0 found two causes.
The depot challenged healthy uploads, so mates uploaded those rows again, in batches that could not be relayed. And a tablet read and encoded its week again for each mate.

## Challenges

| option | result |
| --- | --- |
| [Blame no peer for this node's own queue](pools.md#a-crew-that-is-short-of-cpu-uploaded-more-than-once), from the work that followed 0.4.0 | In the study it did not help by itself: 40 and 47 MB up, against 41 and 51, where one copy is 32. It is back, since the next needs it at a busy depot. |
| With that, any tablet challenges another only after silence or 40 s | 32 and 33 MB in the study. But a tablet that hangs, and still answers probes, would hold any other up for 40 s instead of 4. `silence.rs` forbids that. |
| **The same only for a tablet whose links are pooled, and between mates** | Chosen. Its upload already takes all of its crew's links, so no mate can win a race. It pauses because it is busy with their rows. |

## Encoding once

The chunk cache had only long stretches of one lane. But a step has a piece of each of the tablet's writers, and the first six are short. Now any chunk of a step is cached by its list of spans,
and tablets agree on the sizes of their steps to each other as pooled sessions already did. `a_tablet_encodes_its_week_once_for_mates_that_take_it_at_different_speeds` counts the rows.
The depot's steps are larger, so a week is encoded twice in all. To give the depot the mates' steps would cost 15% more bytes on the poor link ([steps.md](steps.md)).

## Results

`week-end --regions 1 --scale 0.4 --table-scale 0.01 --link-scale 0.4 --hotspots --crew 4 --seed 8`, one run each, with all nine nodes on four cores, which set the times. Every answer was right.

| | challenges | MB up | the depot's CPU, s | most on a tablet, s | slowest tablet, s |
| --- | --- | --- | --- | --- | --- |
| Before | 8 | 16.4 | 23.4 | 23.4 | 52.7 |
| Both changes | 0 | 13.7 | 20.0 | 21.5 | 46.0 |

The bytes and the depot's CPU are the first change's, since the second touches neither. The tablets' CPU has both.

## A mate's first step spoilt a whole week

The second run's depot still sent one week from its store to all four tablets of the other crew, after its last merge. A hotspot comes up a second before the depot answers, so one tablet had merged a mate's first step by then, and offered it too.
The mate's own backlog was trimmed by that promise, and so none of it was ready until the other's week had come, 17 s later. And the step with both tablets' rows was refused as a relay.

- A tablet's offer is no longer trimmed by a mate's promise of under an eighth of a span. Those rows cross twice.
- A relay may have several tablets' rows, unless it moves rows between scopes. It may also be partly applied, unless it has large values. It is [shortened](failover.md) to what each peer lacks.
