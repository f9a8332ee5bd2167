# ENGINE-11: an ALTER DOMAIN that waited undid the other one

**Cause.** The domain was read before its lock was taken.

**Fix.** ALTER DOMAIN and ALTER TYPE lock first, and then read.

**Test.** `alter_domain_that_waited_undoes_the_other_one`. It cost nothing.
