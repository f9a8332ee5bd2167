# FIELD-4: a change of type cut a late text short

- **Found by:** an independent model-run test of field use.
- **How it showed:** After `USING body::varchar(11)`, an offline "safe to run: NO, the rail is broken" read "safe to run", and nothing showed the rest.
- **Cause:** The explicit cast was replayed on late values, and only an error lists a value.
- **Fix:** The stored conversion has casts that fail where they would cut, so the value is listed whole. The rows that the migration sees are cut as asked, and written.
- **Test:** `late_text_that_a_cast_cuts_short_can_still_be_read`.
- **Cost:** Each row that is cut is sent to the peers.
- **Left open:** a conversion that 0.4.0 stored still cuts, since the rows that it meant to cut were never written and cannot be told from late ones. A function such as `left` is replayed as it is written.
- **Changed test:** the random comparison with PostgreSQL demanded the cut text. It now demands that such a late text is listed whole, with the same seeds.
