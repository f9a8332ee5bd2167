# CLIENT-10: XML with a byte order mark ended the export

**Found by** an independent model-run test of the clients and connectors.

**How it showed.** PostgreSQL refused a value that the node had taken.

**Cause.** PostgreSQL takes the mark for text, which a prolog may not follow.

**Fix.** The mark is left out when such a value is sent. Refusing it on input would have left stored values to stop the export.

**Tests.** `--case CLIENT-10`.

**Cost.** None that was noticed.
