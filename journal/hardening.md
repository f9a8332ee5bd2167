# Hardening: resumed transfers, fuzzing, slots and grants

## A frame is staged before it is checked

Two tests of resumed transfers failed now and then on a loaded machine, resending more than their limit. Six copies on one core made the
join's test fail five times in six: 275 kB were staged at the crash although 1.44 MB had crossed the link, and 1.82 MB were sent again.
A chunk of 811 kB had arrived whole, but frames were decoded first and written afterwards.

Frames are now written on arrival, flagged as unchecked, and the flag is changed once they pass. After a crash an unchecked frame gets
the full checks, signatures included. The same six copies then all passed. Smaller chunks alone would only have narrowed the window.

The other test, in which the sender crashes, never failed in that experiment. Reading the code showed the same cause in another form:
the new round listed what was staged while the old connection's last frame was still being decoded. It now waits for that frame.

## A stopped sender keeps back what it has not sent

A tablet with two depots got a 2 MB batch in full from both, although it had told one to stop. That depot had put the whole batch into
QUIC's send buffer within the round trip, and nothing can be taken back from there. Frames now wait outside QUIC while it has 512 kB
unsent, and are dropped at a stop. A smaller send buffer would not do, since it must also hold all that is in flight.

## Fuzzing

`cargo fuzz` wants nightly Rust and rebuilds RocksDB. LLVM's coverage pass can be turned on in stable Rust, and
`RUSTC_WORKSPACE_WRAPPER` turns it on for our crates alone. There is no address sanitiser, which matters little since those crates have
no unsafe code. CI runs the same targets under seeded mutation, because a run that differs each time would make CI flaky.

Seeds are taken from a running node rather than committed, so they cannot go stale.

The fuzzer found no bug in 150 to 240 s on each target, about 32 million inputs in all. Its failures were wrong assertions of ours, such
as that a value of type `void` can be stored. What did end a node was found by hand, since it takes a large valid input: a value and an expression nested 990 deep
overflowed the 2 MB stack of the *receiving* node's merging thread (unoptimised build). Every thread that derives now has a session's stack.

## Slots past a depot's territory

A depot that had used its 95 slots borrowed at random, so two that each enrolled 1,500 tablets while apart were sure to share many.
Refusing was only reasoned about: it would stop one depot of forty from enrolling the whole fleet, which is safe. Asking the owner for
slots needs the contact that is missing. So each depot borrows upwards from its own place in the spare room. A first try spread those
places over all 4,096 slots, and failed with seven depots because the last place lay in the territories.

## Grants

Roles belong to a node and tables to the fleet, so there are no privileges on objects. A warning is not enough, since most drivers
hide it, and an error would stop dumps from restoring. So a `GRANT` or `REVOKE` fails exactly when it would give a wrong idea of one of
the node's own roles, and a dump, known by `check_function_bodies = off` and an empty `search_path`, gets warnings. Keeping each role's privileges by OID in the
node's local state would work, and was not tried.

## A quota

Staging was limited, but a member could publish without end. A limit on a member's total would need every node to attribute rows, which
are not signed, and would stop an honest crew for good. So each node limits the rate of each peer. Cutting a batch off at the limit would
make a large one fail every day, so the peer goes into debt instead. These were only reasoned about.
