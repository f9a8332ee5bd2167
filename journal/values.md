# Values, functions and their encodings

**Problem.** An application that was written for PostgreSQL depends on a thousand small answers: the scale of a
quotient, which `+` a literal picks, what a skipped hour means. A wrong one is silent. And a merge has to compute index
keys and CHECK constraints from the same expressions with no session, on cells that a week-old tablet wrote.

## A value does not know its type

All integers and OIDs are one variant, and most strings another, in 24 bytes with short text inline. The type travels in
the plan. So `varchar` to `text` and `integer` to `bigint` cost nothing, and an index on one width serves a foreign key
of another. A variant for each type was only reasoned about: it multiplies the operators and needs a cast at every mix.

A user's type carries its whole definition, so nothing here asks a catalog. Enum cells hold the label's OID and keys
hold its sort order: labels can be added and renamed without rewriting either.

## What is our own, and why

None of the alternatives here was built; they were ruled out by reading.

| part | we use | why not a crate for all of it |
| --- | --- | --- |
| numeric | 64-bit mantissa, then `num-bigint` | `rust_decimal` stops at 28 digits. None has PostgreSQL's result scales. |
| dates | our calendar, `jiff`'s zones | Years go to 294,276, and the input grammar is PostgreSQL's alone. |
| JSON | our parser | Numbers must stay exact, and `json` operators return slices of the original text. |
| regular expressions | `regex-automata` | A parser, and an automaton of our own that ends and divides a match by PostgreSQL's rules. `fancy-regex` divided as Perl does. |
| floats | `ryu`, `libm` | `libm` gives every node the same last digit, which the system's library need not. |

## Cells

A cell is a tag and a payload, so it can still be read after its column has changed type. As much as possible is one
integer, because sync codes integers as differences. That includes floats that are short decimals, as measurements are:
1435.27 is 4 bytes where a float with all its digits is 9. Finding the decimal costs 14 ns to write, against 5 ns for an
integer. A separate tag for whole seconds would save 3 bytes a timestamp on disk; it was left out, untried, because it
would mix tags within a column, and sync can take out a common factor by itself.

Nanoseconds for one value, best of 7 runs of 100,000, on a busy machine:

| type | from text | to text | read a cell | write a key |
| --- | --- | --- | --- | --- |
| `integer` | 23 | 8 | 4 | 4 |
| `text`, 12 bytes | 30 | 4 | 29 | 5 |
| `numeric(9,3)` | 62 | 19 | 39 | 31 |
| `timestamptz` | 178 | 55 | 15 | 5 |
| `jsonb`, 3 members | 309 | 117 | 334 | 67 |

`jsonb` is stored as its text, which compresses well on the link and is slow to read. A binary form is the thing to try
if queries over large documents matter.

## One table of functions

Each function is one line: a signature as text, and a closure. Resolution, `pg_proc` and the tests all read that table.
Parsing its 1,100 signatures takes 1.4 ms and 480 kB, once. Stored expressions name a function by signature, never by
position, so the table can change between versions.

## How we know

The test `oracle` calls every function, operator, aggregate and cast in the table on edge values, here and in
PostgreSQL, and compares type, text and SQLSTATE. `siding-lab regress` runs PostgreSQL's own regression files. Where we
differ on purpose is listed in the first; it is mostly where PostgreSQL 15 overflows without a word. Wrong guesses that
they exposed:

- That Rust's shortest float is PostgreSQL's. Rust rounds a tie up where Ryu rounds to even (100000001490116.12), and
  PostgreSQL also avoids digits that lie exactly between two floats (1e23 is 9.999999999999999e+22).
- That a `ROW(...)` cast to a composite still compares field by field. It compares as a value.
- That abbreviations such as MSK are fixed offsets.
- That all releases of PostgreSQL 15 give the same answers. Three tests that passed with 15.20 failed with 15.18, in which
  `right(text, -2147483648)` overflows, `@?` and `@@` accept an undefined variable, and an upsert through a view can update a
  row that the view hides. 15.0, 15.3, 15.8 and 15.14 showed ten more such bugs between them. Leaving those cases out would
  have stopped testing them. Instead 15.20's answers are written down, in `corrections.tsv` and in the scripts. Siding must
  give them whichever release is installed, and a server that is new enough must give them too. A later release that changes
  an answer will fail a test, as it should: Siding then differs from PostgreSQL. Mixing releases found a bug of ours too:
  15.18's `pg_dump` copies 15.20's internal column option `pg_attver`, which made every import fail. It is now ignored.

## Huge values

The first rule was that each function checks what it allocates. A list of hostile statements showed that this is not
enough, because printing cannot fail: 30 references to one 200 MB string in an array, or 100,000 copies of `1e131000` in
a document, took the node past 6 GB, and 36 nested rows gave a truncated answer, since each level doubles its quotes. Now
a value is refused when it is *made* if its text could exceed 256 MB or so. PostgreSQL's limit is 1 GB; ours is lower
because a tablet holds several copies of a value while it works on it.
