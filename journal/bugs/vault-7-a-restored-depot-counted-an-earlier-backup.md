# VAULT-7: a restored depot counted an earlier backup

Found by an independent model-run test of the operator's tools.

**How it showed.** A depot was restored with `--skip-missing`. A tablet supplied the missing value, and was safe with no new backup.

**Cause.** The folder kept the record of the backup before the one that it came from. That was thought to say too little, but the later file can lack values, or have holes.

**Fix.** After a restore no backup counts for a voucher until the next.

**Tests.** `depot_that_was_restored_without_its_values_counts_them_as_backed_up`.

**Cost.** With one depot, nothing is safe between a restore and the next backup.
