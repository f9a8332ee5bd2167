# REGION-1: regional depots deleted the only copies of photographs

**Found by** an independent model-run test of regional depots.

**How it shows.** Two regional depots signed for 20 photographs, and the author evicted them. Their rows then left the global scope, and both depots deleted the files before the head office had them.

**Cause.** A withdrawal saved only attachments with a custody record, and a keeper has none for those of other nodes.

**Fix.** Before the collector removes a file that a keeper has stored, it asks whether the row was withdrawn to a scope that the keeper lacks. If so the file goes into custody, and is offered as a tablet's is. A backup asks the same first, or one that came before the collector would omit those files.

**Test.** `scoping_a_table_destroys_photographs_that_only_regional_depots_have`, `giving_rows_a_region_destroys_photographs_that_only_regional_depots_have`, `backup_of_a_regional_depot_has_the_photographs_of_rows_that_have_just_left`.

**Cost.** The depot keeps the files until two keepers, or a keeper and its backup, have them.
