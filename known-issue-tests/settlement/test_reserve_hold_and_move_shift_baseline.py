"""A region whose output does not change earns nothing.

Ten homes export 100 kW each until a storm reserve holds all of them at 0 W. North is instructed to 0 W, and five batteries move to south.
North's output stays 0 W. --control leaves out the move.
"""
import time

from harness import format_time, get_baseline_watts, get_statement_region, require, run_scenario


def check_pay(cluster, is_control):
    north_ids = [f"n{index}" for index in range(10)]
    hub = cluster.start_hub({"north": north_ids, "south": ["s0"]}, home_w=100_000)
    time.sleep(5)
    cluster.administer("/v1/restrictions", {"restriction_id": "storm", "battery_ids": north_ids, "end_at": format_time(time.time() + 3600),
                                            "reserve_wh": 3_000_000})
    # This instruction discards the samples from before the reserve, which would otherwise take 5 minutes.
    cluster.submit_instruction("reset", regions=["north"], power_w=0, duration_s=1, price_per_mwh=1)
    time.sleep(60)
    period = cluster.wait_for_next_period()
    cluster.submit_instruction("hold", regions=["north"], power_w=0, duration_s=20, price_per_mwh=1000)
    if not is_control:
        cluster.import_fleet([(row[0], "south", *row[2:]) for row in hub.rows[:5]], "?allow_changes=true")
    statement = cluster.wait_for_statement(period + 1)
    region, first_baseline_w = get_statement_region(statement, "north"), get_baseline_watts(cluster.wait_for_statement(period), "north")
    require(abs(first_baseline_w) < 20_000, f"the baseline before the move is {first_baseline_w} W")
    return abs(int(region["net_pence"])) > 10, (f"north outputs {int(region['energy']['metered_j']) // cluster.period_s} W; its baseline goes from {first_baseline_w} W "
                                                f"to {get_baseline_watts(statement, 'north')} W, and net_pence is {region['net_pence']}")


run_scenario(check_pay)
