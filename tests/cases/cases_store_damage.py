"""Damaged databases, and their mending."""
import shutil
import time

from rig import LAN, Profile, answer, case, listed, now, until
from steps_store import READINGS, comes_back, flip, folder_mb, insert, limping_tablet, log, manifest, records, salvage, small_disk, spoil_rows, tables


@case("loss", "STORE-4")
def spoilt_last_manifest_record_drops_commit(f):
    """One bit flips in the length of the last record of RocksDB's list of files. The commit that it names must not vanish unnoticed."""
    depot, tablet = f.pair(*READINGS)
    tablet.cut()
    tablet.run([insert(1, 20000)] + [insert(i, i) for i in range(20001, 20011)])
    tablet.stop()
    start, _ = records(manifest(tablet))[-1]
    flip(manifest(tablet), start + 5, 0x10)
    tablet.heal()
    tablet.start()
    f.sync(seconds=30)
    for node in tablet, depot:
        found = answer(node, "SELECT count(*) FROM readings")
        f.expect(found == [("20010",)], f"durable: {node.name} has {found} of 20010 acknowledged rows; damage was logged: {'damaged' in log(tablet)}")


@case("loss", "STORE-9")
def salvage_skips_packed_updates(f):
    """A tablet's list of files is damaged, and every row is readable. Its offline update of 60,000 rows must be salvaged."""
    depot, tablet = f.pair(*READINGS, insert(1, 60000))
    tablet.cut()
    tablet.run([f"UPDATE readings SET mm = 1 WHERE id BETWEEN {i} AND {i + 9}" for i in range(1, 60000, 1000)])
    tablet.run(["UPDATE readings SET mm = 2"])
    tablet.stop()
    flip(manifest(tablet), records(manifest(tablet))[1][0] + 9)
    tablet.heal()
    tablet.start()
    f.sync(seconds=30)
    for node in tablet, depot:
        found = answer(node, "SELECT mm, count(*) FROM readings GROUP BY 1 ORDER BY 1")
        f.expect(found == [("2", "60000")], f"durable: {node.name} has (mm, rows) = {found}, and lists {listed(node)}")


@case("wrong", "STORE-8")
def salvage_revives_deleted_rows(f):
    """The only depot's list of files is damaged. `siding salvage` must not bring back rows that were deleted and collected."""
    depot, tablet = f.pair(*READINGS, flags=["--collect-every-ms", "100"])
    depot.rows(insert(1, 500))
    depot.stop()
    depot.start().rows("DELETE FROM readings WHERE id <= 100")
    f.sync()
    time.sleep(6)
    depot.stop()
    flip(manifest(depot), records(manifest(depot))[1][0] + 9)
    salvage(f, depot)
    depot.start()
    f.sync(seconds=30)
    time.sleep(5)
    for node in depot, tablet:
        found = answer(node, "SELECT count(*) FILTER (WHERE id <= 100), count(*) FROM readings")
        f.expect(found == [("0", "400")], f"deleted: {node.name} has (deleted rows, all rows) = {found}")


def mending_on_a_disk_of(f, folders):
    tablet = limping_tablet(f)
    with small_disk(f, tablet, int(folder_mb(tablet) * folders)):
        tablet.start().heal()
        time.sleep(15)
        works = until(lambda: not tablet.state(insert(400011, 400011)), 45, 1)
        f.expect(works, f"usable: after 60 s {answer(tablet, 'SELECT 1')}; {log(tablet).splitlines()[-1][28:260]}")


@case("stuck", "STORE-5")
def mending_locks_node_out_for_lack_of_room(f):
    """A working tablet with one bad block has a disk of three times its folder. It must get mended, or else go on working."""
    mending_on_a_disk_of(f, 3)


@case("stuck", "STORE-6")
def brief_contact_locks_damaged_tablet_out(f):
    """A working tablet with one bad block reaches its depot for a few seconds over a poor link. Offline again, it must still work."""
    tablet = limping_tablet(f).start()
    tablet.heal(Profile(1, 200, 0))
    until(lambda: (tablet.dir / "damaged").exists(), 15)
    time.sleep(3)
    tablet.cut()
    works = until(lambda: not tablet.state(insert(400011, 400011)), 60, 1)
    f.expect(works, f"usable: after 60 s offline {answer(tablet, 'SELECT 1')}")
    tablet.kill()


@case("stuck", "STORE-6")
def tablet_that_went_back_is_mended_later(f):
    """The same tablet works on, and then gets a good link. It must be mended, with all that it wrote before and after going back."""
    tablet = limping_tablet(f).start()
    tablet.heal(Profile(1, 200, 0))
    f.require(until(lambda: (tablet.dir / "damaged").exists(), 30), "set-up: the database was not set aside")
    tablet.cut()
    f.require(until(lambda: not tablet.state(insert(400011, 400011)), 90, 1), "usable: the tablet did not go back")
    tablet.heal()
    f.require(until(lambda: "salvaged the rows" in log(tablet), 120), "mended: it never was")
    comes_back(tablet, 30)
    f.sync()
    found = answer(tablet, "SELECT count(*) FROM readings")
    f.expect(found == [("300011",)] and not listed(tablet), f"durable: {found} of 300011 rows, and {listed(tablet)} is listed")


@case("stuck", "STORE-5")
def copy_that_turns_out_not_to_fit_is_given_up(f):
    """There is room when the tablet sets its database aside, and none a moment later. It must go back, and stay there."""
    tablet = limping_tablet(f)
    with small_disk(f, tablet, int(folder_mb(tablet) * 8)) as disk:
        tablet.start().heal(Profile(1, 200, 0))
        f.require(until(lambda: (tablet.dir / "damaged").exists(), 30), "set-up: the database was not set aside")
        (disk / "other").write_bytes(bytes(shutil.disk_usage(disk).free - (8 << 20)))
        tablet.heal()
        works = until(lambda: not tablet.state(insert(400011, 400011)), 90, 1)
        f.expect(works, f"usable: after 90 s {answer(tablet, 'SELECT 1')}")
        f.expect(not until(lambda: (tablet.dir / "damaged").exists(), 12, 0.2), "usable: it tried again with no more room")


@case("held")
def mending_fits_on_the_documented_disk(f):
    """A disk of four times the folder is enough to be mended."""
    tablet = limping_tablet(f)
    with small_disk(f, tablet, int(folder_mb(tablet) * 4) + 1):
        tablet.start().heal()
        f.expect(until(lambda: "salvaged the rows" in log(tablet), 90), f"mended: {log(tablet).splitlines()[-1]}")


@case("stuck", "STORE-7")
def compaction_at_start_condemns_offline_tablet(f):
    """An offline tablet starts with one bad block of a user's rows, and with a compaction due. It must serve all else."""
    depot, tablet = f.pair(*READINGS)
    tablet.cut()
    tablet.run([insert(1, 20000), insert(20001, 20010)])
    tablet.stop()
    tablet.start().rows(insert(30001, 30010))  # The next start makes a fifth file of this.
    tablet.stop()
    shutil.copytree(tablet.dir, f.dir / "copy", ignore=shutil.ignore_patterns("*.sock"))
    mark = tablet.dir.with_name(f".{tablet.dir.name}.last-run")
    last_run = mark.read_bytes()
    for percent in 5, 10, 20, 30, 40, 50:  # Where the block lies decides how far the start has come when compaction meets it.
        shutil.rmtree(tablet.dir)
        shutil.copytree(f.dir / "copy", tablet.dir)
        mark.write_bytes(last_run)  # Or it would know that its folder is an old copy.
        spoil_rows(tablet, percent)
        tablet.start(wait=False)
        f.require(comes_back(tablet, 20), f"usable: with the bad block {percent}% into the file, {answer(tablet, 'SELECT 1')}")
        tablet.kill()


@case("stuck", "STORE-13")
def two_damaged_depots_wait_for_each_other(f):
    """Both depots of a fleet lose their list of files at once. Every row can be read, so they must come back with no operator."""
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 500)])
    other = f.add("other", [depot])
    f.settle()
    for node in depot, other:
        node.stop()
    for node in depot, other:
        flip(manifest(node), records(manifest(node))[1][0] + 9)
        node.start(wait=False)
    is_back = until(lambda: all(answer(node, "SELECT count(*) FROM readings") == [("500",)] for node in (depot, other)), 90, 0.5)
    f.require(is_back, f"recovers: after 90 s {answer(other, 'SELECT 1')}")
    other.rows(insert(501, 501))
    f.sync()
    f.expect(depot.one("SELECT count(*) FROM readings") == 501 and not listed(depot), "syncs: the depots differ, or list a loss")


@case("stuck", "STORE-13")
def offline_tablet_gets_over_a_bad_footer(f):
    """The tablet cannot open its database, and has no peer. Every row can be read, so its crew must not be locked out."""
    depot, tablet = offline_week(f)
    flip(tables(tablet)[-1], tables(tablet)[-1].stat().st_size - 3)
    tablet.start(wait=False)
    f.require(until(lambda: not tablet.state(insert(4001, 4001)), 90, 0.5), f"usable: after 90 s {answer(tablet, 'SELECT 1')}")
    f.expect(not tablet.one("SELECT siding.reached_depot()"), "reached: the depot has none of its commits")
    tablet.heal()
    f.sync()
    f.expect(depot.one("SELECT count(*) FROM readings") == 4001 and not listed(depot), "durable: rows are missing, or listed")


def two_depots(f):
    depot = f.add("depot")
    depot.run(READINGS + [insert(1, 20000)])
    other = f.add("other", [depot])
    f.settle()
    return depot, other


def mend_each_other(f, depot, other, cannot_start=()):
    """Gives each depot a bad block, and waits until every node has all rows. None may show only some of them meanwhile.

    The first attempt must do it, with no wait that runs out. It takes about 5 s, 3 of which are a pause for a sound peer."""
    for node in depot, other:
        node.stop()
    for node, percent in (depot, 10), (other, 30):
        spoil_rows(node, percent)
        if node in cannot_start:
            flip(manifest(node), records(manifest(node))[1][0] + 9)
        node.start(wait=False)
    for tablet in f.nodes[2:]:
        tablet.heal()

    def is_whole(node):
        found = answer(node, "SELECT count(*), coalesce(sum(length(note)), 0) FROM readings")
        is_as_before = node not in (depot, other) and found == [("0", "0")]
        f.require(isinstance(found, str) or is_as_before or found == [("20000", "640000")], f"whole: {node.name} shows {found}")
        return found == [("20000", "640000")]
    is_mended = lambda: all([is_whole(node) for node in f.nodes]) and all("salvaged the rows" in log(node) for node in (depot, other))  # noqa: E731
    logs = lambda: log(depot) + log(other)  # noqa: E731
    setbacks = lambda: [it for it in ("no new copy could be had", "the offer came to nothing") if it in logs()]  # noqa: E731
    began = now()
    # These looks take 30 s on an idle machine. On a busy one each takes longer, as the mending does.
    for _ in range(150):
        if is_mended() or setbacks():
            break
        time.sleep(0.2)
    f.require(not setbacks() and logs().count("offers it") <= 1, f"mended: not at the first attempt: {setbacks()}")
    f.require(is_mended(), f"mended: not in {now() - began:.0f} s: {answer(depot, 'SELECT 1')} and {answer(other, 'SELECT 1')}")
    f.note(f"mended in {now() - began:.0f} s, by an offer: {'offers it' in logs()}")
    f.expect(until(lambda: not any(listed(node) for node in f.nodes), 60, 0.5), f"listed-rightly: {listed(depot)}")


@case("stuck", "STORE-15")
def two_depots_with_bad_blocks_never_mend_each_other(f):
    """Both depots of a fleet have one bad block, in different rows. Between them they have every row."""
    mend_each_other(f, *two_depots(f))


@case("stuck", "STORE-15")
def two_depots_mend_each_other_although_one_cannot_start(f):
    """The same, and one has a damaged list of files too."""
    depots = two_depots(f)
    mend_each_other(f, *depots, cannot_start=depots[:1])


@case("stuck", "STORE-15")
def two_depots_mend_each_other_although_neither_can_start(f):
    """The same with both."""
    depots = two_depots(f)
    mend_each_other(f, *depots, cannot_start=depots)


@case("stuck", "STORE-15")
def tablet_sees_no_holes_while_its_depots_mend_each_other(f):
    """The same, while a tablet that lacks the rows keeps calling both."""
    depot = f.add("depot")
    depot.run(READINGS)
    other = f.add("other", [depot])
    tablet = f.add("tablet", [depot, other], (1,))
    f.settle()
    tablet.cut()
    depot.rows(insert(1, 20000))
    f.require(until(lambda: other.one("SELECT count(*) FROM readings") == 20000, 60), "set-up: the other depot lacks the rows")
    mend_each_other(f, depot, other)


def enrol_until(node, suits):
    """Gives the node new keys until its id, in hexadecimal, suits. Tells that id."""
    while not suits(found := node.one("SELECT key FROM siding.nodes WHERE is_local")):
        node.stop()
        node.enrol()
    return found


def spoil_rows_and_list(node, percent):
    """The stopped node loses a block of rows, and cannot start."""
    spoil_rows(node, percent)
    flip(manifest(node), records(manifest(node))[1][0] + 9)


@case("stuck", "STORE-130")
def damaged_tablet_keeps_its_depot_from_salvaging(f):
    """A depot has lost its list of files and no row, while a tablet with a higher id waits for its copy. Both must come back."""
    depot = f.add("depot")
    enrol_until(depot, lambda it: it < "8")
    depot.run(READINGS + [insert(1, 20000)])
    tablet = f.add("tablet", [depot], (1,))
    enrol_until(tablet, lambda it: it >= "8")
    f.settle()
    for node in tablet, depot:
        node.stop()
    flip(manifest(depot), records(manifest(depot))[1][0] + 9)
    spoil_rows_and_list(tablet, 10)
    for node in tablet, depot:
        node.start(wait=False)
    is_back = lambda: all(answer(node, "SELECT count(*), sum(length(note)) FROM readings") == [("20000", "640000")] for node in f.nodes)  # noqa: E731
    until(lambda: is_back() or "offers it" in log(depot), 300, 0.5)
    f.require("offers it" not in log(depot), "recovers: the depot has shut its peers out, for an offer that no tablet can take")
    f.expect(is_back(), f"recovers: {answer(depot, 'SELECT 1')} and {answer(tablet, 'SELECT 1')}")


@case("stuck", "STORE-131")
def offer_that_is_cut_short_is_never_taken_again(f):
    """Two depots cannot start. The one that calls makes the offer, and is killed while the other takes it."""
    depot = f.add("depot")
    enrol_until(depot, lambda it: it >= "8")
    depot.run(READINGS + [insert(1, 20000)])
    other = f.add("other", [depot])
    enrol_until(other, lambda it: it < "8")
    f.settle()
    for node in depot, other:
        node.stop()
    other.heal(Profile(0.1, 20, 0))
    for node, percent in (depot, 10), (other, 30):
        spoil_rows_and_list(node, percent)
        node.start(wait=False)
    f.require(until(lambda: "offers it" in log(other) and (depot.dir / "CONDEMNED").exists(), 300), "set-up: no offer was taken")
    other.kill()
    other.heal(LAN)
    other.start(wait=False)
    is_back = lambda: all(answer(node, "SELECT count(*), sum(length(note)) FROM readings") == [("20000", "640000")] for node in f.nodes)  # noqa: E731
    f.expect(until(is_back, 240, 0.5), f"mended: {answer(depot, 'SELECT 1')} and {answer(other, 'SELECT 1')}")


def offline_week(f):
    """A stopped tablet with 80 commits of 50 rows that no peer has, all in one of RocksDB's files."""
    depot, tablet = f.pair(*READINGS)
    tablet.cut()
    tablet.run([insert(50 * n + 1, 50 * n + 50, n) for n in range(80)])
    tablet.stop()
    tablet.start().stop()
    return depot, tablet


def mended(f, tablet):
    tablet.heal()
    tablet.start(wait=False)
    f.require(until(lambda: "salvaged the rows" in log(tablet), 40), "set-up: the damage was not found")
    comes_back(tablet, 30)
    f.sync(seconds=30)
    f.note([line.split("had ")[1].split(" hint")[0] for line in log(tablet).splitlines() if "salvaged the rows" in line])


@case("loss", "STORE-10")
def one_bit_in_a_footer_loses_the_whole_file(f):
    """One bit flips in the last bytes of a file, and every block of rows is sound. The offline work must be saved, or its loss be listed."""
    depot, tablet = offline_week(f)
    flip(tables(tablet)[-1], tables(tablet)[-1].stat().st_size - 3)
    mended(f, tablet)
    rows = depot.one("SELECT count(*) FROM readings")
    f.expect(rows == 4000 or listed(tablet), f"durable: {rows} of 4000 acknowledged rows are left, no conflict is listed, "
             f"and reached_depot() is {tablet.one('SELECT siding.reached_depot()')}")


@case("loss", "STORE-10")
def sound_blocks_of_a_file_with_a_bad_footer_are_all_saved(f):
    """The same bit flips. Listing is enough only for bytes that are gone, so every row must be saved and nothing be listed."""
    depot, tablet = offline_week(f)
    flip(tables(tablet)[-1], tables(tablet)[-1].stat().st_size - 3)
    mended(f, tablet)
    rows = depot.one("SELECT count(*) FROM readings")
    f.expect(rows == 4000 and not listed(depot), f"durable: {rows} of 4000 acknowledged rows are left, and {listed(depot)} is listed")


@case("loss", "STORE-11")
def lost_rows_are_counted_on_the_depot_until_dismissed(f):
    """One block of rows is gone. The depot must say whose, in which table and how many."""
    depot, tablet = offline_week(f)
    spoil_rows(tablet, 20)
    mended(f, tablet)
    lost = 4000 - depot.one("SELECT count(*) FROM readings")
    entries = answer(depot, "SELECT kind, table_name, written_by, row_data->>'lost_writes', jsonb_array_length(row_data->'row_ids') FROM siding.conflicts")
    f.expect(entries == [("incomplete", "readings", "tablet", str(lost), str(lost))], f"listed: {lost} rows are lost, and the depot lists {entries}")
    depot.rows("SELECT siding.dismiss(row_id) FROM siding.conflicts")
    f.sync()
    f.expect(not listed(tablet), f"dismissed: the tablet still lists {listed(tablet)}")


@case("promise", "STORE-11")
def salvage_spreads_torn_transactions_unlisted(f):
    """One bit flips in a block of rows. A transaction that has lost some of its rows must not be shown in part, unless it is listed."""
    depot, tablet = offline_week(f)
    spoil_rows(tablet, 20)
    mended(f, tablet)
    torn = depot.rows("SELECT mm, count(*) FROM readings GROUP BY 1 HAVING count(*) <> 50")
    f.expect(not torn or listed(depot), f"whole: the depot shows (transaction, rows of its 50) = {torn}, and lists nothing")


def damage_both_depots(f, has_unsynced_commit, its_region):
    """The second, which will make the offer, has lost a record of its log, and so its heads. Both are stopped."""
    depot = f.add("depot")
    enrol_until(depot, lambda it: it >= "8")
    depot.run(READINGS + [insert(1, 20000)])
    other = f.add("other", [depot])
    enrol_until(other, lambda it: it < "8")
    f.settle()
    other.stop(), other.start()
    for n in range(20001, 20011):
        depot.rows(insert(n, n))
        f.settle()
    depot.stop()
    if has_unsynced_commit:
        other.rows(f"INSERT INTO readings VALUES (0, {its_region}, 0, 'only in the lost record')")
        other.rows("UPDATE readings SET mm = 1 WHERE id = 20001")
    other.kill()
    path = max((other.dir / "rows").glob("*.log"), key=lambda it: it.stat().st_size)
    lost = records(path)[len(records(path)) // 2]
    if has_unsynced_commit:
        lost = next(it for it in records(path) if b"only in the lost record" in path.read_bytes()[it[0]:it[1]])
    flip(path, lost[0] + 9)
    spoil_rows_and_list(depot, 10)
    return depot, other


def mend_each_other_after_a_lost_record(f, has_unsynced_commit, its_region=1):
    """Gives the depot that has taken the offer."""
    depot, other = damage_both_depots(f, has_unsynced_commit, its_region)
    for node in depot, other:
        node.start(wait=False)
    is_back = lambda: all(answer(node, "SELECT count(*), sum(length(note)) FROM readings") == [("20010", "640320")] for node in f.nodes)  # noqa: E731
    f.require(until(is_back, 300, 0.5), f"mended: {answer(depot, 'SELECT 1')} and {answer(other, 'SELECT 1')}")
    f.require("offers it" in log(other), "set-up: they were mended without an offer")
    f.sync()
    return depot


@case("wrong", "STORE-170")
def loss_stays_listed_after_two_depots_have_mended_each_other(f):
    """The depot that makes the offer has lost a record of its log, and so its heads. The other has every row of that record."""
    depot = mend_each_other_after_a_lost_record(f, has_unsynced_commit=False)
    f.expect(not listed(depot), f"listed-rightly: every row is back, and the depot lists {listed(depot)}")


@case("held", "STORE-170")
def commit_that_neither_depot_can_read_is_listed_after_they_have_mended_each_other(f):
    """The same, but the lost record has a commit that the other depot never got."""
    depot = mend_each_other_after_a_lost_record(f, has_unsynced_commit=True)
    f.expect(listed(depot), "listed-rightly: a commit is lost, and nothing is listed")


@case("held", "STORE-170")
def commit_that_is_lost_with_its_head_is_listed_after_two_depots_have_mended_each_other(f):
    """The same, but no later record has a head of that commit's scope."""
    depot = mend_each_other_after_a_lost_record(f, has_unsynced_commit=True, its_region=2)
    f.expect(listed(depot), "listed-rightly: a commit is lost, and nothing is listed")


def lose_a_depot_once_the_offer_is_taken(f):
    """The lost commit has no head. The link is slow, and is cut before the depot that made the offer can get its own copy."""
    depot, other = damage_both_depots(f, has_unsynced_commit=True, its_region=2)
    other.heal(Profile(1, 20, 0))
    for node in depot, other:
        node.start(wait=False)
    f.require(until(lambda: "salvaged the rows" in log(depot), 300, 0.02), "set-up: no offer was taken")
    other.cut()
    f.require("offers it" in log(other) and "salvaged the rows" not in log(other), "set-up: both have been mended")
    return depot, other


@case("held", "STORE-170")
def lost_commit_is_listed_although_the_depot_that_made_the_offer_is_gone(f):
    depot, other = lose_a_depot_once_the_offer_is_taken(f)
    other.kill()
    losers = depot.ready().rows("SELECT kind, written_by FROM siding.conflicts")
    f.expect(losers == [("incomplete", "other")], f"listed-rightly: a commit is lost, and the depot lists {losers}")


@case("held", "STORE-170")
def lost_commit_is_listed_although_the_depot_that_took_the_offer_is_gone(f):
    depot, other = lose_a_depot_once_the_offer_is_taken(f)
    depot.kill()
    other.kill()
    salvage(f, other)
    losers = other.start().rows("SELECT kind, written_by FROM siding.conflicts")
    f.expect(losers == [("incomplete", "other")], f"listed-rightly: a commit is lost, and the depot lists {losers}")
