"""Measures the console during `rubicell bench`, before and after a browser logs in.

Usage, from the repository root: console_benchmark.py OUTPUT_DIRECTORY [BENCH_OPTION...]
Needs chromium and chromedriver. Prints one JSON line for each window, and saves screenshots.
It stops the cluster after the last window, before the histories are checked.
"""

import base64
import contextlib
import json
import re
import ssl
import subprocess
import sys
import time
import urllib.request
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import tomllib

WINDOW_SECONDS = 15
API_NODE_COUNT = 2

# Sampling outlasts the last browser, so only windows before the first login are free of it.
WINDOWS = ["before login"] * 3 + ["control room", "drill-down"] * 3

CLICK_AND_WAIT_SCRIPT = """
const [target, expected] = arguments;
const waitForElement = async (selector) => {
  while (!document.querySelector(selector)) await new Promise((r) => setTimeout(r, 5));
  return [...document.querySelectorAll(selector)].at(-1);
};
return waitForElement(target).then(async (element) => {
  const start = performance.now();
  const [hash, previous] = [location.hash, document.querySelector(expected)];
  element.click();
  while (location.hash !== hash && previous?.isConnected) await new Promise((r) => setTimeout(r, 5));
  await waitForElement(expected);
  await new Promise(requestAnimationFrame);
  return Math.round(performance.now() - start);
});
"""
OVERVIEW_TIMING_SCRIPT = """
const {fetchJson} = await import('/api.js');
performance.clearResourceTimings();
for (let i = 0; i < 10; i++) await fetchJson('/overview');
const entries = performance.getEntriesByType('resource').filter((e) => e.name.endsWith('/overview'));
const durations = entries.map((e) => Math.round(e.duration)).sort((a, b) => a - b);
return {overview_p50_ms: durations[durations.length >> 1], overview_max_ms: durations.at(-1),
        overview_bytes: entries.at(-1).decodedBodySize};
"""


class Browser:
    """A WebDriver session."""

    def __init__(self, url: str) -> None:
        self.url = url

    def send_command(
        self, path: str, body: object = None, method: str | None = None
    ) -> Any:
        data = None if body is None else json.dumps(body).encode()
        request = urllib.request.Request(self.url + path, data, method=method)
        with urllib.request.urlopen(request, timeout=60) as response:
            return json.load(response)["value"]

    def run_script(self, script: str, *arguments: str) -> Any:
        return self.send_command("/execute/sync", {"script": script, "args": arguments})

    def measure_click(
        self, target: str, expected: str = "#drill-down:not([hidden]) table"
    ) -> int:
        """Returns the milliseconds from a click on `target` until `expected` is rendered."""
        return int(self.run_script(CLICK_AND_WAIT_SCRIPT, target, expected))

    def save_screenshot(self, file: Path) -> None:
        self.run_script("scrollTo(0, 0)")
        file.write_bytes(base64.b64decode(self.send_command("/screenshot")))


@contextlib.contextmanager
def open_browser() -> Iterator[Browser]:
    arguments = [
        "--headless",
        "--no-sandbox",
        "--no-proxy-server",
        "--window-size=1440,1460",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
    ]
    capabilities = {
        "acceptInsecureCerts": True,
        "goog:chromeOptions": {"args": arguments},
    }
    with contextlib.ExitStack() as cleanup:
        driver = subprocess.Popen(
            ["chromedriver", "--port=0"], stdout=subprocess.PIPE, text=True
        )
        cleanup.callback(driver.terminate)
        line = next(line for line in driver.stdout or [] if "successfully" in line)
        browser = Browser(f"http://127.0.0.1:{line.split()[-1].rstrip('.')}/session")
        session = browser.send_command(
            "", {"capabilities": {"alwaysMatch": capabilities}}
        )
        browser.url += "/" + session["sessionId"]
        cleanup.callback(browser.send_command, "", method="DELETE")
        yield browser


class Cluster:
    """A local cluster, seen by a viewer."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        settings = tomllib.loads((directory / "cluster.toml").read_text())["cluster"]
        self.base_port = settings["base_port"]
        credentials = next(directory.glob("*/viewer"))
        self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")
        self.tls.load_cert_chain(
            credentials / "certificate.pem", credentials / "key.pem"
        )

    def fetch_text(self, port_offset: int, path: str, body: bytes | None = None) -> str:
        url = f"https://127.0.0.1:{self.base_port + port_offset}{path}"
        with urllib.request.urlopen(
            url, body, timeout=10, context=self.tls
        ) as response:
            return str(response.read(), "utf-8")

    def read_counters(self) -> Counter[str]:
        """Returns the api nodes' acknowledgement totals, and each node thread's CPU time in ms."""
        counters: Counter[str] = Counter()
        pattern = r"(?m)^rubicell_api_acknowledgement_seconds_(count|sum)\S* (\S+)"
        for index in range(API_NODE_COUNT):
            for name, value in re.findall(
                pattern, self.fetch_text(3 * index + 1, "/metrics")
            ):
                counters[name] += round(float(value) * (1000 if name == "sum" else 1))
        for role in ["api", "dispatch"]:
            for file in self.directory.glob(f"hosts/*/{role}-*/node.pid"):
                for task in Path(
                    "/proc", file.read_text().split()[0], "task"
                ).iterdir():
                    with contextlib.suppress(OSError):  # The thread may have ended.
                        if (task / "comm").read_text().startswith("node"):
                            nanos = int((task / "schedstat").read_text().split()[0])
                            counters[file.parent.name] += nanos // 1_000_000
        return counters


def wait_until(condition: Callable[[], object], timeout_seconds: int = 300) -> None:
    deadline = time.monotonic() + timeout_seconds
    while time.monotonic() < deadline:
        with contextlib.suppress(
            OSError, StopIteration
        ):  # The cluster is still starting.
            if condition():
                return
        time.sleep(1)
    raise TimeoutError(f"the condition was not met within {timeout_seconds} s")


def measure_drill_down(browser: Browser) -> dict[str, int]:
    browser.run_script("location.hash = 'settlement'")
    time.sleep(1)
    first_link = "#drill-down tbody tr:first-child button"
    return {
        "statement_ms": browser.measure_click(".period:enabled"),
        "region_ms": browser.measure_click(first_link),
        "batteries_ms": browser.measure_click("#drill-down .align-right button"),
        "sort_ms": browser.measure_click("#drill-down th:nth-child(5) button"),
        "readings_ms": browser.measure_click(first_link),
    }


def measure_windows(cluster: Cluster, browser: Browser, output_directory: Path) -> None:
    for index, window in enumerate(WINDOWS):
        if index == WINDOWS.index("control room"):
            link = json.loads(cluster.fetch_text(2, "/v1/console-links", b""))
            browser.send_command("/url", {"url": link["login_url"]})
        start_time, start_counters = time.monotonic(), cluster.read_counters()
        result: dict[str, object] = {"window": window}
        if window == "drill-down":
            result |= measure_drill_down(browser)
        elif window == "control room":
            browser.run_script("location.hash = 'control-room'")
        time.sleep(max(0, start_time + WINDOW_SECONDS - time.monotonic()))
        increase = cluster.read_counters() - start_counters
        seconds = time.monotonic() - start_time
        leader_millis = max(
            value for name, value in increase.items() if "dispatch" in name
        )
        result |= {
            "acknowledgement_count": increase["count"],
            "acknowledgement_mean_ms": round(increase["sum"] / increase["count"], 1),
            "leader_thread_ms_per_s": round(leader_millis / seconds, 1),
            "api_0_thread_ms_per_s": round(increase["api-0"] / seconds, 1),
        }
        if window == "control room":
            result |= browser.run_script(OVERVIEW_TIMING_SCRIPT)
        print(json.dumps(result), flush=True)
        browser.save_screenshot(output_directory / f"window-{index}.png")


def main() -> None:
    output_directory = Path(sys.argv[1]).resolve()
    command = [
        "bin/rubicell",
        "bench",
        "--workload=stress",
        f"--keep={output_directory}",
        f"--duration-s={WINDOW_SECONDS * (len(WINDOWS) + 2)}",
        *sys.argv[2:],
    ]
    with subprocess.Popen(command) as bench:
        try:
            # The warm-up has about 500 instructions, and both api nodes answer each.
            wait_until(
                lambda: (
                    bench.poll() is not None
                    or Cluster(output_directory / "cluster").read_counters()["count"]
                    > 1100
                )
            )
            if bench.returncode is not None:
                sys.exit(f"bench exited with status {bench.returncode}")
            with open_browser() as browser:
                measure_windows(
                    Cluster(output_directory / "cluster"), browser, output_directory
                )
        finally:
            bench.terminate()


if __name__ == "__main__":
    main()
