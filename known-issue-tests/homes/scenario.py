"""Helpers for the scripts that run simulated inverters behind hubs."""
import time

from harness import Cluster, run_test, wait_until
from inverter_hub import Hub, Inverter, fetch_regions


def start_region(cluster, region_id, options_by_index, battery_count=20, hub_factory=Hub):
    """Enrols one region behind one hub, and returns the hub once every battery is available."""
    hub = hub_factory(cluster, "hub-" + region_id,
                      [Inverter(f"{region_id}-{index}", region_id, **options_by_index(index)) for index in range(battery_count)])
    cluster.import_fleet(hub.list_fleet_rows())
    hub.start()
    wait_until(lambda: fetch_regions(cluster).get(region_id, {}).get("available_count") == battery_count, 60, f"{region_id} is available", 1)
    return hub


def sleep_until(unix_s):
    time.sleep(max(0, unix_s - time.time()))


def list_means(watts_by_second, first_second, end_second, window_s=10):
    return [round(sum(watts_by_second[second] for second in range(start, start + window_s)) / window_s)
            for start in range(first_second, end_second - window_s + 1, window_s)]


def run_scenario(check_function, **cluster_options):
    """Calls check_function(cluster, is_control, region_id) on a new cluster."""
    def test_function(is_control):
        with Cluster(period_s=60, history_s=120, **cluster_options) as cluster:
            return check_function(cluster, is_control, "north")
    run_test(test_function)
