"""Two depots change rights while they are apart, and tablets come and go. The seed picks the statements.

In each round one depot takes some rights away, and the other gives them or others, by any of the ways that there are.
The model is the manual's: what a statement took away is gone, unless a later one of that depot gave it back.
"""

import random

import psycopg

from rig import case, until
from steps_roles import as_role, is_refused, users
from steps_security import log_in

LOGINS, TABLES, ROUNDS = ["ann", "bob", "cid"], ["jobs", "pay"], 10
# Only `sheets` has rows that are a login's own. Nobody is ever granted `vault`.
SCHEMA = [
    *users(*LOGINS), *(f"SELECT siding.allow_on_tablets('{login}')" for login in LOGINS), "CREATE ROLE agent", "CREATE ROLE keeper", "CREATE ROLE crew",
    "CREATE ROLE deputy", *(f"CREATE TABLE {table} (id int, who text, note text)" for table in [*TABLES, "sheets", "vault"]),
    *(f"INSERT INTO {table} VALUES (0, 'nobody', 'first')" for table in [*TABLES, "sheets", "vault"]),
    *(f"ALTER TABLE {table} OWNER TO keeper" for table in TABLES), "GRANT SELECT ON sheets TO PUBLIC",
    "ALTER TABLE sheets ENABLE ROW LEVEL SECURITY", "CREATE POLICY own ON sheets USING (who = current_user)",
]


class Right:
    """`question` tells whether it is held. Any one of `gifts` gives it, and `takings` all end it on the depot that runs them."""

    def __init__(self, name, question, gifts, takings):
        self.name, self.question, self.gifts, self.takings = name, question, gifts, takings


def as_agent(table, sql):
    return f"GRANT SELECT ON {table} TO agent WITH GRANT OPTION; SET ROLE agent; {sql}; RESET ROLE"


def reading(login, table):
    gifts = [f"GRANT SELECT ON {table} TO {login}", f"GRANT SELECT (note) ON {table} TO {login}", f"GRANT ALL ON {table} TO {login} WITH GRANT OPTION",
             as_agent(table, f"GRANT SELECT ON {table} TO {login}"), as_agent(table, f"GRANT SELECT (id, note) ON {table} TO {login}")]
    # As in PostgreSQL, each grantor revokes its own grants. The agent's are only revoked if there are some.
    takings = [f"REVOKE SELECT ON {table} FROM {login}", f"REVOKE ALL ON {table} FROM {login} CASCADE"]
    return Right((login, table), f"has_any_column_privilege('{login}', '{table}', 'SELECT')", gifts, takings)


def attribute(role, word, column):
    return Right((role, word), f"(SELECT {column} FROM pg_roles WHERE rolname = '{role}')", [f"ALTER ROLE {role} {word}"], [f"ALTER ROLE {role} NO{word}"])


RIGHTS = [
    *(reading(login, table) for login in LOGINS for table in TABLES),
    *(Right((login, "crew"), f"pg_has_role('{login}', 'crew', 'MEMBER')", [f"GRANT crew TO {login}", f"GRANT crew TO {login} WITH ADMIN OPTION"],
            [f"REVOKE crew FROM {login}"]) for login in LOGINS),
    attribute("deputy", "LOGIN", "rolcanlogin"), attribute("deputy", "SUPERUSER", "rolsuper"), attribute("deputy", "BYPASSRLS", "rolbypassrls"),
    Right(("vault", "open"), "(SELECT NOT relrowsecurity FROM pg_class WHERE relname = 'vault')", ["ALTER TABLE vault DISABLE ROW LEVEL SECURITY"],
          ["ALTER TABLE vault ENABLE ROW LEVEL SECURITY"]),
]


def held_on(node):
    answers = node.rows(f"SELECT {', '.join(right.question for right in RIGHTS)}")[0]
    return {right.name for right, is_held in zip(RIGHTS, answers) if is_held}


def take(rng, depot, right):
    sql = rng.choice(right.takings)
    depot.run([sql])
    if right.name in held_on(depot):
        depot.run([as_agent(right.name[1], sql)])
    return sql


def change_apart(f, rng, depots, log):
    """Gives the rights that were taken away, and those that were given and that nobody took."""
    taken, given = set(), set()
    disputed = rng.sample(RIGHTS, 5)
    for right in RIGHTS:
        giver, taker = rng.sample(depots, 2)
        if right in disputed or rng.random() < 0.3:
            giver.run([sql := rng.choice(right.gifts)])
            log.append((giver.name, sql))
            given.add(right.name)
        if right in disputed or rng.random() < 0.2:
            log.append((taker.name, take(rng, taker, right)))
            f.require(right.name not in held_on(taker), f"at once: {taker.name} has not taken {right.name} away, after {log[-5:]}")
            taken.add(right.name)
    return taken, given - taken


def expect_no_stray_row(f, node, when):
    """Whatever the node has heard of so far."""
    for login in LOGINS:
        with log_in(node, login, login) as conn:
            owners = {who for who, in conn.execute("SELECT who FROM sheets")}
        f.expect(owners <= {login}, f"own rows: {login} has seen those of {owners} on {node.name}, {when}")
        f.expect(is_refused(got := as_role(node, login, "TABLE vault")), f"never granted: {login} has read {got} on {node.name}, {when}")


def expect_reads(f, node, held, when):
    for login in LOGINS:
        for table in TABLES:
            got = as_role(node, login, f"SELECT note FROM {table}")
            f.expect(is_refused(got) != ((login, table) in held), f"reads: {login} gets {got} of {table} on {node.name}, {when}")


def has_row(node, number):
    try:
        return node.one("SELECT count(*) FROM sheets WHERE id = %s", [number]) > 0
    except psycopg.OperationalError:
        return False


@case("hole", "GRANT-3")
def rights_that_a_depot_took_away_stay_away_through_random_partitions(f):
    rng, log = random.Random(f.opts.seed), []
    office = f.add("office")
    office.run(SCHEMA)
    second = f.add("second", [office])
    depots = [office, second]
    tablets = [f.add("north", [office], (1,)), f.add("south", [second], (1,))]
    lost = f.add("lost", [office], (1,))
    f.settle()
    revoked_in, held = rng.randrange(2, ROUNDS - 2), held_on(office)
    for number in range(1, ROUNDS + 1):
        when = f"round {number} of seed {f.opts.seed}"
        away = [tablet for tablet in tablets if rng.random() < 0.4]
        for node in [second, *away]:
            node.cut()
        if number == revoked_in:
            office.run(["SELECT siding.revoke('lost')"])
        taken, given = change_apart(f, rng, depots, log)
        for depot in depots:
            depot.run([f"INSERT INTO sheets VALUES ({number}, '{login}', '{depot.name}')" for login in LOGINS])
        for node in depots + tablets:
            expect_no_stray_row(f, node, when)
        if away and rng.random() < 0.5:
            away[0].kill()
            away[0].start()
        if number == ROUNDS // 2:
            tablets.append(f.add("late", [office], (1,)))
        present = [tablet for tablet in tablets if tablet not in away or number == ROUNDS]
        for node in [second, *present]:
            node.heal()
        f.require(f.sync(second, *present), f"sync: {when}")
        held = (held | given) - taken
        for node in depots + present:
            found = held_on(node)
            f.expect(not found & taken, f"stays away: {node.name} has {found & taken} in {when}, after {log[-25:]}")
            f.require(found == held, f"as stated: {node.name} differs in {found ^ held} in {when}, after {log[-25:]}")
            expect_reads(f, node, held, when)
            expect_no_stray_row(f, node, when)
    f.expect(not until(lambda: has_row(lost, revoked_in) or has_row(lost, ROUNDS), 2), "revoked: the tablet has got a later row")
