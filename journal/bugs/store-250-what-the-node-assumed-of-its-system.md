# STORE-250: four things that the node assumed of RocksDB and of the system

**File descriptors.** Each SQL session takes a socket and an eventfd. With a hard limit of 1,024, 488 sessions took all, and a large write failed with `58030`.
A fixed share for each kind of user would have left 85 sessions, since half is promised to callers by TCP who are seldom there. The kernel always gives out the lowest free number,
so a socket's own number says how many are in use. A session is now refused with `53300` above three quarters, which leaves room for 365, and no SQL client or caller keeps one of the last eighth.
The status page's connections were first left out, and are now closed at the same point, so the page is out of reach meanwhile. The tests are `--case STORE-250`.

**A rewrite every 30 days.** RocksDB's default for `ttl` and `periodic_compaction_seconds` is 30 days. Both are now 0. Nothing here expires by age, and files that are mostly deletions are compacted early in any case.

**WAL padding** needs RocksDB's reader to skip zeros, in a branch that is said never to run, and needs the newest WAL to be the one in use. Recycled WALs are the supported way to overwrite, but they leave old records
behind the new ones, where our own reader takes anything but zeros for damage. So the padding stays. The options are set, the crate is pinned, and `rocksdb_is_as_the_store_relies_on_it` fails on another version.
`zeros_after_the_log_are_not_damage` runs the branch.

**`net.core.rmem_max`** silently cuts the 4 MB that sync asks for, usually to 208 kB. A node that listens now reads back what it got, and says so in its log. The package does not change the setting, which is the whole machine's.
What the smaller buffer costs was not measured.
