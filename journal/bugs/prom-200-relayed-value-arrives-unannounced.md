# PROM-200: a depot never asked again for an attachment that reached its relay between two reads

**How it showed.** In seed 930019 of `tablets_are_wiped_under_load`, one round in about 230, a tablet behind a regional depot took four photographs. The regional depot had all four within a second. The depot behind it,
which stayed connected, fetched three, and had no byte of the other 90 s later. So `reached_depot()` stayed false. Nothing was lost.

**Cause.** A node sends all its reads of a value at once. A relay that lacks the value answers the first with `Fetching`, and owes the asker `News::Arrived`. The relay's file can be read as soon as it is renamed,
but its exchange hears of that only after the directory's fsync. If it serves the other reads in between, the last of them removes the `Relayed` (`serve` in `sync/src/blobs/channel.rs`), and with it the waiter who was to be told.
The asker ignores those slices, since they leave a gap. It goes on taking the relay for a supplier that is at work, and so never repeats its question on that connection. By reading, a query that meets this fails with 58P01 after 30 s.

**Fix.** If the last read removes a `Relayed` whose waiter has not been told yet, `serve` tells it. The only other ways in which one goes are a failure, which tells the asker, and idleness after it is done.

**Test.** `a_relayed_attachment_that_arrives_between_two_reads_reaches_its_keeper`. It cost nothing.
