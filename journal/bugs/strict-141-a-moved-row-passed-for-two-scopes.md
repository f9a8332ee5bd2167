# STRICT-141: a moved row passed for both of its scopes

Found by reading the fix of [STRICT-140](strict-140-settling-after-a-release.md), and then shown by a test.

A strict transaction moves a row from b to a, updates it, and inserts another in b. Its writer is destroyed, and the half in a is released.
Settling took the moved row's new value as proof for both scopes, and dropped the only copy of the insert.

Fixed: a row is proof only for the scopes in which it has one of the transaction's values.

The test is `a_moved_row_in_a_released_half_does_not_pass_for_the_scope_that_it_left`.

This fix at first let a peer drop its copy if the released half only deleted, and the writer then came back without the outcome. A second model found that.
A copy is now kept whenever some scope lacks its values, whether or not a value has come elsewhere.

**Cost**, by reasoning. None in time or format. The proof is harder to give, so more copies stay in doubt.
