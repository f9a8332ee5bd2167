# FLAKY-10: an expected failure could pass

**Found by** a run of CI.

**How it showed.** CORE-130's case passed, in 2 s.

**Cause.** The case let attachments move again just before it took the scope away. In each run that passed, the depot had fetched the file in between. The wrong guess was that the undo came before the tablet had freed it: with only a wait for that, 7 runs of 12 still passed.

**Fix.** Attachments move again only once the tablet has freed the file. The assertion is the same.

**Tests.** `tablet_supplies_a_photograph_that_it_deleted_in_a_former_scope`.

**Cost.** Since CORE-130 was fixed, that wait takes its whole minute, so the case is run by hand.
