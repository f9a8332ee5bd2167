# CORE-109: a closed row moved without its late children

**Found by** an independent model-run check of a record of clients' requests, in 3 of its first 7 runs.

**How it showed.** An offline tablet added children to a row with no scope, which the head office had meanwhile given one. The office moved only the parent. Other tablets then showed the children alone, and listed them, until a second move.

**Cause.** A late child counts as open until the upkeep closes it, which can take 30 s. It came in the same merge as the last answer, and the mover takes only closed rows.

**Fix.** The mover first closes all that descends from its closed rows. That alone would have started a second roll call for the children's table, so a node's answer now covers the tables below those with closed rows. A parent table does not move before its children's is answered.

**Tests.** `late_children_move_together_with_their_closed_parent`.

**Cost.** A move reads the index of children once more. That was not measured.
