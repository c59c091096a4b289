"""A region that does only what it would have done anyway earns nothing, also after an outage.

Ten homes export 100 kW each. Five lose their link, and then export 300 kW each. They reconnect and upload every reading
when the region is instructed to the 2 MW that it already outputs. --control keeps the link up.
"""
import time

from harness import get_baseline_watts, get_statement_region, require, run_scenario


def check_pay(cluster, is_control):
    hubs = [cluster.start_hub({"north": [f"{hub_id}{index}" for index in range(5)]}, hub_id, home_w=100_000) for hub_id in ("a", "b")]
    time.sleep(6)
    hubs[1].is_link_up = is_control
    for battery in hubs[1].batteries:
        battery.home_w = 300_000
    # This instruction discards the samples from before the outage, which would otherwise take 5 minutes.
    cluster.submit_instruction("reset", regions=["north"], power_w=500_000, duration_s=1, price_per_mwh=1)
    time.sleep(58)
    period = cluster.wait_for_next_period() + 1
    cluster.submit_instruction("hold", regions=["north"], power_w=2_000_000, duration_s=20, price_per_mwh=1000)
    hubs[1].is_link_up = True
    statement = cluster.wait_for_statement(period)
    region = get_statement_region(statement, "north")
    require(region["readings_counted"] == region["readings_expected"], "readings are missing")
    return int(region["net_pence"]) > 30, (f"north output 2000000 W for a minute before the instruction; the baseline is "
                                           f"{get_baseline_watts(statement, 'north')} W, and net_pence is {region['net_pence']}")


run_scenario(check_pay)
