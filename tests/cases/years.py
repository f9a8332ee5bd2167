"""Shrunken years of Harrowgate Rail, to show what grows with a fleet's age.

Two regions have a head office, a regional depot and two tablets each. The tablets work offline, restart every day and sync once a week.
One of each region stays for good. The others swap regions every quarter, and one of them is replaced every four weeks. The first that is
replaced in each year is lost, and revoked only a quarter later.

Most tables are kept for three weeks, one for a year and one for two. Every week, every cell on the tablets and the regional depot is
compared with a model, and every quarter the head office's too. The run fails if a tablet is refused, or takes more than 512 MB.
"""
import argparse
import json
import shutil
import statistics
import sys
import tempfile
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import fleet
from fleet import Node, connect, until
from rig import Rig, errors
from steps_ageing import Calendar, states
from steps_sizes import TABLET_MB
from steps_sync import back_up
from years_model import KEEP, LONG_KEEPS, RULES, Model, lab
from years_work import Work

QUARTER = 13
REGIONS = ("1", "2")
# The weeks with which the last quarter is compared.
EARLY = range(27, 40)

Figures = dict[str, float]


def traffic(node: Node) -> int:
    return sum(stats["up_delivered"] + stats["down_delivered"] for stats in (link.stats() for link in node.links.values()))


def cpu_ms(node: Node) -> float:
    return node.usage()[0] * 1000


def sizes(name: str, node: Node) -> Figures:
    resident = Path(f"/proc/{node.proc.pid}/status").read_text().split("RssAnon:")[1].split()[0]
    disk = 0
    for path in node.dir.rglob("*"):
        try:
            disk += min(path.stat().st_size, path.stat().st_blocks * 512)
        except FileNotFoundError:
            pass
    return {f"{name}: disk, kB": disk / 1e3, f"{name}: memory, MB": int(resident) / 1e3}


class Years:
    def __init__(self, f: Rig, rows: int, days: int, earlier_rows: int, backdates: bool) -> None:
        """A crew adds so many `rows` in a week, on so many `days`. With `earlier_rows`, it has those and its tablets before any rule."""
        self.f, self.clock, self.rows, self.days, self.pool = f, Calendar(f), rows, days, ThreadPoolExecutor(4)
        self.office = office = self.clock.office()
        url = f"postgresql://siding:{fleet.PASSWORD}@127.0.0.1:{office.port}/siding"
        lab(office.binary, "load", url, "--regions", len(REGIONS), "--rows", earlier_rows or 2 * rows, "--seed", f.opts.seed)
        self.model = Model(office, self.clock.now())
        self.work = Work(self.model, f.opts.seed, backdates)
        office.run(["SELECT siding.set_merge('stock_levels', 'on_hand', 'sum')", "SELECT siding.set_depot_retention('10 weeks')"])
        if not earlier_rows:
            self.set_rules()
        with connect(office.port) as conn:
            for region in REGIONS:
                self.work.fill_the_past(conn, region, self.clock.now(), rows // 2 // days, 2 * days)
        self.depot = self.clock.add("depot", [office], REGIONS, is_depot=True)
        self.tablets = [self.enrol(f"{kind}-{region}", region) for kind in ("veteran", "rover") for region in REGIONS]
        self.lost: dict[int, str] = {}
        # The most memory that any tablet has taken in this week.
        self.peak_mb = 0.0
        if earlier_rows:
            self.set_rules()

    def set_rules(self) -> None:
        for table, (column, unless) in RULES.items():
            self.office.rows(f"SELECT siding.set_retention('{table}', '{LONG_KEEPS.get(table, KEEP).days} days', '{column}'{', %s' if unless else ''})", unless and [unless])

    def enrol(self, name: str, region: str) -> Node:
        tablet = self.clock.add(name, [self.depot], (region,))
        self.sync(tablet)
        tablet.invite = None
        return tablet

    def sync(self, *nodes: Node) -> None:
        self.f.require(self.f.sync(*nodes, seconds=120), "sync: the run cannot go on")

    def check_memory(self) -> None:
        self.peak_mb = max(self.peak_mb, *(tablet.usage()[1] for tablet in self.tablets))
        self.f.require(self.peak_mb < TABLET_MB, f"memory: a tablet has taken {self.peak_mb:.0f} MB")

    def work_offline(self, week: int) -> Figures:
        for tablet in self.tablets:
            tablet.cut()
            # Or each of its starts would wait 1.5 s for its depot. The week's last does.
            tablet.rows("SELECT siding.set_sync_mode('paused')")
        spent = started = 0.0
        for day in range(1, self.days + 1):
            before = cpu_ms(self.tablets[0])
            for tablet in self.tablets:
                with connect(tablet.port) as conn:
                    self.work.day(conn, tablet.scopes[0], week, self.clock.now(), self.rows // 2 // self.days)
            spent += cpu_ms(self.tablets[0]) - before
            if day == self.days:
                for tablet in self.tablets:
                    tablet.rows("SELECT siding.set_sync_mode('all')")
            self.check_memory()
            list(self.pool.map(Node.stop, self.tablets))
            self.clock.set_ahead(1)
            list(self.pool.map(Node.start, self.tablets))
            started += cpu_ms(self.tablets[0])
        self.clock.pass_days(7 - self.days)
        return {"work: a tablet's CPU ms": spent, "starts: a tablet's CPU ms": started}

    def measure(self, what: str, step: Callable[[], None]) -> Figures:
        def spent() -> Figures:
            return {f"{what}: a tablet's kB": traffic(self.tablets[0]) / 1e3, f"{what}: a tablet's CPU ms": cpu_ms(self.tablets[0]),
                    f"{what}: the depot's CPU ms": cpu_ms(self.depot), f"{what}: the head office's CPU ms": cpu_ms(self.office)}
        before = spent()
        step()
        return {name: after - before[name] for name, after in spent().items()}

    def resync(self) -> None:
        for tablet in self.tablets:
            tablet.heal()
            tablet.rows("SELECT siding.sync_now()")
        self.sync(*self.tablets)
        refusals = [it for it in errors(self.depot) if "honest" in it[1]]
        self.f.require(not refusals, f"refused: {refusals}")

    def age(self) -> None:
        """The head office closes the periods that are due, and cuts off those that were closed a week ago."""
        self.sync(self.depot)
        back_up(self.f, self.office)
        self.office.rows("SELECT siding.age_now()")
        self.sync(self.depot, *self.tablets)
        list(self.pool.map(lambda node: node.rows("SELECT siding.age_now()"), [self.depot, *self.tablets]))

    def change_crews(self, week: int) -> Figures:
        figures = {}
        if name := self.lost.pop(week, None):
            self.depot.rows(f"SELECT siding.revoke('{name}')")
        if week % 4 == 0:
            old = self.tablets.pop(2)
            old.stop()
            if week % 52 == 4:
                self.lost[week + QUARTER] = old.name
            else:
                self.depot.rows(f"SELECT siding.revoke('{old.name}')")
            self.f.nodes.remove(old)
            shutil.rmtree(old.dir)
            self.tablets.append(new := self.enrol(f"rover-of-week-{week}", old.scopes[0]))
            figures = {"first copy: kB": traffic(new) / 1e3, "first copy: CPU ms": cpu_ms(new)}
        if week % QUARTER == 0:
            for rover in self.tablets[2:]:
                rover.scopes = (REGIONS[rover.scopes[0] == REGIONS[0]],)
                self.depot.rows(f"SELECT siding.set_scopes('{rover.name}', ARRAY['{rover.scopes[0]}'])")
        self.sync(self.depot, *self.tablets)
        return figures

    def check(self, node: Node, needed: set | None) -> int:
        """Returns how many rows it has. A row that comes back, or a scope that leaves, can take a moment."""
        found = []

        def is_right() -> bool:
            found[:] = self.model.faults(node, set(node.scopes or REGIONS), needed, may_stay=node not in self.tablets)
            return not found[0]
        until(is_right, 60, 1)
        self.f.require(not found[0], f"cells: {node.name} has {len(found[0])} faults, {found[0][:1]}; {errors(node)}; {states(node, 1)}")
        return found[1]

    def week(self, week: int, is_last: bool) -> Figures:
        self.peak_mb = 0.0
        figures = self.work_offline(week) | self.measure("resync", self.resync) | self.measure("ageing", self.age)
        for whose in "a tablet's", "the depot's", "the head office's":
            figures[f"the week: {whose} CPU ms"] = sum(it for name, it in figures.items() if name.endswith(f": {whose} CPU ms"))
        figures |= sizes("tablet", self.tablets[0]) | sizes("depot", self.depot) | sizes("head office", self.office) | self.change_crews(week)
        needed = self.model.needed(self.clock.now())
        counts = [self.check(node, needed) for node in [self.depot, *self.tablets]]
        if week % QUARTER == 0 or is_last:
            figures["head office: rows"] = self.check(self.office, None)
        self.check_memory()
        return figures | {"depot: rows": counts[0], "tablet: rows": counts[1], "any tablet: most memory, MB": self.peak_mb}


def run(f: Rig, weeks: int, rows: int, days: int, earlier_rows: int = 0, record: Path | None = None, backdates: bool = True) -> list[Figures]:
    years, figures = Years(f, rows, days, earlier_rows, backdates), []
    for week in range(1, weeks + 1):
        figures.append(years.week(week, week == weeks))
        if record:
            with record.open("a") as file:
                print(json.dumps({"week": week, **figures[-1]}), file=file)
    for node in f.nodes:
        listed = node.rows("SELECT kind, table_name FROM siding.conflicts")
        f.expect(not listed, f"conflicts: {node.name} lists {listed[:3]}")
    return figures


def report(figures: list[Figures]) -> None:
    early, late = figures[EARLY.start - 1:EARLY.stop - 1] or figures[:QUARTER], figures[-QUARTER:]
    print(f"| mean of a week | weeks {figures.index(early[0]) + 1} to {figures.index(early[-1]) + 1} | the last {len(late)} of {len(figures)} | ratio |")
    print("| --- | --- | --- | --- |")
    for name in sorted({name for it in early for name in it} & {name for it in late for name in it} - {"week"}):
        before, after = (statistics.mean(it[name] for it in weeks if name in it) for weeks in (early, late))
        print(f"| {name} | {before:,.0f} | {after:,.0f} | {after / max(before, 1):.2f} |")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", default="target/release/siding", help="siding-lab must be beside it")
    parser.add_argument("--weeks", type=int, default=260)
    parser.add_argument("--rows", type=int, default=1000, help="how many a crew adds in a week")
    parser.add_argument("--days", type=int, default=7, choices=range(1, 8), help="the working days of a week, each of which ends with a restart")
    parser.add_argument("--earlier-rows", type=int, default=0, help="how many each tablet has before the first rule; by default the rules come first")
    parser.add_argument("--no-backdating", action="store_true", help="set times only later, which moves no row until its period closes")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--record", type=Path, help="a file to which each week's figures are added, as a line of JSON")
    parser.add_argument("--dir", default=tempfile.gettempdir(), help="where the nodes' folders go")
    parser.add_argument("--keep", action="store_true", help="do not delete those folders")
    opts = parser.parse_args()
    opts.bin, opts.scale, opts.size, opts.tablet_cache_mb = str(Path(opts.bin).resolve()), 0, 0, "128"
    with Rig(opts, verdict := fleet.Report()) as f:
        report(run(f, opts.weeks, opts.rows, opts.days, opts.earlier_rows, opts.record, not opts.no_backdating))
        f.sound()
    return bool(verdict.failed)


if __name__ == "__main__":
    sys.exit(main())
