# SEC-220: a tablet's default can store what a depot's function reads

**How it shows.** A depot has an honest function that returns a defect's note. A tablet that may change the schema sets `DEFAULT note_of(2)` on an unscoped table. A depot's client inserts a row there,
and every node gets the note. A function by the tablet of that note's region does as well. It is no new bug: b263266c has it too.

**Cause.** Limits go by the author of a function or a trigger. A default has no author, so a depot's function that it calls runs without any.

**Not fixed.** No fix was tried. To limit every function that a default calls would refuse a depot's own, such as one that numbers a region's defects. So a default would need an author, and the plan
of each INSERT would have to carry that to its calls, which is a new mechanism. Until then it is one more way in which the schema decides where rows go ([SEC-40](sec-40-the-schema-decides-where-rows-go.md)).

**Test.** `default_of_a_tablet_stores_what_a_depots_function_reads`, which is expected to fail.

**How it ended.** The right was taken away: [only a full depot changes the schema](../schema-rights.md). The cases above went with it, and
`no_node_with_scopes_changes_the_schema` shows that the statements which they began with are refused.
