# DRIVER-402 and 403: types and names in the export

**Found by** an independent model-run test of the export.

| Bug | How it showed | Cause | Fix |
| --- | --- | --- | --- |
| 402 | In PostgreSQL, the greater of 9 and 10 was 9. | A domain over a domain became `text`. | Domains are followed to their base. |
| 403 | Tables named `x` and `x_pkey` stopped the export. | PostgreSQL had given that name to the key on `_row_id`. | The export renames its own key when a table needs the name. |
| 438 | As 402, in an array. | An array of a domain became `text[]`. | Its elements' domain is followed too. |

**Tests.** Each has cases under its number.

**Cost.** A table with such a domain is copied once more, and its column is made anew.
