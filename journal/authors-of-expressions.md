# What an expression meant to its author

**The problem.** A depot fills in late rows' volatile defaults, and every node judges merged rows by checks that call users' functions. Both ran in a session
with the database's path, then every schema, and the table owner's rights. A function's names then found other objects than they had for anybody (CLASH-5, 11, 14, GRANT-9, 10).

**The rule.** The definition records its author's role and search path, by OID, in a cell that earlier releases ignore. What is not recorded is not guessed:
to ask for it is an error, and the row is listed.

| What | Where it comes from |
| --- | --- |
| Names | The author's path. Then the database's, and then the table's schema, which serve earlier definitions and restored ones. Then the rest, as before. |
| A custom setting | It is an error in a default. A check that reads any setting counts as met, as before. |
| A default's rights | The author's, unless it runs users' code. |
| Rows under a policy | A check reads all rows of its owner's tables. Any other policy is an error, but under a definer or for a default whose author runs it. |

**Not chosen.**

- To record custom settings: applications keep tokens and keys there, and definitions go to every tablet.
- To run every default as its author: the superuser's migration would lend its rights to whoever can later change what the function reads or fires.
- To judge a check as the row's writers: a row does not say which role wrote it, and a merged row has several.
- To list every row whose check meets a forced policy: that lists the sound rows too. An owner can lift a policy on their own table, so to pass over it gives nothing away.

**What is left.** `current_user` in a default's function is the table's owner. A check whose function relies on a forced policy to pick its one row sees them all.
