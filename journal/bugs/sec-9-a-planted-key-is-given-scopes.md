# SEC-9: a key planted under another tablet's name was given that tablet's scopes

**How it showed.** A thief listed a second key under an honest name, waited for `set_scopes`, and then backdated its claim to the invite.

**Cause.** `set_scopes` signed for every key of the name, and whoever has an invite's secret can pass it from key to key. By the same means a second
key got back the scopes that had been taken from the first.

**Fix.** Scopes go to keys in good standing, or to revoked ones if there is none. If one of several has taken its invite from another key, the call
asks for a key. A change of scopes also ties the invite to its holder for good.

**Tests.** `a_key_under_another_tablets_name_is_not_given_that_tablets_scopes`, and the two tests after it.

**Cost, and what is left.** The membership has a new statement, `holder`. A node that no depot has vouched for can still change its own name, and then
looks like an emptied namesake, as does whoever steals an unused invite.
`a_tablet_that_renames_itself_is_not_given_its_namesakes_scopes` is expected to fail.
