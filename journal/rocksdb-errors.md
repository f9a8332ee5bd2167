# Which of RocksDB's errors promise that nothing was committed

**Problem.** `53100` tells a client that its commit is not there and never will be. It was given for any error that spoke of a full disk, unless it also said "While fsync" or "While fdatasync".
RocksDB's Windows code calls a failed sync "FlushFileBuffers failed", so that was reported as `53100` although the record was whole in the log. So was a failed close. This was found by reading, and not run on Windows.

**The rule.** `53100` needs a text that begins with one of the steps known to come before a change is whole in any file: an open, an append, an allocation or a link. Any other is `58030`, which leaves the outcome in doubt.
Only the two ends of the text are read, since the path in between is the user's. "No space left on device" at the start is RocksDB's own wording on every platform. A quota is known only by the C library's English, so in another language it counts as doubtful.

| option | against it |
| --- | --- |
| Add the Windows wording to the exceptions | The next unknown wording would break the promise again. |
| Call every failed write doubtful | A quota shows only in a write, so each commit on such a disk would be in doubt. |
| Ask RocksDB for the error number | Its C interface gives only a text. |

**Left as it was.** An unreadable sector is known only by its POSIX wording, so on Windows it is `58030` and starts no repair. RocksDB's "ReadFile failed" is also what a locked file gives, and we could not try either.
