# DRIVER-230 to 233 and 235 to 238: what the fixes of SQL broke or missed

**Found by** an independent model-run test of those fixes.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 230 | A join or `NOT IN` missed a collated `citext` of another case. | SUSPECT-4's fix compared it in lower case, and hashed it as written. | One form serves both. |
| 231 | A `RETURN` or `BEGIN ATOMIC` body inherited the call's collation. | DRIVER-290's fix applied to every body. | Those keep the collations of their creation. |
| 232 | So did a parameter of `EXECUTE ... USING`. | It kept its variable's type. | It has its type's own collation. |
| 233 | A domain parameter became `text` beside a collated argument. | A domain gave way to its base. | It stays a domain, over a collated base. |
| 235 | A statement trigger fired twice beside an `UPDATE OF` trigger. | Each set of triggers had its own end. | A table and an event share one. |
| 236 | That of an unread `WITH` query fired too early. | All ends were queued together. | Each is queued when its write ends. |
| 237 | An imported definer named the importer. | The import leaves owners out. | It sets those of definers. |
| 238 | An imported partition's trigger gets the parent as `TG_TABLE_NAME`. | Partitions become views. | None. The report names it among the differences. |

**Tests.** Each has cases under its number.

**Cost.** Not measured.
