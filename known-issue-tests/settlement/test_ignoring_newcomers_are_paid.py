"""A fleet that ignores its setpoints earns nothing.

Twenty homes export 100 kW each, and all ignore their setpoints. Ten first connect during an instruction. --control connects them before it.
"""
import time

import harness
from battery import Battery
from harness import Hub, get_baseline_watts, get_statement_region, run_scenario, sleep_until

HOME_W = 100_000


class IgnoringBattery(Battery):
    """Confirms each setpoint, and always outputs home_w."""

    def measure_energy(self, uptime_ms):
        self.energy_j += self.home_w * (uptime_ms - self.measured_until_ms) / 1000
        self.measured_until_ms = uptime_ms
        if setpoint := self.get_active_setpoint(uptime_ms):
            self.instruction_index = setpoint["instruction_index"]


def check_pay(cluster, is_control):
    harness.Battery = IgnoringBattery
    credentials, late_ids = cluster.issue_hub_certificate("late"), [f"l{index}" for index in range(10)]
    cluster.import_fleet([(battery_id, "north", 1_000_000, 1_000_000, 4_000_000, "late", "h-" + battery_id) for battery_id in late_ids])
    connect_hub = lambda: cluster.hubs.append(Hub(cluster, credentials, late_ids, 2_000_000, HOME_W))
    cluster.start_hub({"north": [f"n{index}" for index in range(10)]}, home_w=HOME_W)
    if is_control:
        connect_hub()
    time.sleep(12)
    period = cluster.wait_for_next_period()
    cluster.submit_instruction("export", regions=["north"], power_w=3_000_000, duration_s=20, price_per_mwh=1000)
    sleep_until(period * cluster.period_s + 5)
    if not is_control:
        connect_hub()
    statement = cluster.wait_for_statement(period + 1)
    region = get_statement_region(statement, "north")
    return int(region["net_pence"]) > 10, (f"no battery follows a setpoint; the output is {int(region['energy']['metered_j']) // cluster.period_s} W, "
                                           f"the baseline is {get_baseline_watts(statement, 'north')} W, and net_pence is {region['net_pence']}")


run_scenario(check_pay)
