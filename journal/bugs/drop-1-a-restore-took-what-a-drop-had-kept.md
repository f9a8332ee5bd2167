# DROP-1: a restore took what a drop had kept

**How it showed.** A tablet wrote a row after the only depot's backup. The depot dropped the table, and was then restored. The tablet brought the drop back, and the row was on no disk.

**Cause.** The drop erased every tablet's copy, and kept the rows on full depots alone.

**Fix.** The rows that are not safe stay in their scopes, [in escrow](../escrow.md).

**Tests.** `--case DROP-1`.

## The leak (open)

A tablet that joins is sent those copies until they are safe. `tablet_that_joins_after_a_drop_is_not_sent_its_values` is expected to fail. These were reasoned about, and none was built:

| option | what is wrong with it |
| --- | --- |
| Leave the copies out of a first copy | The newcomer's heads would cover cells that it lacks. Repair would bring them anyway, and without repair it could give a restored depot the drop without its copies. |
| Seal them to the keys of the full depots | A depot that is made from a seed, or promoted after the only one is lost, has another key. The values would be lost in the very case that they are kept for. |
| Seal them with a key that is stored in the depots' scope | The one that looks sound. The key must be in the backup that is restored, so a depot with no such backup still needs plain copies. Large values are files, and would each have to be sealed too. |

Each trades a leak of values that the same scope showed just before against their loss, so the copies stay plain.
