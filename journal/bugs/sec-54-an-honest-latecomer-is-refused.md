# SEC-54: an honest tablet that joined after a table was scoped was now and then refused as a thief

**How it showed.** Four such tablets and two depots moved, edited and deleted rows at random while their links came and went. In one run of five, a mate or a depot
hung up with "it writes a row of another scope". The work got through at a later contact.

**Cause.** The fixes of SEC-11 and SEC-19 looked for the proof that a row had come to the tablet's scope only in the batch itself, and in the row as it was when the
batch arrived. But a batch leaves out what its receiver has been sent already. The proof could be in one that was still held back, or in another peer's.

**Fix.** The proof counts from any batch that is merged in the same step, and from the row as it is at that moment (`sync/src/staging/late_edits.rs`).

**Test.** The case `latecomer_edits_a_row_whose_arrival_its_mate_holds_back`.

**Cost.** One more read for each move of a once-unscoped row that a depot sends, and for each latecomer's write that nothing in its group excuses.
