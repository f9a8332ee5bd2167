# Running on other kernels

**Problem.** On Debian 12's own kernel, 6.1, the binary hung before `main`. Every test passed, because every machine that we tested on had
a newer kernel.

## How a test library got into the product

jemalloc replaced `malloc` for RocksDB's sake, and calls `clock_gettime` and `pthread_cond_init` while it sets itself up. libfaketime, which
the tests of wrong clocks preloaded, replaces both and allocates when it is first called, so the node deadlocked. We had the linker wrap
the two functions, and answered jemalloc's calls ourselves. Then one process in eight counted its time from 1970, because jemalloc's
background thread raced with libfaketime's start-up, and we moved that thread's start into `main`.

The wrap read the clock through rustix, which finds the vDSO by `prctl(PR_GET_AUXV)`. That call came with Linux 6.4. Where it fails, rustix
reads `/proc/self/auxv` into a `Vec`, and so allocates inside jemalloc's start-up: the very deadlock that the wrap was there to avoid.

| option | |
| --- | --- |
| Have the wrap make a raw system call | Reasoned. It cures this hang, and keeps code in the product that only a test needs. |
| Give jemalloc a prefix, and send only Rust and C++ to it | Put off at first, and then done as well: see the next section. |
| **Remove both wraps, and test clocks with the fault run's library** | It does not allocate, and was there already. |

That library now also shifts `gettimeofday`, `time` and the deadlines of condition variables, which RocksDB uses. jemalloc starts its own
thread again. But a node now hung at its start under libfaketime 0.9.10, which operators use too.

## Leaving `malloc` alone

The cause was still there: a `malloc` that calls the C library can be entered again by any preloaded library that allocates.

| option | |
| --- | --- |
| jemalloc's options, or setting it up later with a static buffer until then | Reasoned. It also reads the clock later, to age freed pages, and libfaketime without its cache allocates at every read. |
| Have the linker send all of the binary's `malloc` and `free` to jemalloc | Reasoned. RocksDB frees what `strdup` and `getline` allocate inside the C library. |
| Prefixed jemalloc for Rust and for C++'s `new` and `delete` | It runs under libfaketime. But glibc held 9.5 MB of a returning tablet's memory, with under 2 MB in use. |
| **The same, with one glibc arena** | glibc held 1.9 MB. |

`return --table-scale 0.1 --link yard`, and a COPY of 2M rows into a table with one index, in turns with the old binary on a very busy
machine. These are medians, with ranges. The last column's arena was set by `MALLOC_ARENA_MAX`, in the same binary as the middle one's.

| | jemalloc as `malloc` | prefixed | prefixed, one arena |
| --- | --- | --- | --- |
| Runs of `return`, and of COPY | 7, 6 | 5, 3 | 4, 3 |
| Tablet's peak, MB | 317 (308-334) | 334 (312-338) | 316 (307-331) |
| Tablet's CPU, s | 4.5 (3.9-6.4) | 4.8 (4.3-5.0) | 4.5 (4.3-4.7) |
| Depot's peak, MB | 918 (880-948) | 957 (898-1,026) | 891 (870-905) |
| COPY's peak, MB | 1,158 (1,133-1,169) | 1,152 (1,145-1,190) | 1,164 (1,159-1,192) |
| COPY's CPU, s | 27.6 (24.5-29.7) | 27.4 (26.5-27.4) | 26.4 (26.0-26.9) |

Whether many sessions that parse at once contend for the one arena was not measured.

Two allocators must never free each other's blocks. RocksDB is built without `malloc_usable_size`, its C interface returns blocks from
`malloc` and frees them with `free`, and the linker exports our two operators, so the shared libstdc++ uses them too. Check the first again
if RocksDB's build flags change. The store's example and the simulation have no such operators, so RocksDB uses glibc there.

The test starts a node 100 times. Its first version failed with a jump of the clock, and that was the library: without its cache,
`libfaketime.so.1` gave a C program with four threads 184 wrong times in 80,000, and `libfaketimeMT.so.1` none. Both also fake the monotonic
clock unless told not to, while Rust hands `park_timeout`'s deadline straight to the kernel, so `lock_timeout` then does not fire.

## Booting the kernel that users have

One test refuses `prctl` with strace, which is quick but knows only this bug. Another boots Debian's kernel in QEMU. A node there joins,
commits, loses its power, starts again from its ext4 disk, and syncs, both dialling and listening. Both tests hung before the fix.

The processor is emulated, because CI may have no `/dev/kvm`. QEMU's default model has no AVX, so the test also shows that the binary
needs none. It took 46 s on two cores of a busy machine. `scripts/virtual-machine` unpacks the packages rather than installing them:
installing QEMU would have removed a `qemu-utils` from backports.
