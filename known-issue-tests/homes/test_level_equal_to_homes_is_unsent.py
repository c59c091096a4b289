"""A level equals what the released homes draw, and is delivered. In the control, it is 1 kW higher."""
import time

from harness import log
from inverter_hub import require_instruction
from scenario import list_means, run_scenario, start_region


def list_events(cluster):
    events, after = [], 0
    while (page := cluster.send_request(f"/v1/events?after={after}", role="operator")[1])["events"]:
        events, after = events + page["events"], page["next_after"]
    return events


def check_events(cluster, is_control, region_id):
    hub = start_region(cluster, region_id, lambda _: {"home_w": 500})
    time.sleep(15)
    level_w = 11_000 if is_control else 10_000
    instruction_id = require_instruction(cluster, region_id, level_w, 12)["instruction_id"]
    start_second = int(time.time())
    time.sleep(25)
    kinds = [event["event"] for event in list_events(cluster)
             if event["event"] in ("unsent", "partly_unsent", "unconfirmed") and instruction_id in str(event)]
    output_w = list_means(hub.output_w, start_second + 2, start_second + 12)[0]
    log(region_id, cluster.send_request(f"/v1/instructions/{instruction_id}", role="operator")[1])
    return bool(kinds), f"a level of {level_w} W gave {output_w} W, and its delivery events are {kinds}"


if __name__ == "__main__":
    run_scenario(check_events)
