"""Half of a region's inverters derate from 3,000 to 1,000 W, with 10 Wh meters. The control has exact meters."""
import time

from harness import log
from inverter_hub import fetch_regions, require_instruction
from scenario import list_means, run_scenario, sleep_until, start_region

LEVEL_W = 60_000


def check_shortfall(cluster, is_control, region_id):
    hub = start_region(cluster, region_id, lambda _: {"dead_time_s": 2, "step_j": 1 if is_control else 36_000})
    time.sleep(15)
    require_instruction(cluster, region_id, LEVEL_W, 600)
    time.sleep(50)
    for inverter in hub.inverters[::2]:
        inverter.limit_w = 1000
    start_second, reported_w = int(time.time()), {}
    for second in range(start_second, start_second + 52):
        sleep_until(second)
        region = fetch_regions(cluster)[region_id]
        reported_w[second] = region["instructed_w"] - region["shortfall_w"] + region["excess_w"]
    log(region_id, "10 s means, true:", list_means(hub.output_w, start_second, start_second + 50),
        "reported:", list_means(reported_w, start_second, start_second + 50))
    true_mean_w, reported_mean_w = (list_means(values, start_second + 30, start_second + 50, 20)[0] for values in (hub.output_w, reported_w))
    return (reported_mean_w - true_mean_w > LEVEL_W / 10,
            f"30 to 50 s after the derating, the region gave {true_mean_w} W of {LEVEL_W} W, and /v1/regions reported {reported_mean_w} W")


if __name__ == "__main__":
    run_scenario(check_shortfall)
