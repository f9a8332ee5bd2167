# PHOTO-131: an author freed a photograph whose overwrite was then lost

**How it showed.** A depot moved a row out of its author's scope and replaced the photograph. The tablet, with room to spare, freed its copy. The depot was then restored to a time before all that. After
`siding.release` the row was back with its first photograph, which no node had. Before the fix of [PROM-80](prom-80-unreferenced-value-is-kept.md) the tablet delivered it again.

**Cause.** That fix took one keeper's word. The tablet does not get the overwrite, so it was on that keeper's disk alone.

**Fix.** Unless it needs the room, an author waits for the word of a keeper other than the one that gave the first receipt (`needs_second_witness` in `sync/src/blobs/message.rs`). If either is then lost, the other has the
overwrite or the photograph.

**Test.** The case `author_frees_a_photograph_whose_overwrite_is_then_lost`. `tablet_keeps_what_was_replaced_in_another_scope` was given a second depot.
The simulation's check that overwritten values are freed had asked for this very loss in a fleet with one keeper. It now excuses such a file there, on a node that answers for it and whose row has left it.

**Cost.** An offer has one more flag. In a fleet with one depot an author keeps such a file until it needs the room, and the depot holds its offer while they are connected.

**Second reading.** The simulation's new excuse (ebb20cd8) is only for a file that is kept, in a fleet with one keeper, on its author or a former keeper whose own row still refers to it and has left its scopes. It is looser than the check was,
which excused such a file only while the depot referred to it too. But to free it there is this loss. With two keepers the check is unchanged.
