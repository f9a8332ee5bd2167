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

## 0.7.0: a newcomer's trial

A model that had read none of the code set up a fleet from the README and the manual alone, with real nodes on one machine. It started them with `siding serve` and
the manual's options, so the Debian package and systemd were not tried.

1. It made a head office, a regional depot and two tablets, with scope rules, a retention rule, a role and an audit trail.
2. It backed the head office up, wrote on a tablet, and restored it. The later row came back. A second restore, with no peers, showed the backup's rows.
3. It made the same fleet with 0.6.0, and upgraded a tablet, the head office, the regional depot and the other tablet in turn. After each, every node wrote a row,
   and all four had one fingerprint.
4. It enabled roles and ageing there, and put the clocks nine days on. The tablet then showed 45 of the head office's 125 rows.

It met no fault of the product. These stopped or misled it:

| What the manual said | What happened | Now |
| --- | --- | --- |
| Use `bigserial`, and grant privileges on the table. | The insert failed, for want of `USAGE` on the sequence, as in PostgreSQL. | The example grants it. |
| For an audit trail of a scoped table, "give `audit` the same scope column". | The trigger had to change too, and nothing kept the trail from filling the tablets. | The example has a scope and a retention rule. |
| Deploying gave the application `pg_write_all_data`. | By reading, that lets it rewrite the audit trail. | Both pages say so. |
| After an upgrade, existing logins "stay their nodes' own". | A tablet's old `app` hid the fleet's new `app`, and kept its old rights. Only the log and `siding.roles` said so. | Dropping the old login is a numbered step. |
| `pg_dumpall --roles-only` carries the roles, and on another page, `pg_dumpall` does not work. | It failed for want of `template1`. | It needs `-l siding`. |
| Deploying did not mention ageing. | The rule came after the tablets had joined. | It is a part of setting up the first depot. |

The catalog of a running node was then compared with the manual, both ways, and so was each command's `--help`. The SQL reference lacked `siding.periods` and `siding.roles` among
its views, and called `retire` and `set_depot_retention` parts of the transaction, which they are not. `siding export --interval-ms` was nowhere.

**`commit` and `publish`.** The same model then explained each from one screen. `Store::commit` gives a version, asks strict mode, and writes. It was stopped by "gate" and "tallies".
`Store::publish` is one call of `merge` among six other calls, of which none said why it was there. `Transaction::commit` was a chain of eight `and_then`. Those now have
comments, and the chain is a function of plain steps. `Transaction::write_out` is still two screens.

## 0.7.0: cutting again

**The problem.** `docs/` had 55,900 words at `8ce9202f`, and 69,300 at `91728d2f`. New pages were 5,900 of the growth. The rest was a sentence for each fix, often compressed until only its author could read it.

| option | what we made of it |
| --- | --- |
| Compress the sentences further | Rejected. That had made the riddles. |
| Move `protocol.md` out of `docs/` | Rejected. It would meet the count and help no reader. |
| Keep the rules in `protocol.md`, and name the file that has each mechanism | Chosen. The source's opening comments said the same with more reasons, and the timings are constants there. About twenty files were compared with the page, and not every sentence. It went from 8,700 words to 2,600. |
| Drop from `corner-cases.md` what limits no promise, such as sample sizes and retry times | Chosen, for 2,500 words. A second pass put eight facts back. |
| Keep steps for old releases on their features' pages | They moved to the changelog, under their release. Its lists of old fixes went, since [bugs/](bugs) has them. |

`91728d2f` has the long pages. A test now checks every link and anchor. The first shortening of `lab.md` dropped about ten targets that still stand, and they were put back.

A second model then read the guarantees, corner cases, protocol, upgrading and security pages before and after. It put back about fifteen facts. Three were in the guarantees: a write beats what its node had received,
a moved row's files stay on its old depots, and a rounding that cannot come back is not listed. It did not compare the other pages, or the protocol's dropped details with the source's comments.
