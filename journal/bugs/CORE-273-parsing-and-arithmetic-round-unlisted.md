# CORE-273: some conversions were wrongly taken to keep a value

- **Found by:** an independent model-run test of the fix of FIELD-4.
- **How it showed:** Late texts that became floats, money, times, arrays or ranges were rounded unlisted. So were values under `to_number`, `to_date`, a division of money, and sums with times or months.
- **Cause:** The rule trusted them, or compared only lengths.
- **Fix:** Each is compared by value or by spelling, or else counts as lost.
- **Cost:** More needless entries, as for a year of two digits.
- **Test:** `--case CORE-273`.
