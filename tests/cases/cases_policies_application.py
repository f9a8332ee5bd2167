"""A third party's application on a fleet, with only the rules that `siding import` advises."""
import json
import subprocess
import sys
from pathlib import Path

from rig import by_hand, case, fleet
from steps_photos import postgres, siding

PACKAGES = ["django-oscar[sorl-thumbnail]==4.2.1", "psycopg[binary]"]
ENVIRONMENT = Path(__file__).resolve().parents[2] / "target/oscar"
# Oscar's stock can be NULL, so it cannot be a sum. The crews' first views of the bolt are duplicates, which are set aside.
MAY_BE_LISTED = {"partner_stockrecord: the clip", "analytics_productrecord: the bolt"}


def url_of(node):
    return f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{node.port}/siding"


def shop(f, url, *words):
    done = subprocess.run([ENVIRONMENT / "bin/python", Path(__file__).resolve().with_name("shop.py"), url, *words], cwd=f.dir, capture_output=True, text=True)
    f.require(done.returncode == 0, f"application: {words}: {done.stderr[-450:]}")
    return done.stdout


@by_hand("it installs django-oscar from PyPI")
@case("held")
def oscar_stays_right_after_crews_collide(f):
    """Four crews order the same part through the shop's own pages, three of them offline. PostgreSQL takes the same orders in turn."""
    subprocess.run([sys.executable, "-m", "venv", ENVIRONMENT], check=True)
    subprocess.run([ENVIRONMENT / "bin/pip", "install", "--quiet", *PACKAGES], check=True)
    depot, quantities, rules = f.add("depot"), ["2", "3", "5", "7"], f.dir / "rules.sql"
    with postgres() as (url, _):
        shop(f, url, "stock")
        command = ["import", "--from", url, "--to", url_of(depot)]
        advice = [line for line in siding(f, *command, "--dry-run").stdout.splitlines() if line.startswith("  SELECT siding.")]
        rules.write_text("\n".join(advice))
        done = siding(f, *command, "--rules", rules)
        f.require(advice and done.returncode == 0 and "SELECT siding." not in done.stdout, f"imports: {done.stderr[-400:]}")
        for quantity in quantities:
            shop(f, url, "buy", quantity)
        expected = json.loads(shop(f, url, "report"))

    tablets = [f.add(f"tablet{scope}", [depot], (scope,)) for scope in (1, 2, 3)]
    f.settle()
    for tablet in tablets:
        tablet.cut()
    for node, quantity in zip(f.nodes, quantities):
        shop(f, url_of(node), "buy", quantity)
    for tablet in tablets:
        tablet.heal()
    f.sync()

    logins = [tablet.one("SELECT count(*) FROM django_session") for tablet in tablets]
    f.expect(logins == [1, 1, 1], f"local: the tablets have {logins} logins")
    for node in f.nodes:
        listed = dict(node.rows("SELECT table_name, count(*) FROM siding.conflicts GROUP BY 1"))
        found = json.loads(shop(f, url_of(node), "report"))
        for name in expected:
            is_listed = name in MAY_BE_LISTED and name.partition(":")[0] in listed
            f.expect(found[name] == expected[name] or is_listed, f"same-or-listed: {node.name}, {name}: {found[name]}, and not {expected[name]}")
    f.note(len(advice), "rules; PostgreSQL:", expected, "fleet:", found, "listed:", listed)
