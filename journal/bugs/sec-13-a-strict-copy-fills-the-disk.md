# SEC-13: a strict copy's large values escaped a peer's limits

**How it showed.** With limits of 1 MB, 900 kB on the link made a depot keep 160 MB, and nothing listed them.

**Cause.** Only a part's rows were counted, and parts without a `Prepare` stayed until their writer came back.

**Fix.** The lengths of a copy's large values count towards `--staging-mb`, before they are fetched and again after a reconnection. Parts that never
got their `Prepare` are removed at the next start. They are not removed when their connection ends, since another connection may be bringing the rest.

**Tests.** `large_values_of_a_strict_copy_cannot_fill_the_disk`.

**Cost, and what is left.** A strict transaction whose large values exceed a peer's `--staging-mb` is now refused by that peer.
