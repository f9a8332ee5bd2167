# STRICT-8: a tablet forgot its loan, and could not insert offline

**How it showed.** A tablet that lived on borrowed values was given another region and restarted in the field, or its folder was put back from a copy. Its first insert failed with `2200H`.

**Cause.** A loan that had not been used was only in memory, and in a row of the tablet's first scope under the id of its directory.

**Fix.** The count is saved whenever a merge brings a loan.

**Tests.** The cases `loan_is_lost_with_a_scope` and `loan_is_lost_in_a_copy`.

**Cost.** One local commit for each loan. A clone now shares its original's unused loan, as it shares its lane, and moves away in it.
