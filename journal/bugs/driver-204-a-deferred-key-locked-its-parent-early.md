# DRIVER-204: a deferred key locked its scope parent at once

- **Found by:** an independent model-run test of the clients and connectors.
- **How it showed:** Two requests that each insert a child and then lock its parent blocked each other.
- **Cause:** The insert locked the parent so that it could remember its scope.
- **Fix:** While the key is deferred, the insert only guesses the scope, and the commit looks again.
- **Cost:** One more look-up for each such row, which was not measured.
- **Test:** `cases_transactions_deferred_parents.py`.
