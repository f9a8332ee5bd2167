# What the bug pages had left

A fix often left a rarer form behind, under "What is left" on its page, where no test and no user saw it. A model read those passages on all pages of [bugs/](bugs),
and looked for losses and wrong answers that the rules of 0.4.0 leave open. Those with an expected failure already are not repeated here.

| page | what was left | outcome |
| --- | --- | --- |
| UPGRADE-20 | An upgrade dropped a held batch, which may be the only copy of a lost tablet's work. | Fixed. |
| DEFAULT-5 | A migration by an old trigger erased a late write unlisted. | Fixed for a trigger that is replaced or enabled, or whose own function is replaced. |
| UPGRADE-21 | Queries left out a column whose definition cannot be decoded. | Fixed: `XX001`. |
| PHOTO-27 | An import changed what a function's backslashes mean. | The report names each such function. |
| SCHEMA-7 | A cascade takes a child that was written in sight of twins, if it has its scope from them. | Fixed. |
| DEFAULT-1 | An `INSERT` from `siding.history` gives every region's rows to every tablet. | Reproduced, and fixed as SEC-300. |
| SYNC-63, PROM-18 | A child stays with its old parent after a second rule. Work of 0.3.0 can show a row empty. | Reproduced, with tests. PROM-18 has since been fixed. |
| STRESS-3 | Three kinds of work grow under the commit lock. | One reproduced. Open, with a test of that one. |
| SCHEMA-12, STORE-20, 21, 64, 70 | Each needs a repair, or two or three faults of a disk at once. | Reproduced and [fixed](listed-losses.md), but for one form of STORE-70. |
| SYNC-18, 52, PROM-78 | Needless waits for `siding.release`, and a checker that expects none. | Not reproduced. Known issues with no test. |
| SCHEMA-19 | A delete or a drop takes a row's listed values. | They are in the history. A new case shows it. |
| SCHEMA-1, 28, 50, 76 | Copies that the node cannot know of. | Limits in the guarantees. The values are in the history. |
| PROM-9, SCHEMA-60, 160, 202, 262 | Wrong excuses for a late write. | Closed: there are no excuses. |
| SEC-8, 18, 50, 52, 56, 61, 63, 113, 170, 220 | Ways round the sandbox. | Closed: only a full depot changes the schema. |
| SEC-11, 24, PHOTO-1 | Rows that left the global scope under their old ids. | Closed, but for rows that an earlier release scoped. |
| KNOWN-9, PROM-3, 12, STORE-11, 22, 63, STRICT-2, 10, SYNC-42 | The node cannot know better, or no copy is left. | Limits that the manual states. |
| PHOTO-51, SCHEMA-113, 171, SQL-77, 240 | An error, or an order that PostgreSQL does not promise either. | Nothing is lost or wrong. |
| All others | A cost in time, memory or disk, or nothing. | |

One guess was wrong. A revoked tablet's delete of a row that was given its scope meanwhile looked as if it were lost once the depot had collected the old row. It is listed, and a case now shows that.
