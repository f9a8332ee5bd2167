# SCHEMA-134: a second CREATE took a changed function's endorsement

**How it showed.** A depot's superuser created a function that invites tablets, and altered it. Another depot, out of contact, created it with another body. The first one's stood, but failed there with 42501.

**Cause.** Since [SCHEMA-92](schema-92-second-create-undoes-a-replacement.md) a creation loses to a change. A change wrote no endorsement if the creation's fitted, and the later creation replaced that one.

**Fix.** A transaction that writes a function writes its endorsement too (`endorse` in `tables/src/database/transaction/define.rs`).

**Test.** `second_creation_takes_a_changed_functions_rights`. It cost nothing.
