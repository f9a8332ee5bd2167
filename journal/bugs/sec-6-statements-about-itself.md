# SEC-6: 9 MB of statements about itself stopped a depot's merges

**How it showed.** After a thief had written 90,000 namesakes in its own row, an honest tablet's one row was not merged in 30 s.

**Cause.** The review copied the whole row for each cell, and a node could state anything in any number of its own columns.

**Fix.** The review joins once for each row. A node may state only a namesake that is in the fleet, and that it has relinquished terms that it was on.
An invite that many keys have claimed is read once for each roster, and not once for each key.

A thief could still list any number of shut-out keys, or of admissions. A batch is now refused if its sender, with all the keys of its invite, has signed more
than 16 MB of the membership, or more than 16 keys for one invite (`members/src/allowance.rs`). The count is of what the node has, whoever brought it. Every
statement must be signed by a member, even one that proves itself, so that somebody answers for it. A tablet may add no rows to the membership's other tables.

**Tests.** `many_statements_about_itself_do_not_stop_a_depots_merges` and `a_tablet_cannot_list_shut_out_keys_without_end`.

**Cost, and what is left.** A batch with a new statement of its sender's has the membership read once, unless the sender may invite. Each node that has not
heard of the thief's statements can take one allowance, and passes it on: to refuse that node would be to refuse its own work. Whoever has two tablets can pass
one's statements on with the other.

No fix has been tried for either, and neither has a test of its own. The first cannot be closed, for the reason that [SEC-5](sec-5-stored-and-never-sent.md) gives for heads. In the second, the depot gets the same batch from a
stolen second tablet as from an honest mate that has not heard. Neither lets a tablet read or change a row.

**Since a salvaged tablet may release its own writers,** it may add rows to the list of releases. They count against the same allowance (`a_tablet_cannot_release_its_own_writers_without_end`).
For a while empty rows were taken there too. Their signer is refused again, and `a_tablet_cannot_add_rows_to_the_list_of_releases` is unchanged.
