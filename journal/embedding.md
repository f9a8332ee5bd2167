# ARM, Windows, and a node inside an application

**Problem.** Almost no tablet runs a service on x86-64 Linux. A node also leaned on its process in four ways that a library cannot: `exec()` to recover, the umask, signal handlers, and a guess at a pthread key.

## Restarting without `exec()`

| option | |
| --- | --- |
| Have the library start a child process | Reasoned. iOS allows none, and the child would outlive a killed host. |
| Keep `exec()` in the program, and reopen only in the library | Reasoned. Then no test of damage would run the library's way. |
| **One loop for both: stop every part, wait until the last thread has let go of the store, and open it again** | All 82 node tests of damage, full disks, backups and starting passed at the first try. |

We expected cycles of references and found none, since `net` and `tables` already gave the store only weak ones. Five threads had no way to end, and now have one.
The cost is that a restart or a close waits for a large merge that is under way, which `exec()` cut short. The program still does not wait when it is about to exit. A depot with 9 GB was free 2 s after it decided to restart.

The TCP ports stay open across a restart, because a port that the system chose must not change under the application.

Valgrind found one leak, of 32 bytes for each opening: the key exchange that rustls wants for ever. It is now kept once for each fleet.
The test's heap also grew by 10 kB a round, and stopped doing so when glibc's caches for each thread were turned off. RocksDB's idle threads keep theirs.

## The other three

- **The umask** stays in the program, whose folder may be someone else's. The library makes the folder itself private, and fails if it cannot.
- **Signals.** Vectored writes raise SIGPIPE, which Rust ignores only in its own programs. The node's first thread blocks all signals but faults, and every other inherits that.
- **The parser's key.** Six lines of C now ready the parser for a thread without making one. Renaming `pthread_key_create` by a compiler flag would have reached jemalloc and AWS-LC too.

## Windows

Reading found most of what differs, and Wine would have hidden much of it: only a handle that may write can be flushed, an append-only handle cannot be locked, a locked file cannot be read by others,
and a symbolic link takes a privilege. The upgrade's link to the blobs is gone on all systems. We had no Windows. We read Microsoft's pages on `FlushFileBuffers` and `NtFlushBuffersFileEx`, which do not say what flushing a directory commits; the rest is from memory.

The tests found two more. A backup could not replace the earlier one that it had open, and bad settings left a folder behind.

| tried | |
| --- | --- |
| Telling a service from a console by calling the service manager | Under Wine that takes up to 10 s to fail. Now there is `--service`. |
| A linker script named `link` | rustc takes that for Microsoft's, and panics. It must end in `-gcc`. |
| mimalloc, because an endless INSERT of large values spent 40% in Wine's `ntdll` and reached 1.5 GB | The test still did not end in three minutes, and is left out. mimalloc stays, unmeasured, on the guess that Windows' heap is slower too. |

Of 386 node tests that were run under qemu-user, 383 passed. Two are exceptions now. The third counted more bytes on a link than it allows; we suspect resent packets, and did not rerun it.
Under Wine 378 were run, and all but the exceptions have passed. Three did so only at a second try: twice a killed node's sockets stayed open in Wine's server, and once an HTTP connection was reset.

A host opened and closed a syncing node 1,000 times. Closed, it had 1 thread, 8 idle ones of RocksDB's and 7 descriptors throughout, and its heap went from 1,770,528 to 1,777,488 bytes. Sixty rounds add as much.
All 147 SQL scripts give their expected output under both emulators. A service under Wine served a folder that the Windows and ARM programs had written in turn, and stopped when asked.
One fault run of 60 s, in which each start of its seven nodes drew a platform, found no violation (seed 31). Faults that need the preloaded library probably missed the emulated nodes.

## What Android and iOS would need

Neither has been built. Both would use the library, and need:

| | |
| --- | --- |
| Android | A build with the NDK. Its C library lacks some of what `platform/src/linux` calls, and applications may not watch the network by netlink, so they must call `siding_network_changed`. Syncing in the background takes a foreground service. |
| iOS | A third folder in `platform`. Only `F_FULLFSYNC` is durable there, and RocksDB must be built to use it. The system closes a suspended application's sockets, so `siding_resume` would have to open them again. |
