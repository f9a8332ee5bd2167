# SEC-9: a key planted under another tablet's name was given that tablet's scopes

**How it showed.** A thief listed a second key under an honest name, waited for `set_scopes`, and then backdated its claim to the invite.

**Cause.** `set_scopes` signed for every key of the name, and whoever has an invite's secret can pass it from key to key. By the same means a second
key got back the scopes that had been taken from the first.

**Fix.** Scopes go to keys in good standing, or to revoked ones if there is none. If one of several has taken its invite from another key, the call
asks for a key. A change of scopes also ties the invite to its holder for good.

A tablet that no depot had vouched for could also rewrite the record of its own name. An honest record is signed by whoever admitted the node, so the call
asks for a key as well if a record is signed by the node itself, or by another key of its invite.

**Tests.** `a_key_under_another_tablets_name_is_not_given_that_tablets_scopes`, the two tests after it, and
`a_tablet_that_renames_itself_is_not_given_its_namesakes_scopes`.

**Cost, and what is left.** The membership has a new statement, `holder`. Whoever steals an unused invite can join under any name, and so can a stolen tablet
that meets a member which has never heard of it. The record is then just that of a tablet which was emptied and enrolled again, for which the name must stand
for both keys. An invite names nobody, so no node can tell the two apart. `siding.nodes` lists both keys, and the call takes a key.

No fix was built, since an invite would have to name its node. In one history a tablet is emptied, and joins with a new invite under its name, while its old key stays silent for good. In the other the tablet is away for a week, and a thief
joins with that invite under that name. The depot has the same records in both until the tablet returns. In the first, `set_scopes` by name must reach the new key, and in the second it must not. To ask for a key
whenever a name has two would refuse that call for every tablet that has ever been emptied.
The case `holder_of_a_stolen_invite_takes_an_absent_tablets_name` shows it.

**How it ended.** That cost was accepted: `set_scopes` fails with `42P09` if two keys in good standing have the name. The old key of an emptied tablet should be revoked anyway, since collection
waits for it, and the name then works again. The case passes unchanged.
