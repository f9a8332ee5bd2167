# Who may change the schema

## The problem

An invite could give `may_change_schema` to a node with scopes. Its functions, triggers and defaults then ran on depots, among rows that it must not read.
A sandbox judged every row that such code scanned or wrote. It had 757 lines of its own, hooks in the executor's scans, writes, counts and upserts, and 42 cases.
From SEC-8 and SEC-18 on, each review found a further way out, and four bugs were still open: SEC-40, 50, 61 and 220.

## Options

| option | verdict |
| --- | --- |
| Go on mending the sandbox | It cannot be finished. The schema itself says where rows go, so renaming a scoped table and creating an unscoped one leaks with no code at all (SEC-40). And an honest audit trigger is the same text as a thief's (SEC-50). |
| Delete the sandbox, and call the right "full trust" | Any writer's login on such a tablet could then read the fleet. |
| **Only a node that may read every scope changes the schema** | Chosen. No author can then learn anything by its code. It deletes about 1,100 lines of source. |

Users lose migrations on a regional depot. None of the three was timed: the choice does not rest on speed.

## What earlier releases left behind

A verdict on a signature must never change from yes to no, or two nodes would stop syncing for good. A tablet may also be upgraded with a change of the schema among its unsent work.
So `Rights::schema` stays in certificates, and such definitions are still taken. Honest software makes no more, and `siding.distrust` shuts out those of altered software.

Simply deleting the sandbox would have given their code a depot's reach at the upgrade.

| option | verdict |
| --- | --- |
| Keep the sandbox for old code | Keeps all that was to be deleted. |
| Drop such code at the upgrade | It also runs on its author's mates, where it does no harm, and it may be the only copy. |
| Skip such triggers on a depot | A check or an audit would silently not happen. |
| **Fail with `42501` wherever more scopes are held** | Chosen. It is one test at each call, and the hint says how to adopt the code. |

The cost is that a harmless trigger, which the sandbox let run, now stops its table's writes on a depot until it is made anew. That can be done before the upgrade.
`EARLIER_AUTHORS` is still read, since an old `ALTER FUNCTION` on a depot signed a tablet's body anew. It is no longer added to: that statement is refused.

Views, defaults and checks carry no author. They had a depot's reach before (SEC-220), and those that exist keep it. They gain nothing: `set_config`, `setval` and `setseed` stay refused in them.

## Tests

The 42 cases each began with DDL on such a tablet. Three replace them in `cases_security_schema_rights.py`, and assert that this first step is refused, in 16 forms and by both kinds of login.
`it_cannot_change_the_schema_or_the_membership` already forged a definition.
