# LEFT-11: other lexemes than PostgreSQL's

**Found by** comparing `to_tsvector` with PostgreSQL 15 on the words of Debian's translations, in 18 languages.

**How it shows.** 41 of 33,950 Finnish words differ, 29 of 51,596 French ones and 16 of 7,948 Arabic ones, and none in the other languages.

**Cause.** `rust-stemmers` has older algorithms, which treat `ë`, `ï`, `š`, `ž` and hyphens otherwise. And digits that are not ASCII are taken for blanks, where PostgreSQL takes them for letters.

**Fix.** Decimal digits that are not ASCII count as letters. The French and Finnish stemmers are our own, after Snowball 2.2's algorithms (`values/src/text_search/stemming`).
Every upgrade derives all index keys again, and 0.6.0 is the last release for which all nodes change together. A plain `tsvector` column keeps its old lexemes, which the changelog says.

**Not chosen.** Most stemming crates follow Snowball 3, which is newer than PostgreSQL 15's. `tantivy-stemmers` has 2.2, but would bring a tokenizer's interface and two crates of Unicode profiles for the sake of two functions.

**Tests.** `--case LEFT-11`, which compares 24,000 random words of each seed with PostgreSQL. Seed 8 found one more difference, which is mended: the dots of `a-b-..` were taken for a path.
None of 54,270 French, 77,220 Finnish and 98,843 Arabic words differs now. They are from Debian's translations and Snowball's vocabularies.
