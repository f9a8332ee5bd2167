# The author's word

`delivered_through` worked out from outside what a node might owe: its regions by the roster, and its attachments by the office's wants. It forgot a lapsed scope (GRANT-6), a depot's lost scope (GRANT-7),
a dropped period (GRANT-8) and a deleted row's photograph (GRANT-17). In all four the node's own `reached_depot()` goes by commits and files, whatever has become of their scopes and rows.

**The rule.** The peer that marks a node first asks it, and the node answers once it owes no row from before the question. It names the files that it still owes, and the mark waits until those are named no more, or are on the asker if that is a keeper. `net/src/fleet/owed.rs` is that account, and `reached_depot()` reads the same.
The marks still say which depot has the rows. A mate asks only that they have reached some peer, since it may carry them to a depot after their author has left.

The first form was all or nothing: the author said nothing until it owed nothing. A tablet that left just after its last file, or whose mate carried that, was then never marked (PAWL-3). The mate's half is still open, since counting its copy gave a false answer (SPUR-5).

These were weighed on paper:

- **Four guards at the office.** They would cover authors of 0.7.0. But a second depot may never see the reference to an overwritten photograph, and no roster says which periods a tablet has hidden. The two that are cheap are kept: a depot waits for its hand-over as a
  tablet does, and a distrusted author that has lost a scope is not marked.
- **Holding back the answer to a probe.** It needs no new message. But probes share a queue with `wait_for_sync`, and a depot's probe also carries its tablets' marks.

**Cost.** Two notices of level 2 and one round trip for each probe. An author that owes something looks again at growing intervals of up to 10 s while it is asked. A tablet in the mode `rows` that has deleted an unsent photograph is no longer marked until it has sent it.

**What is left.** The word says that some depot has the work. So a keeper that is not the office may have the only delivered copy of a deleted row's photograph, or of a commit in a scope that its author has handed over (PAWL-8). Wiping the author loses nothing then.
