# OTHER-400: a restored depot showed copies as complete that it then doubted

A restored depot takes back what it has stated of its copies, and checks them against a complete holder. It took logins before that review, and for under 0.1 s `siding.placement` showed them as `complete`.

`depots_that_return_with_old_or_empty_disks_copy_their_scopes_again` once believed that, and emptied the only other holder while the head office was down. Both then stayed `copying`.
Emptying it during the doubt gave the same in three runs of three. Both depots had every row, and were complete again once the head office was back.

The depot now shows its own copies as `copying` from the moment that it knows that it was restored.

That left other depots showing its old statement for as long as it was catching up. A depot that is connected to it now learns of the restore from the greeting, and shows as complete only
the copies that the restored depot has named since, in a notice. `other_depots_doubt_the_copies_of_a_depot_that_is_catching_up` shows that.

A depot with no connection to it still went by the statement. Depots now pass the doubt on in a notice, over up to six links. The restored depot could not simply write a new statement, since it does not yet know what else
its last one said. A depot also doubts its copies if it knows of its restore by itself, where a second start had hidden that from it and its peers. So one that is moved to another disk shows as `copying` until it has met a complete one.
`depot_that_is_not_connected_to_a_restored_one_shows_its_old_statement` shows the first.

Test: `restored_depot_shows_no_copy_as_complete_that_it_is_about_to_doubt`.
