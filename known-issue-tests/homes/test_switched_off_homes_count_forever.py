"""5 of 20 batteries whose homes draw 2 kW are switched off for good, a minute before a level. In the control, their homes draw 0 W."""
import time

from harness import log, wait_until
from inverter_hub import Hub, Inverter, fetch_regions, require_instruction
from scenario import list_means, run_scenario, sleep_until

LEVEL_W = 20_000


def check_level(cluster, is_control, region_id):
    running = Hub(cluster, f"{region_id}-a", [Inverter(f"{region_id}-a{i}", region_id, home_w=2000) for i in range(15)])
    stopped = Hub(cluster, f"{region_id}-b", [Inverter(f"{region_id}-b{i}", region_id, home_w=0 if is_control else 2000) for i in range(5)])
    cluster.import_fleet(running.list_fleet_rows() + stopped.list_fleet_rows())
    running.start()
    stopped.start()
    wait_until(lambda: fetch_regions(cluster).get(region_id, {}).get("available_count") == 20, 60, f"{region_id} is available", 1)
    time.sleep(15)
    stopped.is_stopped = True
    stopped.join()
    stopped.client.close()
    time.sleep(60)
    require_instruction(cluster, region_id, LEVEL_W, 600)
    start_second = int(time.time())
    sleep_until(start_second + 22)
    # Exclusion is the operator's only reversible action on a battery.
    status, _ = cluster.send_request("/v1/fleet/exclude", {"battery_ids": [each.battery_id for each in stopped.inverters]})
    sleep_until(start_second + 42)
    means_w = list_means(running.output_w, start_second + 10, start_second + 40)
    region = fetch_regions(cluster)[region_id]
    log(region_id, "true output in 10 s windows:", means_w, "exclusion:", status, region)
    return (max(abs(watts - LEVEL_W) for watts in means_w) > LEVEL_W / 20,
            f"100 s after the switch-off, a level of {LEVEL_W} W gave {means_w[-1]} W, with shortfall_w {region['shortfall_w']}")


if __name__ == "__main__":
    run_scenario(check_level)
