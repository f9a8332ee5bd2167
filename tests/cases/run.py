#!/usr/bin/env python3
"""Reproductions of Siding's bugs, with real nodes and clients. See README.md."""
import argparse
import importlib
import os
import signal
import subprocess
import sys
import traceback
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

sys.dont_write_bytecode = True
import rig  # noqa: E402

for module in sorted(Path(__file__).parent.glob("cases_*.py")):
    importlib.import_module(module.stem)

# How the process of one case ends. Python itself ends with 1 or 2.
PASSED, FAILED, UNPROVEN, BROKEN = 0, 10, 11, 12
SECONDS_MAX = 3600
LINES_REPEATED = 15


def labels_of(name):
    """All that --case may say to choose this case."""
    kind, function = rig.CASES[name]
    module = function.__module__.removeprefix("cases_")
    labels = {name, kind, module, module.partition("_")[0], function.bug}
    return (labels | {"open"} if function.is_expected_to_fail else labels) - {None}


def run_here(name, opts):
    # A shell's background job ignores SIGINT, and the programs that a case interrupts would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    report = rig.fleet.Report()
    try:
        if (version := rig.CASES[name][1].old_version) and "OLD_BINARY" not in os.environ:
            os.environ.update(OLD_VERSION=version, OLD_BINARY=rig.fleet.previous_binary(version))
        with rig.Rig(opts, report) as f:
            rig.CASES[name][1](f)
            f.sound()
    except rig.Skip as why:
        print(why)
        return UNPROVEN
    except rig.Stop:
        pass
    except Exception:
        traceback.print_exc()
        return FAILED if report.failed else BROKEN
    return FAILED if report.failed else PASSED


def verdict_on(name, status):
    """An open bug must fail one of its case's checks. A case that breaks down before that shows nothing."""
    if status == UNPROVEN:
        return "skipped"
    if rig.CASES[name][1].is_expected_to_fail:
        return {PASSED: "PASSED UNEXPECTEDLY", FAILED: "failed as expected"}.get(status, "FAILED")
    return "ok" if status == PASSED else "FAILED"


def run_apart(name, opts):
    command = [sys.executable, __file__, "--here", name, "--bin", opts.bin, "--seed", str(opts.seed), "--ports", opts.ports]
    command += ["--dir", opts.dir] * bool(opts.dir) + ["--keep"] * opts.keep
    began = rig.now()
    done = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, errors="replace", timeout=SECONDS_MAX)
    verdict = verdict_on(name, done.returncode)
    output = "" if opts.quick and verdict in ("ok", "failed as expected") else done.stdout
    print(f"{output}case {name} ({rig.CASES[name][1].bug or 'control'}, {rig.now() - began:.0f} s) ... {verdict}\n", end="", flush=True)
    return verdict, output


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", default="target/release/siding")
    parser.add_argument("--case", action="append", metavar="NAME",
                        help="a case, a bug (SYNC-1), an area (sync), a file (sync_moves), a kind (loss) or `open`; may be repeated. Default: all")
    parser.add_argument("--quick", action="store_true", help="leave out the cases that are run by hand, as scripts/test does")
    parser.add_argument("--list", action="store_true")
    parser.add_argument("--jobs", type=int, default=4, help="cases at once")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--ports", default="16384-31999")
    parser.add_argument("--dir", help="where the scratch folders go")
    parser.add_argument("--keep", action="store_true")
    parser.add_argument("--here", help=argparse.SUPPRESS)
    opts = parser.parse_args()
    opts.bin, opts.scale, opts.size, opts.tablet_cache_mb = str(Path(opts.bin).resolve()), 0, 0, "128"
    if opts.here:
        rig.use_ports(*map(int, opts.ports.split("-")))
        return run_here(opts.here, opts)

    for label in opts.case or ():
        if label != "open" and not any(label in labels_of(name) for name in rig.CASES):
            parser.error(f"no case goes by {label}")
    names = [name for name in rig.CASES if not opts.case or labels_of(name) & set(opts.case)]
    if opts.list:
        for name in names:
            kind, function = rig.CASES[name]
            state = "open" if function.is_expected_to_fail else ""
            summary = (function.__doc__ or "").partition("\n")[0]
            print(f"{function.bug or '':10} {state:4} {kind:8} {name:32} {summary}")
        return 0

    together = [name for name in names if not rig.CASES[name][1].why_by_hand]
    alone = [name for name in names if name not in together and not opts.quick]
    with ThreadPoolExecutor(opts.jobs) as pool:
        outcomes = dict(zip(together, pool.map(lambda name: run_apart(name, opts), together)))
    outcomes.update((name, run_apart(name, opts)) for name in alone)
    verdicts = {name: verdict for name, (verdict, _) in outcomes.items()}

    wrong = [name for name, verdict in verdicts.items() if verdict.isupper()]
    for name in wrong:
        print(f"{verdicts[name]}: {name}")
        for line in outcomes[name][1].splitlines()[-LINES_REPEATED:]:
            print(f"    {line[:400]}")
    count = Counter(verdicts.values())
    print(f"{count['failed as expected']} cases of open bugs failed, as expected")
    print(f"cases: {count['ok']} passed, {len(wrong)} failed, {count['skipped']} skipped")
    return bool(wrong)


sys.exit(main())
