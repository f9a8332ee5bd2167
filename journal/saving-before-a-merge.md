# Saving what a merge erases

## The problem

A full depot can merge a drop without its shelf, or a cast that has lost a fork. 0.6.0 saved its own values afterwards, from the snapshot before the merge. A kill between the two lost them, so a second fix read the history, which may be off
(SLEEPER-2 and 3). Reading showed one more gap: the network starts before the listener was installed, so a run's first merges had no second step at all.

## The rule

`Store::publish` shows the publication to the tables first (`Preview`). What they commit is on disk before the merge, and if that fails the merge is called off. Whatever follows a merge goes by stored rows alone, and can be repeated.

| option, by reasoning | verdict |
| --- | --- |
| Notes in the merge's own write, as the rescue of closed rows has | A note keeps no large value's file. Every depot would write the table once more, also when the shelf comes too. A live set removes rows by another path. |
| Rows of the node's own, in the merge's write | A merge would need a local version and its own positions, in the most delicate code that we have. |
| A checkpoint of the database before each migration | It needs a second way to read rows, and keeps no files either. |
| **A commit before the merge** | Chosen. It is the code that ran afterwards, and its rows mean nothing until the merge lands. |

## Casts

The loser of a fork has already replaced its originals, so for it "before" means the cast's own commit. That puts them on a shelf in the depots' scope, if the fleet has another full depot. A depot that merges a cast without that shelf makes its own.
One that is on the winning side writes its value again, two steps above the rounded version. That changes nothing that a query shows, so it can come first, and it also covers a half of the cast that arrives later.

| when the originals go | verdict |
| --- | --- |
| Never | Every rounding would double its column on the depots, with no way to end that. |
| With the tombstones | Collection goes on without a depot that is away for 30 days, and such a depot is the likeliest to have forked. |
| When the cast is safe | A third depot can still have a rival, and so can the one that vouches. |
| **When each full depot has written that the cast stands there** | Chosen. That write cannot arrive without its author's rival cast. |

## Cost

Not measured. With several full depots, a cast writes and later deletes one more row for each value that it rounds. A depot of 0.6.0 never signs, so those wait for its upgrade, or for a lost depot's revocation.
A full depot evolves the schema twice for a merge that brings definitions, and decodes the incoming rows twice for a table in which a cast has ever lost.
