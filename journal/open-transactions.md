# Rows that merge under an open transaction

A merge waits for no lock, so it can change a row that a READ COMMITTED transaction has written. The fix of LEDGER-1
lays the transaction's cells over the row in each statement's snapshot. That part held. Three guesses around it caused
CORE-20, 26, 27, 60 to 62, 64 and 65, and each is now a rule.

| The guess | The rule |
| --- | --- |
| A written row's key is the logged one or the stored one, unless it is "partly written". Checks may miss the rest. | The log has an entry for every key that any snapshot shows. Stored entries of written rows are never read. |
| A statement needs a row that has left the node's scopes only if it meets that row. | The commit fails if any statement has run without a locked or updated row. |
| An expression that reads its column has seen the merged value. | An update replaces only what was there at the lock. A changed sum may only be added to. |

The first two need to know which written rows a merge has changed.

| Option | Verdict |
| --- | --- |
| Read all written rows after each merge | This was CORE-27 and 64: once it outlasts the gap between merges, each statement pays it. 30,000 updates had not ended after 20 s. |
| Freeze all columns that share an index with a written one | Reasoned. A peer's transaction would show in part again. |
| Fail when a scan meets a row with a mixed key | Reasoned. A scan of the mixed key meets neither entry, so it would miss the row silently. |
| Append the merged version to the log | Reasoned. The log would grow with the merges, and locks, savepoints and the commit would have to tell two kinds of entry apart. |
| **The store lists the last 131,072 rows that merges have altered** | Chosen. The 30,000 updates take 1.7 s. New rows are not listed, so a depot's intake seldom fills it. |

When the list has forgotten a merge, the transaction reads all of its written rows of that table once.

The forms that count as additions are listed in `execute/additions.rs`. The first list lacked `SET (n, m) = (SELECT n + 1, m + 1)`,
which a case of the promises uses. A missing form costs a retry, where a wrong guess used to cost a peer's addition.

`cases_transactions_model.py` mixes a transaction's steps with a peer's, from seeds, and compares each answer with a model.
