# ENGINE-7: notifications out of commit order

**How it showed.** Two transactions updated one row in turn and notified, and the listener heard the second first.

**Cause.** Notifications were sent after the commit had released its locks. A commit that answered 08007 sent none.

**Fix.** A transaction that notifies holds a mutex from before its commit until it has delivered, as in PostgreSQL. Its deferred checks run before it
takes the mutex. 08007 delivers too.

**Tests.** The cases of ENGINE-7 and STRICT-12.

**Cost.** Commits that notify no longer share an fsync, and one waits for another, which in strict mode includes the wait for peers. Other commits are
not affected.
