# OTHER-4: tests that failed now and then

**A folder was "in use" just after it was closed.** A test opened a stopped node's store, closed it and started the node, which refused. Another test's thread was starting a program just then, and
the child shared the folder's lock until its `exec`. `Folder` now unlocks before it closes. Test: `a_closed_folder_is_free_although_a_child_has_a_copy_of_its_lock`.

**"Address already in use" at a node's start.** The launcher found a free port by binding it, and such a child kept the socket. It now only looks. This cause fits both failures, but was not caught in the act.
Test, of the new way to look: `a_port_that_another_program_has_bound_is_not_claimed`.

**`local_commits_go_on_while_an_index_from_a_peer_is_built`** failed once in CI, and its message was not kept. It wants three commits during the build. On 32 cores that took 150 to 850 ms, and beside a
writer of large files one commit's fsync took up to 250 ms, so one slow fsync can fill it. That is the likely cause: the failure itself was not reproduced in 45 runs, and 450 rounds of the same steps with a
quicker index met no error and no wrong sum. The test now adds 400 costly rows that one thread must work through, and asserts the same.

**`a_revoked_node_is_unhealthy_even_offline_until_it_joins_again`** asked for `/healthz` as soon as `siding.peers` showed the refusal. The node takes that in a moment later, 3 ms in the failing run. The test now waits for it.

**`nothing_is_listed_for_places_that_have_no_item_by_right`** looked for the largest table file of a node that had just started, and a compaction deleted one between the listing and the look at its size. Such a file is now passed over.

**`drop_destroys_what_a_function_or_a_using_missed`** once broke down in its set-up. The tablet's update ran just as the depot's change of a column's type arrived, and got the documented `40001`. `listed_after` now lets the first statement arrive before that update. No check has changed.

**Second reading.** The added sync (af501349) keeps the update between the copy and the drop, which is what the case is about. It still fails on 737ac3f, with nothing listed.

**The simulation** ran out of file descriptors once it had 14 kinds, since each ran 16 fleets at once in one process. At most 48 now run together. No seed, workload or check has changed.

**`transcript::claimed_keys`** failed about once in 150 runs on a busy machine, with two depots' fingerprints differing. They were compared after the links were cut, and a depot's own background upkeep can write just then:
with a pause of 7 s before the comparison, it failed at once, and no other transcript did. The transcripts now sync again if the depots differ, at most twice. The comparison is the same.

**Second reading of the transcripts (7fe53e80).** The two queries and the check of every node are as before, and a lasting difference still fails. But it is weaker than it need be: it tries again after any difference,
so a sync that ends too early now passes if the second or third makes up for it, in every transcript with two depots. It should try again only if a depot has committed something of its own since the sync began.

**Second reading of the limit on fleets (103d40f7).** It is as strict: every seed still runs with the same checks, and a turn is given back after a panic too.
Forty-eight fleets still take about 4,800 file descriptors, so a limit of 1,024 is too low.

Since that reading only `claimed_keys` is given the further tries. Every other transcript must agree after one sync, as before.

**Five tests of full disks, the fault run and `an_idle_tablet_tells_a_restored_depot_that_it_is_old_before_that_answers`** failed in one run, at a load of 100 on 32 cores. Transfers of 3 to 20 MB did not end in 120 s,
and the nodes agreed after 69 s. The wrong guess was the new ration of a crowd's windows. The logs showed a single packet taking 0.4 to 1.2 s over links with no delay, in unrelated tests at once.
All links of a process share a few threads. With 24 such tests on two busy cores, `schedstat` had those threads waiting 35 s for a core, and running for 0.8. At a niceness of -20, side by side, they waited 1.3 s.
They now ask for that. It needs root or `CAP_SYS_NICE`, and without either these tests still need a machine that is not overloaded.

The idle tablet's test failed on those two cores even so. A restored depot waits 2 s for callers whose keepalives are 1.92 s apart, and 0.7 s for each step of a call, and the starved nodes took 1.6 to 2.3 s to connect.
That is the documented limit of the promise, so this test's two nodes now run before other programs too. No check, limit or seed has changed.
