# SEC-42: a stolen tablet could hide or fake the entries of lost attachments, in any scope

**How it showed.** The thief deleted an entry for another region's photograph, and no node listed the loss again.

**Cause.** The list was an unsigned table of the global scope, although only depots have reason to write it.

**Fix.** It is one of the signed tables now, and takes the right to change the membership. An entry still counts when its depot's rights have lapsed, or a tablet
that had heard of it would be refused.

**Tests.** `it_cannot_hide_a_lost_attachment_of_another_scope` and `it_can_neither_list_a_lost_attachment_nor_say_that_one_was_found`.

**Cost.** The disk format and the protocol change: the list is table 12, not 24, and each cell has a signature.

**It could also read them.** Every node has the list, and an entry held the row id, hash and length of its attachment. Now it has only its name, which is a hash of those. A node
finds the attachment in an index of the names of those that its own rows refer to. That costs one more key on disk for each large value.
`it_cannot_read_a_lost_attachments_entry_of_another_scope` shows it. Entries that an earlier version wrote keep what they had.
