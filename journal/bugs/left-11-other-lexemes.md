# LEFT-11: other lexemes than PostgreSQL's

**Found by** comparing `to_tsvector` with PostgreSQL 15 on the words of Debian's translations, in 18 languages.

**How it shows.** 41 of 33,950 Finnish words differ, 29 of 51,596 French ones and 16 of 7,948 Arabic ones, and none in the other languages.

**Cause.** `rust-stemmers` has older algorithms, which treat `ë`, `ï`, `š`, `ž` and hyphens otherwise. And digits that are not ASCII are taken for blanks, where PostgreSQL takes them for letters.

**Open.** No fix was built. The other stemming crates that were found follow Snowball 3, which is newer than PostgreSQL 15's. Any change must also derive every index again at the upgrade, and a stored `tsvector` with the old lexeme would no longer be found.
`rare_words_have_postgresqls_lexemes` is expected to fail.
