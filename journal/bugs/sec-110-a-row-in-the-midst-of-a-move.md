# SEC-110: a tablet's code read a row in the midst of a move

**How it showed.** A depot's client gave a row of region 1 to region 2, and wrote a secret in it. A trigger by region 1's tablet ran later in that transaction, and copied
the secret to an unscoped table, or moved the row back. Under REPEATABLE READ its function also stored the old values of a row that had since come to region 1.

**Cause.** The row was judged by the scope that it was last committed in, whichever version the code read.

**Fix.** A row is judged by the scope that the statement's snapshot has it in. If the transaction has written it, the scope that its values give it must be allowed too (`scopes_of_row`).

**Tests.** The cases of SEC-110.

**Cost.** Limited code is refused a child that its transaction has written, if the child has no parent, or its parent has a twin in another scope.
