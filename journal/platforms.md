# Running on other kernels

**Problem.** On Debian 12's own kernel, 6.1, the binary hung before `main`. Every test passed, because every machine that we tested on had
a newer kernel.

## How a test library got into the product

jemalloc replaces `malloc` for RocksDB's sake, and calls `clock_gettime` and `pthread_cond_init` while it sets itself up. libfaketime, which
the tests of wrong clocks preloaded, replaces both and allocates when it is first called, so the node deadlocked. We had the linker wrap
the two functions, and answered jemalloc's calls ourselves. Then one process in eight counted its time from 1970, because jemalloc's
background thread raced with libfaketime's start-up, and we moved that thread's start into `main`.

The wrap read the clock through rustix, which finds the vDSO by `prctl(PR_GET_AUXV)`. That call came with Linux 6.4. Where it fails, rustix
reads `/proc/self/auxv` into a `Vec`, and so allocates inside jemalloc's start-up: the very deadlock that the wrap was there to avoid.

| option | |
| --- | --- |
| Have the wrap make a raw system call | Reasoned. It cures this hang, and keeps code in the product that only a test needs. |
| Give jemalloc a prefix, and send only Rust and C++ to it | Reasoned. It would suit any preloaded library, but moves zstd and the parser to another allocator for a test's sake. |
| **Remove both wraps, and test clocks with the fault run's library** | It does not allocate, and was there already. |

That library now also shifts `gettimeofday`, `time` and the deadlines of condition variables, which RocksDB uses. jemalloc starts its own
thread again. The price is that a node hangs at its start under libfaketime 0.9.10.

## Booting the kernel that users have

One test refuses `prctl` with strace, which is quick but knows only this bug. Another boots Debian's kernel in QEMU. A node there joins,
commits, loses its power, starts again from its ext4 disk, and syncs, both dialling and listening. Both tests hung before the fix.

The processor is emulated, because CI may have no `/dev/kvm`. QEMU's default model has no AVX, so the test also shows that the binary
needs none. It took 46 s on two cores of a busy machine. `scripts/virtual-machine` unpacks the packages rather than installing them:
installing QEMU would have removed a `qemu-utils` from backports.
