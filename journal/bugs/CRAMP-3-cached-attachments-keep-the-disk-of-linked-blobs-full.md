# CRAMP-3: a tablet keeps its cached attachments when the disk that `blobs` links to is full

**Found by** an independent model-run test of compaction in steps, and of the fix of [YARD-6](YARD-6-no-large-value-fits-linked-blobs.md).

**How it shows.** A tablet has 30 MB of the depot's photographs in its cache, and 3 MB free on that disk. Its own photograph of 5 MB is refused, and the cache stays.
`docs/attachments.md` says that it gives them up within seconds. It does if the whole folder is on that disk.

**Cause.** `evict` in `sync/src/blobs/custody.rs` and `Store::is_nearly_full` look at the data folder's disk. `Blobs::write_slice` looks at that of `scratch`, so by reading, fetches can fill the linked disk too.

**Fix.** A node is nearly full if the disk of its folder, its rows or its large values is. Eviction goes by the room beside the large values.

**Tests.** `--case CRAMP-3`. Control: `tablet_gives_up_cached_attachments_when_the_disk_that_its_folder_links_to_is_full`.
