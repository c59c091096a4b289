#!/usr/bin/env python3
"""Times two checkouts alternately on a fixed set of cases, and exits with 1 if the new one is worse."""

import argparse
import json
import random
import statistics
import subprocess
import sys
import tempfile
from pathlib import Path

HUBS = "--batteries-per-connection 1000 --instructions-per-minute 6000"

# The workload's scale and its other options, by case. Every release from format version 2 has them.
CASES = {
    "connections": (1.0, "--duration-s 30"),
    "irregular": (1.0, "--duration-s 30 --burst-spacing poisson --burst-size 10..60 --region-skew 1.2"),
    "hubs": (11.111, f"{HUBS} --duration-s 30"),
    "site-loss": (11.111, f"{HUBS} --duration-s 30 --event 8000,pause,site,18000"),
}

# The difference that counts as noise, by report key.
TOLERANCES = {
    "ack_ms.p50": 1.0,
    "ack_ms.p99": 10.0,
    "ack_ms.max": 30.0,
    "delivery_ms.p99": 30.0,
    "server_cores": 0.3,
    "server_rss_mb": 500.0,
    "instructions.refused": 0.0,
}
RELATIVE_TOLERANCE = 0.05

Figures = dict[str, float]


def run_benchmark(checkout: Path, options: list[str]) -> Figures | None:
    """Returns None if the run failed or found a violation."""
    with tempfile.TemporaryDirectory() as directory:
        report_file = Path(directory, "report.json")
        command = [str(checkout / "bin/rubicell"), "bench", "--workload", "stress", *options]
        result = subprocess.run([*command, "--report", str(report_file)], capture_output=True, text=True, check=False)
        if result.returncode != 0:
            print(*result.stderr.splitlines()[-5:], sep="\n", file=sys.stderr)
            return None
        report = json.loads(report_file.read_text())
    figures = {}
    for key in TOLERANCES:
        value = report
        for name in key.split("."):
            value = value[name]
        figures[key] = float(value)
    return figures


def is_regression(key: str, old_values: list[float], new_values: list[float]) -> bool:
    """The new median must be no worse than the worst old run, apart from noise."""
    limit = max(old_values)
    return statistics.median(new_values) > limit + max(TOLERANCES[key], RELATIVE_TOLERANCE * limit)


def compare_case(name: str, checkouts: tuple[Path, Path], repeat_count: int, scale_factor: float) -> bool:
    """Prints each figure's runs, and returns whether the new checkout passed."""
    scale, options = CASES[name]
    old_runs: list[Figures] = []
    new_runs: list[Figures] = []
    for _ in range(repeat_count):
        seed = random.randrange(1 << 31)
        arguments = ["--scale", f"{scale * scale_factor:g}", "--seed", str(seed), *options.split()]
        for checkout, runs in zip(checkouts, (old_runs, new_runs)):
            figures = run_benchmark(checkout, arguments)
            print(f"{name}, seed {seed}, {checkout}: {figures or 'FAILED'}", file=sys.stderr, flush=True)
            runs.extend([figures] if figures else [])
    has_passed = len(new_runs) == repeat_count and bool(old_runs)
    print(f"{name}: {len(old_runs)} old and {len(new_runs)} new runs of {repeat_count} passed their checks")
    for key in TOLERANCES if old_runs and new_runs else ():
        old_values, new_values = ([run[key] for run in runs] for runs in (old_runs, new_runs))
        is_worse = is_regression(key, old_values, new_values)
        print(f"  {key:22} {old_values} -> {new_values}{'  REGRESSION' if is_worse else ''}")
        has_passed &= not is_worse
    return has_passed


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old_checkout", type=Path)
    parser.add_argument("new_checkout", type=Path, nargs="?", default=Path.cwd(), help="default: this directory")
    parser.add_argument("--case", action="append", choices=CASES, help="repeatable (default: all)")
    parser.add_argument("--repeats", type=int, default=3, choices=range(1, 11), metavar="1..10", help="default: 3")
    parser.add_argument("--scale", type=float, default=1.0, help="multiplies each fleet (default: 1, for 32 cores)")
    arguments = parser.parse_args()
    checkouts = (arguments.old_checkout.resolve(), arguments.new_checkout.resolve())
    for checkout in checkouts:
        if not (checkout / "bin/rubicell").exists():
            parser.error(f"{checkout} has no bin/rubicell")
    results = [compare_case(name, checkouts, arguments.repeats, arguments.scale) for name in arguments.case or CASES]
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
