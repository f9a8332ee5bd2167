"""Long absences, and the work of depots that were distrusted meanwhile."""

from rig import LAN, Link, answer, case, errors, expected_failure, fleet, skewed, until
from steps_strict import DEFECTS, add_defects, back_up, restart, restore
from steps_schema import take_schema

DAY = 86400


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
    new.rows("SELECT siding.revoke('old-server', force => true)")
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
    founder.rows("SELECT siding.revoke('depot', force => true)")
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
        take_schema(depot)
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
    founder.rows("SELECT siding.revoke('depot', force => true)")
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
    depot.rows("SELECT siding.revoke('hub', force => true)")
    hub.invite = depot.one("SELECT siding.create_invite()")
    hub.start()
    hub.rows(add_defects(10))
    f.expect(until(lambda: depot.one("SELECT count(*) FROM defects") == 10, 60, 0.5), f"delivers: {errors(depot)}")


@case("held", "STRICT-32")
def disowned_tablet_delivers_an_old_scope_once_it_is_given_it(f):
    """Only a distrusted depot knew of a tablet. Its new invite is for another region, so its work in the old one waits until an administrator gives it that."""
    founder = f.add("founder")
    founder.run(DEFECTS)
    depot = f.add("depot", [founder])
    f.settle()
    depot.cut()
    tablet = f.add("tablet", [depot], (1,))
    depot.kill()
    tablet.rows(add_defects(10))
    founder.run(["SELECT siding.revoke('depot', force => true)", "SELECT siding.distrust('depot')"])
    tablet.links = {"founder": fleet.Link(f.emu, founder.sync_port, LAN)}
    restart(tablet, invite=founder.one("SELECT siding.create_invite(ARRAY['2'])"))
    has_joined = "SELECT 1 FROM siding.nodes WHERE name = 'tablet' AND shut_out IS NULL"
    f.require(until(lambda: founder.rows(has_joined), 60), f"set-up: {errors(tablet)}")
    f.require(until(lambda: "scope" in str(errors(tablet)), 60), f"explained: {errors(tablet)}")
    f.expect(not until(lambda: founder.rows("TABLE defects"), 5), "refused: the founder has taken rows on a distrusted depot's word")
    f.expect(not tablet.one("SELECT siding.reached_depot()"), "honest: the tablet says that its work is delivered")
    founder.rows("SELECT siding.set_scopes('tablet', ARRAY['1', '2'])")
    f.expect(until(lambda: founder.one("SELECT count(*) FROM defects") == 10, 60, 0.5), f"delivers: {errors(tablet)}")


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
    if any(sql.startswith(("CREATE", "ALTER")) for sql in changes):
        take_schema(depot)
    depot.run(changes)
    f.sync(tablet, *[mate] * tells_mate)
    depot.kill()
    founder.run(["SELECT siding.revoke('depot', force => true)", "SELECT siding.distrust('depot')"])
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
    def is_safe():
        return tablet.one("SELECT siding.reached_depot()")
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
    take_schema(depot)
    depot.rows("CREATE TABLE forged (id int)")
    depot.rows(insert, [2, "forged"])
    mate.rows(insert, [1, "late"])
    f.sync(mate)
    f.sync(tablet)
    depot.kill()
    founder.run(["SELECT siding.revoke('depot', force => true)", "SELECT siding.distrust('depot')"])
    restart(tablet, peers=[founder], links={founder.name: Link(f.emu, founder.sync_port, LAN)})
    def news():
        return founder.rows("SELECT status FROM defects WHERE status <> 'early'")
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
    def count_moved():
        return founder.one("SELECT count(*) FROM defects WHERE status = 'moved'")
    for count in 10, 20:
        restart(founder)
        tablet.rows(add_defects(10))
        f.require(until(lambda: founder.one("SELECT count(*) FROM defects WHERE status IS NULL") == count, 90, 0.2), f"delivers: {errors(tablet)}")
        f.require(not count_moved(), "refused: the founder has taken the moves")
        founder.state("SELECT siding.release('tablet')")
    founder.rows("SELECT siding.set_all_scopes('depot')")
    f.expect(until(lambda: count_moved() == 20000, 90, 0.2), f"accepted: {errors(tablet)}")
