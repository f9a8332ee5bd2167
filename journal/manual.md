# A manual for strangers

**The problem.** At `c5757dc3` the README, the changelog, the map of the code and `docs/` had 83,000 words. Each fix had
added its exception to the page of its feature, so the rule that a user needs stood among dozens that almost nobody
meets. Earlier attempts to stay short had compressed the sentences, and words such as mate, keeper and held back were
used before any page defined them.

| option | what we made of it |
| --- | --- |
| Keep every fact in place, in plainer words | Not tried. Plain sentences are longer, so the pages would have grown. |
| Delete the rare limits | Rejected. Many are the only record that a behaviour is known and intended, and the promise checks rely on them. |
| Sort the facts by reader | Chosen. A user's page has an example, what happens, and the limits that could change the user's design. The rest went to `corner-cases.md`, `threat-model.md` and `testing.md`, and past runs came here. |

The users' pages now have about 30,000 words. We dropped the column of `guarantees.md` that named the test files of each
promise, because `promises.md` says which check covers it. `protocol.md` got only a new introduction, and is still
dense.

**What was untrue.**

- Two places said that `DROP` or `ALTER TYPE` of a scoped table fails on a node with scopes, as if other DDL worked
  there.
- The page on backups offered only a restore for getting deleted rows back, although `siding.undo` does that.
- The changelog gave relays a 64th of the free disk. The code gives them a 16th.
- An application was told to call `siding.set_sync_mode`, with no word there that it needs a superuser.
- The help of `--attachments-mb` said that only a node which holds everything keeps all attachments.
- The page on scoping said both that a deleted row's entries go to the full depots and that they stay on every node. The
  first is the later rule.
- The SQL reference lacked `set_duplicates`, `discard` and the mode `local`, and had two of its rows twice, from merges
  that went line by line.

The examples of fourteen pages now run as tests, where seven did.

## The contradictions in 0.4.0's manual

An independent model-run reading listed 34 places where two pages disagreed. Each was looked up again by searching today's manual. The rewriting had removed or reconciled about half. These were still there, and the page that left the exception out now has it:
who lists and who dismisses a conflict, what revoking costs, a paused strict node, "sent once", erasing a value, relays and restarts, waiting for the head office, `--version`, held batches in an upgrade,
tablets' backups, restored logins, what a thief can read, a depot's free space, the library's options, and tablets' ports. The mode `down` is a bug, and is in the README until it is fixed.
