"""Strict mode, serial keys over a fleet's life, and long absences."""
import os
import shutil
import signal
import subprocess
import threading
import time

from rig import LAN, Link, Profile, Skip, answer, case, connect, errors, expected_failure, fleet, skewed, until

DAY = 86400
DEFECTS = ["CREATE TABLE defects (id serial PRIMARY KEY, region int NOT NULL, status text)",
           "SELECT siding.set_scope_column('defects', 'region')"]
# The smallint column keeps the values of kinds.id under 2^15, so most tablets have to borrow them.
KINDS = ["CREATE TABLE kinds (id serial PRIMARY KEY)", "CREATE TABLE uses (kind smallint REFERENCES kinds)"]


def restart(node, **changes):
    node.stop()
    for name, value in changes.items():
        setattr(node, name, value)
    node.start()


def back_up(node):
    node.stop()
    shutil.copytree(node.dir, f"{node.dir}.copy")
    node.start()


def restore(node):
    if node.proc.poll() is None:
        node.kill()
    shutil.rmtree(node.dir)
    os.rename(f"{node.dir}.copy", node.dir)
    node.start()


def rebuild(f, depot, peer):
    """The depot loses its folder, and joins again through `peer`."""
    depot.kill()
    depot.peers, depot.links = [peer], {peer.name: Link(f.emu, peer.sync_port, LAN)}
    depot.enrol()
    f.sync()


def add_defects(count):
    return f"INSERT INTO defects (region) SELECT 1 FROM generate_series(1, {count})"


def commit_unconfirmed(f, writer, peer, sql, meanwhile=lambda: None):
    """Cuts the link once the peer has stored the transaction, so that the writer commits it and answers 08007."""
    link, states = writer.links[peer.name], []
    link.heal(Profile(1000, 800, 0))
    client = threading.Thread(target=lambda: states.append(writer.state(sql)))
    with connect(peer.port) as conn:
        client.start()
        until(lambda: conn.execute("SELECT * FROM siding.in_doubt").fetchall() or states, 10, 0.005)
    link.cut(up=True, down=False)
    meanwhile()
    client.join()
    link.cut()
    f.require(states == ["08007"], f"set-up: the commit got {states}")


def strict_pair(f):
    depot = f.add("depot")
    depot.run(DEFECTS + ["INSERT INTO defects VALUES (1, 1, 'open')"])
    writer = f.add("writer", [depot], (1,), flags=["--strict"])
    f.settle()
    return depot, writer


# Serial keys


def replace_depots(f, are_rebuilt):
    first = f.add("depot-1")
    first.run(DEFECTS)
    second = f.add("depot-2", [first])
    f.settle()
    if are_rebuilt:
        rebuild(f, first, second)
        rebuild(f, second, first)
    first.rows("SELECT * FROM siding.create_invites(30, ARRAY['1'])")
    tablet = f.add("tablet", [first], (1,))
    f.sync()
    inserted = until(lambda: not tablet.state(add_defects(1)), 20, 1)
    f.expect(inserted, f"tablet-inserts: while connected to a depot: {answer(tablet, add_defects(1))}")
    taken = answer(second, "SELECT count(nextval('defects_id_seq')) FROM generate_series(1, 300000)")
    f.expect(taken == [("300000",)], f"depot-inserts: {taken}")


@case("stuck", "STRICT-2")
def no_serial_values_after_depots_are_rebuilt(f):
    """Each of two depots loses its folder once and joins again. New tablets, and the depots, must still get serial values."""
    replace_depots(f, are_rebuilt=True)


@case("held")
def serial_values_with_the_first_depots(f):
    """The control: the same with the depots that the fleet began with."""
    replace_depots(f, are_rebuilt=False)


def enrol_many(f, founder_retires):
    founder = f.add("old-server")
    founder.run(DEFECTS)
    depot = f.add("new-server", [founder])
    f.settle()
    if founder_retires:
        founder.stop()
        depot.rows("SELECT siding.revoke('old-server')")
        restart(depot, peers=[], links={})
    depot.rows("SELECT * FROM siding.create_invites(95, ARRAY['1'])")
    for number in range(96, 111):
        tablet = f.add(f"tablet-{number}", [depot], (1,))
        f.sync(tablet)
        inserted = until(lambda: not tablet.state(add_defects(1)), 20, 1)
        f.require(inserted, f"inserts: {tablet.name}, while connected: {answer(tablet, add_defects(1))}")
        time.sleep(1)
        tablet.stop()


@case("stuck", "STRICT-2")
def no_serial_values_after_the_founder_retires(f):
    """The only depot moves to a new server by an invite. The 96th to 110th tablets that it enrols must be able to insert."""
    enrol_many(f, founder_retires=True)


@case("held")
def serial_values_while_the_founder_lives(f):
    """The control: the old server stays."""
    enrol_many(f, founder_retires=False)


def insert_after_restore(f, calls_setval, reset="SELECT setval('jobs_id_seq', max(id)) FROM jobs"):
    depot, tablet = f.pair("CREATE TABLE jobs (id bigserial PRIMARY KEY, title text)")
    insert = "INSERT INTO jobs (title) SELECT 'job' FROM generate_series(1, {})"
    depot.rows(insert.format(100))
    backup = f.dir / "depot.backup"
    subprocess.run([f.opts.bin, "backup", "--data", depot.dir, backup], check=True, capture_output=True)
    depot.rows(insert.format(1000))
    f.sync()
    tablet.cut()
    depot.kill()
    shutil.rmtree(depot.dir)
    subprocess.run([f.opts.bin, "restore", "--data", depot.dir, backup], check=True, capture_output=True)
    depot.start()
    if calls_setval:
        depot.rows(reset)
    depot.rows(insert.format(10))
    tablet.heal()
    f.sync()
    repeated = depot.one("SELECT count(*) - count(DISTINCT id) FROM jobs")
    f.expect(repeated == 0, f"serial-keys: {repeated} of 10 keys were handed out twice")
    refused = [state for _ in range(50) if (state := depot.state(insert.format(1)))]
    f.expect(not refused, f"inserts: after catching up, {len(refused)} of 50 inserts failed with {set(refused)}")


@case("promise", "STRICT-3")
def setval_after_a_restore_repeats_keys(f):
    """The only depot is restored and calls setval(max(id)) before its tablets are back. Its bigserial must not repeat their rows' keys."""
    insert_after_restore(f, calls_setval=True)


@case("promise", "SCHEMA-75")
def restart_above_the_keys_after_a_restore_repeats_keys(f):
    """The same with RESTART WITH the value after the greatest key, which is how an identity column is reset."""
    insert_after_restore(f, calls_setval=True, reset="ALTER SEQUENCE jobs_id_seq RESTART WITH 101")


@case("held")
def restore_without_setval_repeats_nothing(f):
    """The control: no setval."""
    insert_after_restore(f, calls_setval=False)


@case("promise", "STRICT-7")
def restored_founder_repeats_bigserial_keys(f):
    """The only depot is restored, and the day's migration is run again. Its bigserial must not repeat the keys that tablets bring back."""
    depot, tablet = f.pair(*DEFECTS)
    back_up(depot)
    migration = ["CREATE TABLE jobs (id bigserial PRIMARY KEY, title text)",
                 "INSERT INTO jobs (title) SELECT md5(random()::text) FROM generate_series(1, 100)"]
    depot.run(migration)
    f.sync()
    tablet.cut()
    restore(depot)
    depot.run(migration)
    tablet.heal()
    f.sync()
    counts = answer(depot, "SELECT count(*), count(DISTINCT id) FROM jobs")
    f.expect(counts == [("200", "200")], f"serial-keys: rows and distinct keys: {counts}")


def tablet_with_a_loan(f):
    founder = f.add("founder")
    founder.run(DEFECTS + KINDS)
    depot = f.add("depot", [founder])
    tablet = f.add("tablet", [depot], (1,))
    wait_for_loans(f)
    return depot, tablet


def wait_for_loans(f):
    f.settle()
    time.sleep(6)
    f.settle()


def inserts_offline(f, tablet):
    found = answer(tablet, "INSERT INTO kinds DEFAULT VALUES")
    f.expect(found == [], f"inserts-offline: {found}")


@case("promise", "STRICT-8")
def loan_is_lost_with_a_scope(f):
    """A tablet that lives on borrowed values is moved to another region, goes offline and restarts. It must still insert."""
    depot, tablet = tablet_with_a_loan(f)
    depot.rows("SELECT siding.set_scopes('tablet', ARRAY['2'])")
    wait_for_loans(f)
    tablet.cut()
    restart(tablet)
    inserts_offline(f, tablet)


@case("promise", "STRICT-8")
def loan_is_lost_in_a_copy(f):
    """The same for one whose folder is put back from a copy in the field."""
    _, tablet = tablet_with_a_loan(f)
    tablet.cut()
    back_up(tablet)
    restore(tablet)
    inserts_offline(f, tablet)


@case("held")
def loan_outlasts_a_restart(f):
    """The control: it only restarts."""
    _, tablet = tablet_with_a_loan(f)
    tablet.cut()
    restart(tablet)
    inserts_offline(f, tablet)


@case("stuck", "STRICT-9")
def smallint_reference_stops_all_inserts(f):
    """A new table refers by a smallint to a serial that has passed 32,767. As in PostgreSQL, the parent must go on taking rows."""
    depot, tablet = f.pair(KINDS[0], "INSERT INTO kinds SELECT nextval('kinds_id_seq') FROM generate_series(1, 40000)")
    depot.state(KINDS[1])
    f.sync()
    for node in (depot, tablet):
        insert = "INSERT INTO kinds DEFAULT VALUES"
        f.expect(until(lambda: not node.state(insert), 10, 1), f"inserts: {node.name}: {answer(node, insert)}")


@case("promise", "STRICT-10")
def restored_tablet_repeats_a_week_of_keys(f):
    """A tablet is restored from a backup that is 48,000 inserts old, a week of 20 a minute, and works offline. Its keys must be new."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    tablet = f.add("tablet", [f.add("depot", [founder])], (1,))
    tablet.rows(add_defects(1))
    back_up(tablet)
    tablet.rows(add_defects(48000))
    f.sync()
    tablet.cut()
    restore(tablet)
    tablet.rows(add_defects(1000))
    tablet.heal()
    f.sync()
    repeated = founder.one("SELECT count(*) - count(DISTINCT id) FROM defects")
    f.expect(repeated == 0, f"serial-keys: {repeated} of 1000 keys were handed out twice")


# Strict mode


@case("promise", "STRICT-4")
def strict_retry_is_acknowledged_without_peers(f):
    """A strict UPDATE ends in doubt, and the client sends it again while the link is still down. Success must mean that the peer shows it."""
    depot, writer = strict_pair(f)
    update = "UPDATE defects SET status = 'closed' WHERE id = 1"
    commit_unconfirmed(f, writer, depot, update)
    state, shown = writer.state(update), depot.one("SELECT status FROM defects")
    f.expect(state or shown == "closed", f"strict: the commit succeeded, and the required peer shows '{shown}'")


@case("promise", "STRICT-4")
def strict_update_of_relayed_value_skips_peers(f):
    """A cut-off strict depot writes the value that a tablet has just brought it. Success must mean that its peer shows that value."""
    peer = f.add("peer")
    peer.run(DEFECTS + ["INSERT INTO defects VALUES (1, 1, 'open')"])
    writer = f.add("writer", [peer], flags=["--strict"])
    f.settle()
    tablet = f.add("tablet", [writer], (1,))
    f.settle()
    writer.cut()
    update = "UPDATE defects SET status = 'closed' WHERE id = 1"
    tablet.rows(update)
    f.sync(tablet)
    state, shown = writer.state(update), peer.one("SELECT status FROM defects")
    f.expect(state or shown == "closed", f"strict: the commit succeeded, and the required peer shows '{shown}'")


def load_behind_a_quorum(f, lag):
    near = f.add("near")
    near.run(["CREATE TABLE readings (id int, value text)", "CREATE TABLE ticks (n int)"])
    far = f.add("far", [near])
    writer = f.add("writer", [near, far], flags=["--strict", "--strict-quorum", "1", "--strict-timeout-ms", "60000"])
    f.settle()
    far.cut()  # From `near` only: it now hears of everything from the writer.
    writer.links["far"].heal(Profile(4, 20, 0))
    writer.rows("INSERT INTO readings SELECT i, md5(i::text) || md5((-i)::text) FROM generate_series(1, 900000) i")
    done = threading.Event()

    def commit():
        with connect(writer.port) as conn:
            while not done.is_set():
                conn.execute("DO $$ BEGIN FOR i IN 1..20 LOOP INSERT INTO ticks VALUES (i); COMMIT; PERFORM pg_sleep(0.012); END LOOP; END $$")

    clients = [threading.Thread(target=commit) for _ in range(16)]
    for client in clients:
        client.start()
    try:
        has_lagged = until(lambda: writer.one("SELECT count(*) FROM ticks") > lag, 90, 0.5)
        has_lagged = has_lagged and not far.one("SELECT count(*) FROM readings")
        writer.links["far"].heal(Profile(100, 20, 0))
        arrived = until(lambda: far.one("SELECT count(*) FROM readings"), 60, 1)
        f.require(arrived, f"catches-up: {far.one('SELECT count(*) FROM siding.in_doubt')} copies in doubt; {errors(writer)}")
        if not has_lagged:
            raise Skip("the peer has caught up, but this machine commits too slowly for it to have lagged that far")
    finally:
        done.set()
        for client in clients:
            client.join()


@case("stuck", "STRICT-5")
def strict_peer_that_lags_is_cut_off(f):
    """A bulk load puts a peer outside the quorum 20,000 strict commits behind. Once its link is fast it must catch up, while commits go on."""
    load_behind_a_quorum(f, lag=20000)


@case("held")
def strict_peer_that_lags_less_catches_up(f):
    """The control: it is 5,000 commits behind."""
    load_behind_a_quorum(f, lag=5000)


@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_for_a_restored_writer(f):
    """A commit gets 08007, 'do not run it again', and its writer is restored. The peer must show it or keep it in doubt."""
    depot, writer = strict_pair(f)
    back_up(writer)
    commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (2, 1, 'new')")
    writer.kill()
    writer.heal(LAN)
    restore(writer)
    f.sync()
    time.sleep(3)
    is_kept = depot.rows("SELECT * FROM siding.in_doubt") or depot.rows("SELECT * FROM defects WHERE id = 2")
    f.expect(is_kept, "durable: the only copy of a committed transaction was thrown away")


@case("wrong", "STRICT-12")
def unconfirmed_commit_notifies_nobody(f):
    """A transaction that gets 08007 is committed and visible, so its NOTIFY must be delivered."""
    depot, writer = strict_pair(f)
    with connect(writer.port) as listener:
        listener.execute("LISTEN work")
        commit_unconfirmed(f, writer, depot, "UPDATE defects SET status = 'closed'; NOTIFY work")
        f.require(writer.one("SELECT status FROM defects") == "closed", "set-up: the transaction is not visible")
        f.expect(list(listener.notifies(timeout=3, stop_after=1)), "notify: the listener heard nothing")


# Long absences


def return_with_a_new_invite(f, days):
    depot, tablet = f.pair(*DEFECTS)
    tablet.cut()
    tablet.rows(add_defects(10))
    depot.rows("SELECT siding.revoke('tablet')")
    restart(tablet, invite=depot.one("SELECT siding.create_invite(ARRAY['1'])"))
    for node in (depot, tablet):
        restart(node, env=skewed(days * DAY))
    tablet.heal()
    tablet.sync(8)
    restart(tablet, invite=depot.one("SELECT siding.create_invite(ARRAY['1'])"))
    delivered = until(lambda: depot.one("SELECT count(*) FROM defects") == 10, 30, 0.5)
    f.expect(delivered, f"delivers: with a fresh invite in --join: {errors(tablet)}")


@case("stuck", "STRICT-6")
def expired_new_invite_shuts_a_tablet_out(f):
    """A revoked tablet is given a new invite, and next connects eight days later. One more invite must let it deliver its work."""
    return_with_a_new_invite(f, days=8)


@case("held")
def new_invite_in_time_lets_a_tablet_in(f):
    """The control: it connects after six days."""
    return_with_a_new_invite(f, days=6)


def return_to_a_new_server(f, days):
    old = f.add("old-server")
    old.run(DEFECTS)
    tablet = f.add("tablet", [old], (1,))
    f.settle()
    tablet.cut()
    tablet.rows(add_defects(10))
    new = f.add("new-server", [old])
    f.sync(new)
    old.stop()
    new.rows("SELECT siding.revoke('old-server')")
    restart(new, peers=[], links={}, env=skewed(days * DAY))
    restart(tablet, peers=[new], links={new.name: Link(f.emu, new.sync_port, LAN)}, env=skewed(days * DAY))
    delivered = until(lambda: new.one("SELECT count(*) FROM defects") == 10, 30, 0.5)
    f.expect(delivered, f"delivers: {errors(tablet)}")


@case("stuck", "STRICT-1")
def tablet_is_refused_for_greeting_the_new_depot(f):
    """The depot moves to a new server while a tablet is away, and the old one is revoked. Back 31 days later, the tablet must deliver."""
    return_to_a_new_server(f, days=31)


@case("held")
def tablet_greets_the_new_depot_in_time(f):
    """The control: it is back after 29 days."""
    return_to_a_new_server(f, days=29)


def meet_a_mate(f, is_distrusted):
    founder = f.add("founder")
    founder.run(DEFECTS)
    depot = f.add("depot", [founder])
    tablet = f.add("tablet", [founder], (1,))
    f.settle()
    tablet.cut()
    tablet.rows(add_defects(10))

    mate = f.add("mate", [depot], (1,), start=False)
    mate.sync_port = fleet.free_port()
    mate.enrol()
    f.sync(mate, depot)
    mate.cut()
    depot.stop()  # The founder has all that it ever signed.
    founder.rows("SELECT siding.revoke('depot')")
    if is_distrusted:
        founder.rows("SELECT siding.distrust('depot')")

    to_founder = tablet.links
    restart(tablet, links={mate.name: Link(f.emu, mate.sync_port, LAN)})
    f.sync(tablet)
    mate.stop()
    restart(tablet, links=to_founder)
    tablet.heal()
    delivered = until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 30, 0.5)
    f.expect(delivered, f"delivers: {errors(tablet)}")


@case("stuck", "STRICT-1")
def tablet_is_refused_for_greeting_a_mate(f):
    """In the field a tablet meets a mate whom all depots know, and whose inviter is then distrusted. Its work must still be delivered."""
    meet_a_mate(f, is_distrusted=True)


@case("held")
def tablet_greets_a_mate_of_a_revoked_depot(f):
    """The control: the inviter is only revoked."""
    meet_a_mate(f, is_distrusted=False)


def outlive_the_inviter(f, days=0, is_distrusted=False, changes_schema=False):
    """A depot enrols a crew while it is cut off, and is lost. One of the crew returns to the founder with a new invite."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    depot = f.add("depot", [founder])
    f.settle()
    founders_invite = founder.one("SELECT siding.create_invite(ARRAY['1'])")
    depot.cut()
    restart(depot)
    depot.rows("SELECT * FROM siding.create_invites(5, ARRAY['1'])")
    if changes_schema:
        depot.rows("CREATE TABLE forged (id int)")
    mate = f.add("mate", [depot], (1, 2))
    guest = f.add("guest", [depot], (1,), start=False)
    guest.invite = founders_invite
    guest.start()
    tablet = f.add("tablet", [depot], (1,))
    mate.rows(add_defects(3))
    f.sync(mate, guest, tablet)
    depot.kill()
    tablet.rows(add_defects(10))
    founder.rows("SELECT siding.revoke('depot')")
    if is_distrusted:
        founder.rows("SELECT siding.distrust('depot')")
    restart(founder, env=skewed(days * DAY))
    for node in (tablet, mate):
        node.stop()
        node.peers, node.links, node.env = [founder], {founder.name: Link(f.emu, founder.sync_port, LAN)}, skewed(days * DAY)
    tablet.invite = founder.one("SELECT siding.create_invite(ARRAY['1'])")
    tablet.start()
    return founder, tablet, mate


def expect_only_the_work_arrives(f, founder, tablet, mate):
    f.require(until(lambda: founder.one("SELECT count(*) FROM defects") == 13, 60, 0.5), f"delivers: {errors(tablet)}")
    f.sync(tablet)
    f.expect(not tablet.state(add_defects(1)), "inserts: after joining again")
    mate.start()
    f.expect(not mate.sync(5), "refused: the lapsed depot's invite has let a node in")
    restart(mate, invite=founder.one("SELECT siding.create_invite(ARRAY['1', '2'])"))
    f.expect(until(lambda: answer(mate, "SELECT count(*) FROM defects") == [("14",)], 60, 0.5), f"joins: {errors(mate)}")


@case("stuck", "STRICT-20")
def crew_of_a_distrusted_depot_delivers(f):
    """The lost depot is distrusted. Its enrolments, which no other depot has, must not shut out a tablet with a new invite."""
    expect_only_the_work_arrives(f, *outlive_the_inviter(f, is_distrusted=True))


@case("stuck", "STRICT-20")
def crew_of_a_lapsed_depot_delivers(f):
    """The same when the tablet returns 31 days after the depot was revoked."""
    expect_only_the_work_arrives(f, *outlive_the_inviter(f, days=31))


@case("held")
def control_schema_of_a_distrusted_depot_is_refused(f):
    """A change of the schema that only the distrusted depot's crew has is still refused."""
    founder, tablet, _ = outlive_the_inviter(f, is_distrusted=True, changes_schema=True)
    f.expect(until(lambda: "lapsed" in str(errors(tablet)), 60, 0.5), f"refused: {errors(tablet)}")
    f.expect(founder.state("TABLE forged") == "42P01", "refused: the founder has taken the table")


@case("stuck", "STRICT-21")
def revoked_node_that_only_listens_takes_its_invite_up(f):
    """A depot that calls nobody is revoked, and started with a new invite. It must join when it is called."""
    hub = f.add("hub")
    hub.run(DEFECTS)
    depot = f.add("depot", [hub])
    f.settle()
    hub.stop()
    depot.rows("SELECT siding.revoke('hub')")
    hub.invite = depot.one("SELECT siding.create_invite()")
    hub.start()
    hub.rows(add_defects(10))
    f.expect(until(lambda: depot.one("SELECT count(*) FROM defects") == 10, 60, 0.5), f"delivers: {errors(depot)}")


def replace_sequence(f, table):
    depot, tablet = f.pair(table)
    tablet.cut()
    tablet.rows("INSERT INTO notes (body) SELECT 'offline' FROM generate_series(1, 3000)")
    depot.run(["CREATE SEQUENCE fresh AS integer OWNED BY notes.id", "ALTER TABLE notes ALTER id SET DEFAULT nextval('fresh')"])
    tablet.heal()
    f.sync()
    state = tablet.state("INSERT INTO notes (body) SELECT 'back' FROM generate_series(1, 100)")
    counts = answer(tablet, "SELECT count(*), count(DISTINCT id) FROM notes")
    f.expect(counts == [("3100", "3100")], f"serial-keys: rows and distinct keys: {counts}, after {state}")


@case("promise", "SCHEMA-12")
def new_default_repeats_keys(f):
    """A column is given another sequence, with no setval. A tablet must not be given the keys that it took offline again."""
    replace_sequence(f, "CREATE TABLE notes (id serial PRIMARY KEY, body text)")


@case("promise", "SCHEMA-12")
def new_default_repeats_keys_without_an_index(f):
    """The same for a column that no index begins with."""
    replace_sequence(f, "CREATE TABLE notes (id serial, body text, PRIMARY KEY (body, id))")


@case("promise", "SCHEMA-12")
def new_default_repeats_the_founders_keys(f):
    """The same when another depot replaces the sequence, and the founder has gone on counting 1, 2, 3 meanwhile."""
    founder = f.add("founder")
    founder.run(["CREATE TABLE notes (id serial PRIMARY KEY)", "INSERT INTO notes DEFAULT VALUES"])
    depot = f.add("depot", [founder])
    f.settle()
    depot.cut()
    founder.rows("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 1000)")
    depot.run(["CREATE SEQUENCE fresh AS integer OWNED BY notes.id", "ALTER TABLE notes ALTER id SET DEFAULT nextval('fresh')",
               "SELECT setval('fresh', max(id)) FROM notes"])
    depot.heal()
    f.sync()
    found = answer(founder, "INSERT INTO notes DEFAULT VALUES RETURNING id")
    f.expect(found == [("1002",)], f"serial-keys: {found}")


def expect_new_keys_after_a_restore(f, change, lost_change=(), count=10):
    """A founder is restored, and makes `change` and takes `count` keys before it has caught up. Its original had made `lost_change`."""
    depot, tablet = f.pair("CREATE TABLE kinds (id smallserial PRIMARY KEY)", "INSERT INTO kinds DEFAULT VALUES")
    back_up(depot)
    depot.run([*lost_change, "INSERT INTO kinds SELECT FROM generate_series(1, 100)"])
    f.settle()
    tablet.cut()
    restore(depot)
    depot.run([*change, f"INSERT INTO kinds SELECT FROM generate_series(1, {count})"])
    tablet.heal()
    f.settle()
    repeated = depot.one("SELECT count(*) - count(DISTINCT id) FROM kinds")
    f.expect(repeated == 0, f"serial-keys: {repeated} of {count} keys were handed out twice")


@case("promise", "SCHEMA-94")
def restored_founder_repeats_small_keys_in_a_new_sequence(f):
    """A founder is restored, and gives a smallserial a new sequence before it has caught up. Its keys must be new."""
    expect_new_keys_after_a_restore(f, ["CREATE SEQUENCE fresh", "ALTER TABLE kinds ALTER id SET DEFAULT nextval('fresh')",
                                        "SELECT setval('fresh', max(id)) FROM kinds"])


@case("promise", "SCHEMA-94")
def restored_founder_repeats_keys_after_widening_them_again(f):
    """The same where it runs the migration again that had made a smallserial wider."""
    widen = ["INSERT INTO kinds DEFAULT VALUES", "ALTER TABLE kinds ALTER id TYPE int", "ALTER SEQUENCE kinds_id_seq AS int"]
    expect_new_keys_after_a_restore(f, widen, lost_change=widen)


@case("promise", "SCHEMA-94")
def restored_founder_repeats_small_keys_at_the_end_of_the_range(f):
    """The same with no change, where it takes more keys than lie between its jump and the end of the range."""
    expect_new_keys_after_a_restore(f, [], count=180)


@case("promise", "SCHEMA-12")
def redefined_sequence_repeats_a_tablets_keys(f):
    """A sequence is made to start where an offline tablet is counting. The founder must pass over those keys once it has them."""
    depot, tablet = f.pair("CREATE TABLE notes (id serial PRIMARY KEY)")
    tablet.cut()
    tablet.rows("INSERT INTO notes SELECT nextval('notes_id_seq') FROM generate_series(1, 100)")
    first = tablet.one("SELECT min(id) FROM notes")
    depot.rows(f"ALTER SEQUENCE notes_id_seq START {first} RESTART")
    tablet.heal()
    f.sync()
    found = answer(depot, "INSERT INTO notes DEFAULT VALUES RETURNING id")
    f.expect(found == [(str(first + 100),)], f"serial-keys: {found}")


@case("wrong", "STRICT-31")
def founder_obeys_restart_and_setval_below_loaded_keys(f):
    """Keys are loaded by hand, and the founder restarts before it has used their sequences. It must then count from where it is told to."""
    depot, _ = f.pair(*(f"CREATE TABLE {name} (id serial PRIMARY KEY); INSERT INTO {name} SELECT generate_series(1, 50)" for name in "ab"))
    restart(depot)
    depot.run(["ALTER SEQUENCE a_id_seq RESTART", "SELECT setval('b_id_seq', 10)"])
    found = answer(depot, "SELECT nextval('a_id_seq'), nextval('b_id_seq')")
    f.expect(found == [("1", "11")], f"obeys-setval: {found}")


@expected_failure
@case("stuck", "STRICT-32")
def disowned_tablet_delivers_a_scope_that_its_new_invite_lacks(f):
    """Only a distrusted depot knew of a tablet. Its new invite is for another region, and it must deliver its work in the old one."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    depot = f.add("depot", [founder])
    f.settle()
    depot.cut()
    tablet = f.add("tablet", [depot], (1,))
    depot.kill()
    tablet.rows(add_defects(10))
    founder.run(["SELECT siding.revoke('depot')", "SELECT siding.distrust('depot')"])
    tablet.links = {"founder": fleet.Link(f.emu, founder.sync_port, LAN)}
    restart(tablet, invite=founder.one("SELECT siding.create_invite(ARRAY['2'])"))
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 10, 0.5), f"delivers: {errors(tablet)}")


@case("stuck", "STRICT-22")
def tablet_with_a_distrusted_depots_schema_cannot_deliver(f):
    """A tablet has a change of the schema that only its distrusted depot knew of. With a new invite it must deliver its own rows, without that change."""
    founder, tablet, _ = outlive_the_inviter(f, is_distrusted=True, changes_schema=True)
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") >= 10, 20, 0.5), f"delivers: {errors(tablet)}")
    f.expect(founder.state("TABLE forged") == "42P01", "refused: the founder has taken the table")


def carry_late_changes(f, *changes, tells_mate=False, scopes=(1,), meanwhile=lambda founder, tablet: None):
    """A tablet has changes that only its depot knew of, and is pointed at the founder, which distrusts that depot."""
    founder = f.add("founder")
    founder.run(DEFECTS + ["CREATE TABLE limits (id int, speed int)"])
    depot = f.add("depot", [founder])
    tablet = f.add("tablet", [depot], scopes)
    mate = f.add("mate", [depot], (1,))
    f.settle()
    depot.cut()
    depot.run(changes)
    f.sync(tablet, *[mate] * tells_mate)
    depot.kill()
    founder.run(["SELECT siding.revoke('depot')", "SELECT siding.distrust('depot')"])
    meanwhile(founder, tablet)
    restart(tablet, peers=[founder], links={founder.name: Link(f.emu, founder.sync_port, LAN)})
    f.require(until(lambda: "lapsed" in str(errors(tablet)), 60, 0.2), f"refused: {errors(tablet)}")
    return founder, tablet


@case("stuck", "STRICT-22")
def tablet_with_a_distrusted_depots_other_changes_cannot_deliver(f):
    """A tablet has its distrusted depot's revocation, setval and new depot. It delivers its rows, across restarts, and none of those."""
    changes = ["SELECT siding.revoke('mate')", "SELECT setval('defects_id_seq', 5000)", "SELECT siding.create_invite()"]
    founder, tablet = carry_late_changes(f, *changes)
    for count, restarted in (10, founder), (20, tablet), (30, tablet):
        tablet.rows(add_defects(10))
        f.require(until(lambda: founder.one("SELECT count(*) FROM defects") == count, 60, 0.2), f"delivers: {errors(tablet)}")
        restart(restarted)
    f.expect(founder.one("SELECT nextval('defects_id_seq')") < 5000, "refused: the founder has taken the setval")
    founder.rows("INSERT INTO defects (region, status) VALUES (1, 'down')")
    f.expect(until(lambda: tablet.rows("SELECT FROM defects WHERE status = 'down'"), 60, 0.2), "receives: the founder's row")


@case("stuck", "STRICT-22")
def tablet_with_a_distrusted_depots_schema_never_calls_its_work_safe(f):
    """Its rows have passed the change that the founder refuses. It must say that a depot has them."""
    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)")
    tablet.rows(add_defects(10))
    f.require(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60, 0.2), "reached_depot: false, although the founder has all")


@case("stuck", "STRICT-22")
def work_that_has_passed_a_late_change_is_safe_only_when_it_is(f):
    """Each time that the tablet calls its work safe, the founder has it: after restarts, and after the founder has been restored."""
    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)")
    is_safe = lambda: tablet.one("SELECT siding.reached_depot()")
    back_up(founder)
    for count, fault in enumerate([lambda: None, lambda: restart(tablet), lambda: restart(founder), lambda: restore(founder)], 1):
        fault()
        tablet.run([add_defects(1), f"INSERT INTO limits VALUES ({count})", f"UPDATE defects SET status = '{count}'"])
        f.require(until(is_safe, 60, 0.01), f"reached_depot: false in turn {count}; {errors(tablet)}")
        found = founder.rows(f"SELECT (SELECT count(*) FROM defects WHERE status = '{count}'), count(*) FROM limits")
        f.expect(found == [(count, count)], f"reached_depot: true in turn {count}, and the founder has {found}")
    tablet.run(["INSERT INTO forged VALUES (1)", "INSERT INTO limits VALUES (0)"])
    f.require(until(lambda: founder.rows("SELECT FROM limits WHERE id = 0"), 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect(not until(is_safe, 2), "reached_depot: true, although a row waits for its table")


@case("stuck", "STRICT-22")
def tablet_with_a_distrusted_depots_move_cannot_deliver(f):
    """A tablet has a row that only its distrusted depot knew to have moved. It must deliver its own rows."""
    founder, tablet = carry_late_changes(f, "INSERT INTO defects (region) VALUES (2)", "UPDATE defects SET region = 1")
    tablet.rows(add_defects(10))
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.2), f"delivers: {errors(tablet)}")


@case("stuck", "STRICT-80")
def demoted_depot_cannot_deliver_past_a_late_change(f):
    """A depot has a table that only a distrusted one knew of, and is made a tablet while it is away. It must deliver its own rows."""
    def demote(founder, carrier):
        carrier.rows(add_defects(10))
        founder.rows("SELECT siding.set_scopes('tablet', ARRAY['1'])")

    founder, carrier = carry_late_changes(f, "CREATE TABLE forged (id int)", scopes=None, meanwhile=demote)
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.2), f"delivers: {errors(carrier)}")


@case("stuck", "STRICT-81")
def tablets_own_move_cannot_pass_a_late_change(f):
    """A tablet has such a table, and hands a defect from one of its regions to the other. That must be delivered too."""
    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)", scopes=(1, 2))
    tablet.rows(add_defects(1))
    f.require(until(lambda: founder.rows("TABLE defects"), 60, 0.2), f"set-up: {errors(tablet)}")
    tablet.rows("UPDATE defects SET region = 2")
    f.expect(until(lambda: founder.rows("SELECT region FROM defects") == [(2,)], 60, 0.2), f"delivers: {errors(tablet)}")


@case("stuck", "STRICT-81")
def edit_of_a_moved_row_passes_a_late_change(f):
    """The tablet moves a row in one transaction with an unscoped insert, and edits it afterwards."""
    def work(founder, tablet):
        tablet.run([add_defects(1), "UPDATE defects SET region = 2; INSERT INTO limits VALUES (1, 80)", "UPDATE defects SET status = 'seen'"])

    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)", "SELECT siding.revoke('mate')", scopes=(1, 2), meanwhile=work)
    query = "SELECT region, status, speed FROM defects, limits"
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect((found := founder.rows(query)) == [(2, "seen", 80)], f"delivers: the founder has {found}")
    f.expect(founder.state("TABLE forged") == "42P01", "refused: the founder has taken the table")
    f.expect(not (listed := founder.rows("TABLE siding.conflicts")), f"listed: {listed}")
    founder.rows("SELECT siding.set_all_scopes('depot')")
    f.require(until(lambda: not founder.state("TABLE forged"), 60, 0.2), f"accepted: {errors(tablet)}")
    f.agree([founder, tablet], [query, "TABLE siding.conflicts"])


@case("stuck", "STRICT-81")
def mates_work_passes_a_late_change_and_the_distrusted_depots_does_not(f):
    """The tablet carries a mate's row in one region and the distrusted depot's in another. Both had written there before."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    depot = f.add("depot", [founder])
    tablet, mate = f.add("tablet", [depot], (1, 2)), f.add("mate", [depot], (1,))
    insert = "INSERT INTO defects (region, status) VALUES (%s, %s)"
    depot.rows(insert, [2, "early"])
    mate.rows(insert, [1, "early"])
    f.settle()
    depot.cut()
    depot.rows("CREATE TABLE forged (id int)")
    depot.rows(insert, [2, "forged"])
    mate.rows(insert, [1, "late"])
    f.sync(mate)
    f.sync(tablet)
    depot.kill()
    founder.run(["SELECT siding.revoke('depot')", "SELECT siding.distrust('depot')"])
    restart(tablet, peers=[founder], links={founder.name: Link(f.emu, founder.sync_port, LAN)})
    news = lambda: founder.rows("SELECT status FROM defects WHERE status <> 'early'")
    f.require(until(news, 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect(news() == [("late",)], f"refused: the founder has {news()}")


@expected_failure
@case("stuck", "STRICT-100")
def move_cannot_pass_beside_a_row_that_rests_on_a_late_change(f):
    """The tablet has filled the refused table, and then moves a row that has nothing to do with it. The move must be delivered."""
    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)", scopes=(1, 2))
    tablet.run(["INSERT INTO forged VALUES (1)", add_defects(1)])
    f.require(until(lambda: founder.rows("TABLE defects"), 60, 0.2), f"set-up: {errors(tablet)}")
    tablet.rows("UPDATE defects SET region = 2")
    f.expect(until(lambda: founder.rows("SELECT region FROM defects") == [(2,)], 10, 0.2), f"delivers: {errors(tablet)}")


@case("held", "STRICT-81")
def move_waits_with_a_row_that_rests_on_a_late_change(f):
    """The move is in one transaction with a row of the refused table. The founder must not show it alone."""
    founder, tablet = carry_late_changes(f, "CREATE TABLE forged (id int)", scopes=(1, 2))
    tablet.run([add_defects(1), "UPDATE defects SET region = 2; INSERT INTO forged VALUES (1)", "INSERT INTO limits VALUES (1, 80)"])
    f.require(until(lambda: founder.rows("TABLE limits"), 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect(not until(lambda: founder.rows("SELECT FROM defects WHERE region = 2"), 2, 0.1), "whole: the founder shows the move")
    f.expect(not tablet.one("SELECT siding.reached_depot()"), "safe: the tablet says that a depot has its work")


@case("held", "STRICT-81")
def rows_of_a_late_changes_own_transaction_do_not_pass_it(f):
    """The distrusted depot wrote rows in the transaction of its change. The founder must not show those alone."""
    founder, tablet = carry_late_changes(f, f"CREATE TABLE forged (id int); {add_defects(1)}")
    tablet.rows("INSERT INTO limits VALUES (1, 80)")
    f.require(until(lambda: founder.rows("TABLE limits"), 60, 0.2), f"delivers: {errors(tablet)}")
    f.expect(not until(lambda: founder.rows("TABLE defects"), 2, 0.1), "whole: the founder shows half a transaction")


@case("wrong", "STRICT-22")
def rows_that_rest_on_a_distrusted_depots_schema_wait_for_it(f):
    """What the founder would misread or show in part stays on the tablet, which does not call it safe, until the depot is trusted again."""
    changes = ["ALTER TABLE defects ADD depth int", "ALTER TABLE limits ALTER speed TYPE int USING speed * 2", "CREATE TABLE late (id int)"]
    founder, tablet = carry_late_changes(f, *changes)
    tablet.run(["INSERT INTO limits VALUES (1, 100)", "INSERT INTO defects (region, depth) VALUES (1, 3)",
                "INSERT INTO late VALUES (1); INSERT INTO limits VALUES (2, NULL)", "INSERT INTO limits VALUES (3, NULL)"])
    f.require(until(lambda: founder.rows("TABLE limits"), 60, 0.2), f"delivers: {errors(tablet)}")
    shown = founder.rows("SELECT id FROM limits UNION ALL SELECT id FROM defects")
    f.expect(shown == [(3,)], f"whole: the founder shows {shown}")
    f.expect(not tablet.one("SELECT siding.reached_depot()"), "safe: the tablet says that a depot has its work")
    f.expect("lapsed" in str(errors(founder)), f"explained: {errors(founder)}")
    founder.rows("SELECT siding.set_all_scopes('depot')")
    f.require(until(lambda: tablet.one("SELECT siding.reached_depot()"), 60, 0.2), f"delivers: {errors(tablet)}")
    f.agree([founder, tablet], ["TABLE limits ORDER BY id", "TABLE defects ORDER BY id", "TABLE late"])


def snapshot_disk(node):
    """Copies the folder as it is at one moment, while the node runs."""
    node.proc.send_signal(signal.SIGSTOP)
    os.waitpid(node.proc.pid, os.WUNTRACED)
    shutil.copytree(node.dir, f"{node.dir}.snapshot")
    node.proc.send_signal(signal.SIGCONT)


def revert_disk(node):
    """The file by which a folder knows that it is a copy stays the same one, as with a snapshot of the whole disk."""
    node.kill()
    for path in list(node.dir.rglob("*")):
        if path.is_file() and not os.path.exists(f"{node.dir}.snapshot/{path.relative_to(node.dir)}"):
            path.unlink()
    shutil.copytree(f"{node.dir}.snapshot", node.dir, dirs_exist_ok=True, ignore=shutil.ignore_patterns("ORIGINAL-*"))


@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_after_a_disk_snapshot(f):
    """A commit gets 08007, and its writer's disk goes back to a snapshot of the same run. The peer must show it or keep it in doubt."""
    depot, writer = strict_pair(f)
    f.require(not writer.state("INSERT INTO defects VALUES (2, 1, 'before')"), "set-up: the first commit was refused")
    f.require(until(lambda: not depot.rows("TABLE siding.in_doubt"), 30), "set-up: the first commit is still in doubt")
    snapshot_disk(writer)
    commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (3, 1, 'new')")
    revert_disk(writer)
    writer.heal(LAN)
    writer.start()
    is_gone = lambda: not depot.rows("TABLE siding.in_doubt") and not depot.rows("SELECT * FROM defects WHERE id = 3")
    settle = "SELECT siding.settle(id, true) FROM siding.in_doubt"
    # It is refused while the writer is connected and has yet to say that it has forgotten.
    until(lambda: not depot.state(settle), 60)
    f.expect(not is_gone(), "durable: the only copy of a committed transaction was thrown away")


def take_keys(node, count):
    return {key for key, in node.rows(f"SELECT nextval('defects_id_seq') FROM generate_series(1, {count})")}


@expected_failure
@case("loss", "STRICT-11")
def unconfirmed_commit_is_dropped_after_a_snapshot_in_its_midst(f):
    """The same with a snapshot that is taken while the writer waits for its peer to store the transaction."""
    depot, writer = strict_pair(f)
    commit_unconfirmed(f, writer, depot, "INSERT INTO defects VALUES (3, 1, 'new')", lambda: snapshot_disk(writer))
    revert_disk(writer)
    writer.heal(LAN)
    writer.start()
    is_kept = not until(lambda: not depot.rows("TABLE siding.in_doubt"), 60)
    if writer.rows("SELECT * FROM defects WHERE id = 3"):
        raise Skip("the snapshot was taken after the commit")
    f.expect(is_kept, "durable: the only copy of a committed transaction was thrown away")


@case("held", "STRICT-11")
def crash_in_the_midst_of_a_commit_leaves_nothing_in_doubt(f):
    """The writer is killed where the last case takes its snapshot. It comes back with the same disk as there, and the copy must go."""
    depot, writer = strict_pair(f)
    writer.heal(Profile(1000, 800, 0))
    client = threading.Thread(target=writer.state, args=["INSERT INTO defects VALUES (3, 1, 'new')"])
    with connect(depot.port) as conn:
        client.start()
        until(lambda: conn.execute("TABLE siding.in_doubt").fetchall() or not client.is_alive(), 60, 0.005)
    writer.kill()
    client.join()
    writer.heal(LAN)
    writer.start()
    f.expect(until(lambda: not depot.rows("TABLE siding.in_doubt"), 60), "settles: the copy waits for an operator")
    f.agree([depot, writer], ["TABLE defects ORDER BY id"])


@case("promise", "STRICT-10")
def keys_that_a_disk_snapshot_repeats_are_listed(f):
    """An offline tablet cannot know what it delivered after a snapshot of its disk. Its repeats are listed, and end once it has synced."""
    depot, tablet = f.pair(*DEFECTS)
    snapshot_disk(tablet)
    tablet.rows(add_defects(100))
    f.sync()
    tablet.cut()
    revert_disk(tablet)
    tablet.start().rows(add_defects(10))
    tablet.heal()
    f.settle()
    tablet.rows(add_defects(200))
    f.sync()
    shared = depot.one("SELECT count(*) FROM defects WHERE id IN (SELECT id FROM defects GROUP BY id HAVING count(*) > 1)")
    f.expect(shared <= 20 and depot.one("SELECT count(*) FROM defects") == 310, f"serial-keys: {shared} rows share a key")
    count_listed = lambda: depot.one("SELECT count(*) FROM siding.conflicts WHERE kind = 'unique'")
    f.expect(until(lambda: count_listed() == shared, 60, 0.2), f"listed: {count_listed()} of {shared} rows")


@expected_failure
@case("promise", "STRICT-10")
def tablet_repeats_keys_after_a_disk_snapshot(f):
    """An offline tablet's disk goes back to a snapshot. Its serial values must be new."""
    _, tablet = f.pair(*DEFECTS)
    tablet.cut()
    snapshot_disk(tablet)
    taken = take_keys(tablet, 20_000)
    revert_disk(tablet)
    repeated = taken & take_keys(tablet.start(), 1000)
    f.expect(not repeated, f"serial-keys: {len(repeated)} of 1000 keys were handed out twice")


@expected_failure
@case("promise", "STRICT-10")
def tablet_repeats_keys_after_a_second_restore(f):
    """An offline tablet is twice restored from one copy, and takes 100,000 serial values each time. They must all differ."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    tablet = f.add("tablet", [f.add("depot", [founder])], (1,))
    tablet.cut()
    back_up(tablet)
    shutil.copytree(f"{tablet.dir}.copy", f"{tablet.dir}.spare")
    restore(tablet)
    taken = take_keys(tablet, 100_000)
    os.rename(f"{tablet.dir}.spare", f"{tablet.dir}.copy")
    restore(tablet)
    repeated = taken & take_keys(tablet, 100_000)
    f.expect(not repeated, f"serial-keys: {len(repeated)} of 100,000 keys were handed out twice")


@case("stuck", "PHOTO-50")
def second_tablet_leaves_out_a_late_change(f):
    """The founder holds one tablet's batch for a distrusted depot's change. Its mate, which is not asked for that change again, must deliver too."""
    changes = ["CREATE TABLE forged (id int)", "INSERT INTO defects (region, status) SELECT 1, md5(i::text) FROM generate_series(1, 60000) i"]
    founder, tablet = carry_late_changes(f, *changes, tells_mate=True)
    mate = f.nodes[-1]
    mate.rows(add_defects(10))
    restart(mate, peers=[founder], links={founder.name: Link(f.emu, founder.sync_port, LAN)})
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.2), f"delivers: {errors(mate)}")


@case("stuck", "PHOTO-50")
def late_change_beside_half_a_transaction(f):
    """A tablet has a distrusted depot's revocation, and half of one of its transactions. It must deliver its own rows without a release."""
    founder, tablet = carry_late_changes(f, "SELECT siding.revoke('mate')", "INSERT INTO defects (region) VALUES (1), (2)")
    tablet.rows(add_defects(10))
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.2), f"delivers: {errors(tablet)}")


@case("hole", "STRICT-22")
def late_move_stays_refused_after_a_restart_and_a_release(f):
    """A large batch with a distrusted depot's moves is held on the founder's disk. They must show only once that depot is trusted again."""
    rows = "INSERT INTO defects (region, status) SELECT 2, 'moved' FROM generate_series(1, 20000)"
    founder, tablet = carry_late_changes(f, rows, "UPDATE defects SET region = 1")
    count_moved = lambda: founder.one("SELECT count(*) FROM defects WHERE status = 'moved'")
    for count in 10, 20:
        restart(founder)
        tablet.rows(add_defects(10))
        f.require(until(lambda: founder.one("SELECT count(*) FROM defects WHERE status IS NULL") == count, 90, 0.2), f"delivers: {errors(tablet)}")
        f.require(not count_moved(), "refused: the founder has taken the moves")
        founder.state("SELECT siding.release('tablet')")
    founder.rows("SELECT siding.set_all_scopes('depot')")
    f.expect(until(lambda: count_moved() == 20000, 90, 0.2), f"accepted: {errors(tablet)}")


@case("stuck", "SCHEMA-173")
def grant_that_can_change_nothing_needs_the_peers(f):
    """A cut-off strict node has an unconfirmed update. A GRANT to the owner changes nothing whatever became of that."""
    depot, writer = strict_pair(f)
    commit_unconfirmed(f, writer, depot, "UPDATE defects SET status = 'closed' WHERE id = 1")
    state = writer.state("GRANT ALL ON defects TO siding")
    f.expect(state is None, f"needless-error: it gave {state}")
