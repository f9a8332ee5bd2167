# SEC-21: a row value was decoded although its type did not have its fields

**How it showed.** The fuzzer `cells` tripped an assertion with 14 bytes.

**Cause.** The form in which rows are spilt to disk carries a row value's type, and the decoder did not compare the two.

**Fix.** It does, and takes a mismatch for damage.

**Tests.** `a_stored_row_value_whose_type_lacks_its_fields_is_an_error`.

**Cost, and what is left.** Nothing. Cells from peers are not read in this form.
