#!/usr/bin/python3
"""Runs the tests of open bugs that need a real cluster. Each is expected to print BUG; see docs/testing.md.

Each script gets its own loopback interface, so this needs root and iproute2.
"""

import argparse
import os
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent
LOG_DIRECTORY = ROOT.parent / "build" / "known-issue-tests"
CPUS_PER_SCRIPT = 3
MAX_VISIBLE_CPU_COUNT = 7  # Nodes skip their warm-up below 8 CPUs.
TIMEOUT_S = 600
VERDICT_BY_STATUS = {0: "OK", 1: "BUG"}


def run_script(script: Path, index: int, options: list[str]) -> tuple[str, str]:
    """Returns BUG, OK or ERROR, and the script's last line."""
    cpus = sorted(os.sched_getaffinity(0))
    selected = {cpus[(index * MAX_VISIBLE_CPU_COUNT + offset) % len(cpus)] for offset in range(MAX_VISIBLE_CPU_COUNT)}
    command = ["unshare", "--net", "sh", "-c", 'ip link set lo up && exec "$@"', "sh"]
    command += ["taskset", "-c", ",".join(map(str, selected)), "timeout", "--kill-after=30", str(TIMEOUT_S)]
    command += [sys.executable, "-B", str(script), *options]
    log_path = LOG_DIRECTORY / f"{script.stem}.log"
    with log_path.open("w") as log:
        status = subprocess.call(command, cwd=ROOT.parent, stdin=subprocess.DEVNULL, stdout=log, stderr=log)
    last_line = (log_path.read_text(errors="replace").strip().splitlines() or [""])[-1]
    verdict = VERDICT_BY_STATUS.get(status, "ERROR")
    return verdict if last_line.startswith(verdict) else "ERROR", last_line


def check_script(script: Path, index: int, is_control: bool) -> bool:
    start_time = time.monotonic()
    options = ["--control"] if is_control else []
    verdict, last_line = run_script(script, index, options)
    if verdict == "ERROR":
        # Its set-up failed, so it has judged nothing. A verdict is never repeated.
        print(f"{script.name}: repeating after {last_line[:300]}", flush=True)
        verdict, last_line = run_script(script, index, options)
    is_intermittent = script.name in (ROOT / "intermittent.txt").read_text().split()
    expected_verdicts = {"OK"} if is_control else {"BUG", "OK"} if is_intermittent else {"BUG"}
    result = "as expected" if verdict in expected_verdicts else "UNEXPECTED"
    print(f"{script.name}: {result} after {time.monotonic() - start_time:.0f} s: {last_line[:300]}", flush=True)
    return verdict in expected_verdicts


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("scripts", nargs="*", type=Path, metavar="SCRIPT", help="default: all")
    parser.add_argument("--control", action="store_true", help="leave each trigger out, and expect OK")
    arguments = parser.parse_args()
    scripts = [path.resolve() for path in arguments.scripts] or sorted(ROOT.glob("*/test_*.py"))
    subprocess.run([ROOT.parent / "bin/rubicell", "--version"], check=True)  # Builds the checkout.
    LOG_DIRECTORY.mkdir(parents=True, exist_ok=True)
    with ThreadPoolExecutor(max(1, len(os.sched_getaffinity(0)) // CPUS_PER_SCRIPT)) as pool:
        results = [pool.submit(check_script, path, index, arguments.control) for index, path in enumerate(scripts)]
    expected_count = sum(result.result() for result in results)
    print(f"{expected_count} of {len(scripts)} as expected; the logs are in {LOG_DIRECTORY}")
    return int(expected_count < len(scripts))


if __name__ == "__main__":
    sys.exit(main())
