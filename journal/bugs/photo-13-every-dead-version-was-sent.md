# PHOTO-13: every dead version of a large value was sent

**How it showed.** A value of 500 kB was rewritten 45 times on a slow link. A minute after the last write the depot showed the 16th.

**Cause.** Up to 48 batches were outstanding, each with its own version.

**Fix.** No batch starts while an unapplied one refers to an ordinary large value, unless the peer holds that back. The next then has only what is current.

**Test.** The case `every_dead_version_of_a_large_value_is_sent`.

**Cost.** Commits that follow one with a large value reach the peer up to a round trip later.
