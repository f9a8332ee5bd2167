"""A kill, a power cut or a failing disk at any step of a merge, a rewrite or the move into segments loses and tears nothing."""
import itertools
import shutil
import subprocess
from collections.abc import Callable, Iterable
from contextlib import suppress

from cases_upgrades_faults import own_ext4
from fleet import Node
from rig import Rig, answer, by_hand, case, listed, until
from steps_store import READINGS, insert, log, preloaded, segments

# Once the file ARMED has a number, counts the calls that change a directory or sync a file, and the writes to segments. From
# the call with that number on it does the HARM, and makes the file HARMED.
SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int calls;
static int fails(void) {
    char step[16] = {0}, harm = getenv("HARM")[0];
    int armed = open(getenv("ARMED"), O_RDONLY);
    if (armed < 0) return 0;
    int length = read(armed, step, sizeof step - 1);
    close(armed);
    if (length <= 0 || __atomic_add_fetch(&calls, 1, __ATOMIC_SEQ_CST) < atoi(step)) return 0;
    close(creat(getenv("HARMED"), 0600));
    if (harm == 'k') raise(SIGKILL);
    if (harm == 'o') truncate(getenv("ARMED"), 0);
    errno = harm == 'f' ? ENOSPC : EIO;
    return 1;
}
static int is_segment(int file) {
    char link[32], path[4096] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".new");
}
#define WRAP(type, name, parameters, arguments, counts) \
    type name parameters { return (counts) && fails() ? -1 : ((type (*) parameters) dlsym(RTLD_NEXT, #name)) arguments; }
WRAP(int, fsync, (int a), (a), 1)
WRAP(int, fdatasync, (int a), (a), 1)
WRAP(int, link, (const char *a, const char *b), (a, b), 1)
WRAP(int, rename, (const char *a, const char *b), (a, b), 1)
WRAP(int, unlink, (const char *a), (a), 1)
WRAP(ssize_t, pwrite64, (int a, const void *b, size_t c, off64_t d), (a, b, c, d), is_segment(a))
"""
ROWS = 12000
TOTALS = "SELECT count(*), min(id), min(mm), max(mm), md5(string_agg(note, '' ORDER BY id)) FROM readings WHERE id > 0"
OWN = "SELECT count(*) FROM readings WHERE id < 0"


def arm(f: Rig, node: Node, library: str, harm: str) -> None:
    for name in "armed", "harmed":
        (f.dir / name).unlink(missing_ok=True)
    node.env = {"LD_PRELOAD": library, "HARM": harm, "ARMED": str(f.dir / "armed"), "HARMED": str(f.dir / "harmed")}


def expect_sound(f: Rig, node: Node, step: int) -> None:
    f.expect(not (bad := answer(node, "SELECT * FROM siding.check()")), f"siding.check: step {step}: {bad}")
    f.expect(not listed(node), f"nothing-lost: step {step}: {listed(node)}")
    marks = [path.name for path in node.dir.iterdir() if path.name.startswith(("LIMPING", "damaged", "salvaged", "upgrade", "rows."))]
    f.expect(not marks, f"tidy: step {step} has left {marks}")
    f.require(not f.report.failed and "panicked" not in log(node), f"whole: after step {step}: {log(node)[-400:]}")


def merge_and_rewrite(f: Rig, depot: Node, tablet: Node, harms: Iterable[tuple[int, str]], cut_power: Callable[[], None]) -> None:
    """For each step and its harm, the tablet merges one transaction that touches every row, and then rewrites its files."""
    library = preloaded(f, SHIM)
    for number, (step, harm) in enumerate(harms, 1):
        old, first = answer(depot, TOTALS), number * 100
        tablet.cut()
        depot.rows(f"UPDATE readings SET mm = {number}, note = md5(note) WHERE id > 0; DELETE FROM readings WHERE id BETWEEN 1 AND {first}; "
                   f"{insert(ROWS + first - 99, ROWS + first, number)}")
        new = answer(depot, TOTALS)
        arm(f, tablet, library, harm)
        tablet.start().rows(insert(-number, -number))
        (f.dir / "armed").write_text(str(step))
        tablet.heal()
        is_harmed = (f.dir / "harmed").exists
        f.require(until(lambda: is_harmed() or answer(tablet, TOTALS) == new, 60, 0.02), f"merges: step {step}")  # noqa: B023
        seen = answer(tablet, TOTALS)
        f.expect(seen in (old, new) or seen.startswith("ERROR"), f"whole: step {step} shows {seen}")
        state = tablet.state("VACUUM FULL")
        f.expect(not state or is_harmed(), f"rewrites: {state}")
        # What is acknowledged after a failure must last too.
        is_late_row_kept = not tablet.state(insert(-number - 10000, -number - 10000))
        tablet.proc.kill()
        tablet.proc.wait()
        is_past_the_end, tablet.env = not is_harmed(), {}
        tablet.cut()
        cut_power()

        found = answer(tablet.start(), TOTALS)
        f.expect(found == new or (found == old and seen != new), f"whole: step {step} has {found}, not {old} or {new}")
        own = {id for id, in tablet.rows("SELECT id FROM readings WHERE id < 0")}
        f.expect(own >= set(range(-number, 0)) and (-number - 10000 in own or not is_late_row_kept), f"durable: step {step} has {own}")
        expect_sound(f, tablet, step)
        tablet.heal()
        f.sync()
        f.agree([depot, tablet], [TOTALS, OWN, "SELECT siding.fingerprint('1')"])
        tablet.rows("VACUUM FULL")
        tablet.stop()
        f.expect(len(segments(tablet)) <= 2 and not list(tablet.dir.glob("rows/*.new")), f"tidy: step {step}: {segments(tablet)}")
        if is_past_the_end:
            f.note(step, "steps")
            f.require(step > 20, f"set-up: there were only {step} steps")
            return


def stopped_pair(f: Rig) -> tuple[Node, Node]:
    depot, tablet = f.pair(*READINGS, "CREATE INDEX ON readings (mm)", insert(1, ROWS), flags=["--history-days", "0"])
    tablet.stop()
    return depot, tablet


def at_every_step(f: Rig, harm: str) -> None:
    merge_and_rewrite(f, *stopped_pair(f), ((step, harm) for step in itertools.count(1)), lambda: None)


@case("held")
def merge_and_rewrite_come_to_harm_at_some_steps(f: Rig) -> None:
    merge_and_rewrite(f, *stopped_pair(f), zip(range(3, 60, 9), itertools.cycle(["kill", "full", "once"])), lambda: None)


@by_hand("it takes minutes")
@case("held")
def merge_and_rewrite_are_killed_at_every_step(f: Rig) -> None:
    at_every_step(f, "kill")


@by_hand("it takes minutes")
@case("held")
def merge_and_rewrite_fill_the_disk_at_every_step(f: Rig) -> None:
    at_every_step(f, "full")


@by_hand("it takes minutes")
@case("held")
def merge_and_rewrite_meet_one_error_at_every_step(f: Rig) -> None:
    at_every_step(f, "once")


@by_hand("it takes minutes")
@case("held")
def merge_and_rewrite_lose_power_at_every_step(f: Rig) -> None:
    depot, tablet = stopped_pair(f)
    with own_ext4(f, tablet) as cut_power:
        merge_and_rewrite(f, depot, tablet, ((step, "kill") for step in itertools.count(1)), cut_power)


def packed_node(f: Rig) -> tuple[Node, object]:
    """A stopped node of the previous release with packs, and with loose rows and markers over them. Also gives its totals."""
    node = f.add("depot", previous="0.6.0", flags=["--history-days", "0"])
    node.run([*READINGS, insert(1, 40000), "UPDATE readings SET mm = 1 WHERE id % 200 = 0", "DELETE FROM readings WHERE id % 300 = 1"])
    expected = answer(node, TOTALS)
    node.stop()
    return node, expected


def upgrade_packs(f: Rig, node: Node, expected: object, harms: Iterable[tuple[int, str]], cut_power: Callable[[], None]) -> None:
    library, folder = preloaded(f, SHIM), node.dir.resolve()
    shutil.copytree(folder, f.dir / "original")
    for step, harm in harms:
        open(f"{node.dir}.log", "w").close()
        arm(f, node, library, harm)
        (f.dir / "armed").write_text(str(step))
        node.upgrade(wait=False)
        f.require(until(lambda: node.proc.poll() is not None or "upgraded the folder" in log(node), 60, 0.01), f"ends: {log(node)[-300:]}")
        node.proc.kill()
        node.proc.wait()
        node.env, is_past_the_end = {}, not (f.dir / "harmed").exists()
        cut_power()
        # Until FORMAT has changed, there is a way back.
        with suppress(FileNotFoundError):
            node.is_previous = (folder / "FORMAT").read_bytes() == (f.dir / "original/FORMAT").read_bytes()
        if node.is_previous and step % 2:
            f.expect(answer(node.start(), TOTALS) == expected, f"way-back: step {step}")
        f.expect(answer(node.upgrade(), TOTALS) == expected and segments(node), f"whole: step {step}")
        expect_sound(f, node, step)
        node.kill()
        if is_past_the_end:
            return f.note(step, "steps")
        shutil.rmtree(folder)
        shutil.copytree(f.dir / "original", folder)
        subprocess.run(["sync", "--file-system", folder], check=True)


@case("held")
def packs_become_segments_although_the_upgrade_comes_to_harm(f: Rig) -> None:
    upgrade_packs(f, *packed_node(f), zip(range(21, 140, 13), itertools.cycle(["kill", "full", "once"])), lambda: None)


@by_hand("it takes minutes")
@case("held")
def packs_become_segments_although_the_disk_fills_at_any_step(f: Rig) -> None:
    upgrade_packs(f, *packed_node(f), ((step, "full") for step in itertools.count(1)), lambda: None)


@by_hand("it takes minutes")
@case("held")
def packs_become_segments_although_the_power_fails_at_any_step(f: Rig) -> None:
    node, expected = packed_node(f)
    with own_ext4(f, node) as cut_power:
        upgrade_packs(f, node, expected, ((step, "kill") for step in itertools.count(1)), cut_power)
