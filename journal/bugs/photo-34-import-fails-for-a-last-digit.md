# PHOTO-34: an import failed for the last digit of a generated number

**How it showed.** A column generated by `x ^ 2`, `ln` or `sin` made the import exit with 1. The fix of PHOTO-26 caused it.

**Cause.** The node's library of mathematics rounds some results differently from the C library, and the comparison was of text.

**Fix.** A generated `double precision` column is compared in sorted order, to 14 digits. The report says beforehand that the last may differ.

**Tests.** `import_fails_for_the_last_digit_of_a_power`.

**Cost, and what is left.** A sort of that column on both sides.
