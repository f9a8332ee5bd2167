# The author's word

`delivered_through` worked out from outside what a node might owe: its regions by the roster, and its attachments by the office's wants. It forgot a lapsed scope (GRANT-6), a depot's lost scope (GRANT-7),
a dropped period (GRANT-8) and a deleted row's photograph (GRANT-17). In all four the node's own `reached_depot()` goes by commits and files, whatever has become of their scopes and rows.

**The rule.** The peer that marks a node first asks it, and the node answers once it owes no row from before the question. It names the files that it still owes, and the mark waits until those are named no more, or are on the asker if that is a keeper. `net/src/fleet/owed.rs` is that account, and `reached_depot()` reads the same.
The marks still say which depot has the rows. A mate asks only that they have reached some peer, since it may carry them to a depot after their author has left.

The first form was all or nothing: the author said nothing until it owed nothing. A tablet that left just after its last file, or whose mate carried that, was then never marked (PAWL-3). Counting the mate's copy gave a false answer (SPUR-5).

These were weighed on paper:

- **Four guards at the office.** They would cover authors of 0.7.0. But a second depot may never see the reference to an overwritten photograph, and no roster says which periods a tablet has hidden. The two that are cheap are kept: a depot waits for its hand-over as a
  tablet does, and a distrusted author that has lost a scope is not marked.
- **Holding back the answer to a probe.** It needs no new message. But probes share a queue with `wait_for_sync`, and a depot's probe also carries its tablets' marks.

**Cost.** Two notices of level 2 and one round trip for each probe. An author that owes something looks again at growing intervals of up to 10 s while it is asked. A tablet in the mode `rows` that has deleted an unsent photograph is no longer marked until it has sent it.

**What is left.** The word says that some depot has the work. So a keeper that is not the office may have the only delivered copy of a deleted row's photograph. Wiping the author loses nothing then.

## Provisos

Two bugs were left, which erred in opposite ways. A mate could not mark an author that owed a file (PAWL-3), and any node could mark one whose old scope was on a cut-off depot (PAWL-8). Both are work that does not travel with the mark.
So a mark now has a *proviso*: the files, and the last position of each lane that was handed over. Nodes pass it on, and only a full depot judges it (`net/src/fleet/office/provisos.rs`).

A word is about all of its author's earlier work, so the proviso of the latest mark holds for every earlier one. A node keeps one for each author, and sends it when it changes. A mark with files is not told to 0.7.0.

**A wrong guess.** We took the lanes that were handed over to be all that a mark could leave out, and the new case then failed in one run of two. A word from just before the hand-over named none, and the marks of the author's
other regions were joined to a whole one as soon as a depot had noted that hand-over. So a proviso also says under which terms the author has given everything up, and those marks wait for that.

These were weighed on paper for PAWL-8:

- **The author asks for a full depot's voucher first.** It needs no new message. But the voucher may be another full depot's, which is cut off too, and to ask all would stop the time while any is down.
- **The office waits until it has heard from every depot of the old scope.** A dead depot is a usual reason to reassign a tablet, and the tablet may have written nothing there.

**Cost.** One more notice of level 2. An author that owes no file and has never lost a scope sends none.
