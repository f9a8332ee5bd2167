# What a change of type drops

## Parsing

A late value is listed unless it survives its conversion, and a cast from text was taken to keep all that it could parse. A model-run test found two that do not: a seventh digit of a second, and a repeated key in JSON.

| option | verdict |
| --- | --- |
| List a value unless it converts back to the same text | One rule, but it lists `007`, `yes`, every date in another style and nearly all JSON. The migration would also write and send each such row. Not run. |
| Compare with a finer type, as for dates and floats | There is none finer than `timestamptz` or `jsonb`. |
| **Ask whether the text has more than the type has room for** | Chosen: a fraction of over six places, or a member fewer. It holds wherever such a value is made, by a cast or by a function. |

A migration writes the values that fail the test, and any other that fails is late. So a stricter test would have listed rows that earlier migrations had seen. Each stored conversion keeps the test of its day (`Scrutiny`).
The first run listed a `json` value and still lost its key, because `row_data` is `jsonb`. Such a value is now shown as a string.

## Rounding

`ALTER total TYPE int` left `48213.7391` in the cell, so a node that joined later was sent it (ACCESS-3, CORE-40). That was on purpose: if the cast lost a fork to one to `text`, every row would have stayed rounded, unlisted.

| option | verdict |
| --- | --- |
| Say that `ALTER TYPE` erases nothing, as a study proposed | A weaker promise. |
| Erase only if there is no other full depot | It passes all cases, and leaves the leak in every fleet of some size. |
| Erase later, once every depot has the change | The original is sent meanwhile, and it needs a new agreement among depots. |
| **Erase at once, and let the winner of a fork put the originals back** | Chosen. It has them until the two meet (`merged_migrations/overruled_casts.rs`). |

The migration writes no more rows than before, since it marked the same cells as seen. The winner can crash between its merge and that repair, or never have had a value ([SLEEPER-3](bugs/sleeper-3-a-cast-that-lost-a-fork-stayed-rounded.md)).
So full depots now [keep the originals](saving-before-a-merge.md) until all have the cast. A `USING` that may have masked a value is not undone ([CORE-41](bugs/core-41-a-moved-row-reads-null-after-a-fork.md)).
