"""A hub that follows docs/hubs.md, with simulated inverters, meters and homes."""
import math
import random
import threading
import time
from collections import deque

from harness import HarnessError

TICK_S = 0.1
NO_LIMIT_W = 2**31 - 1


def get_uptime_ms():
    return int(time.monotonic() * 1000)


class Inverter:
    """step_j is the meter's resolution. The meter is a cumulative counter, so it loses no energy."""

    def __init__(self, battery_id, region_id, dead_time_s=0.0, ramp_w_per_s=math.inf, lag_s=0.0, gain=1.0, step_j=1,
                 home_w=0, limit_w=None, declares_limit=False, features=0, noise=0.0, rating_w=5000, poll_s=1, reading_delay_s=0):
        self.battery_id, self.region_id, self.rating_w, self.poll_s = battery_id, region_id, rating_w, poll_s
        self.ramp_w_per_s, self.lag_s, self.gain, self.step_j, self.noise = ramp_w_per_s, lag_s, gain, step_j, noise
        self.home_w, self.limit_w, self.declares_limit, self.features = home_w, limit_w, declares_limit, features
        self.boot_id, self.setpoint, self.instruction_index = random.getrandbits(52), None, 0
        self.commands = deque([None] * round(dead_time_s / TICK_S))
        self.power_w = float(home_w)
        self.counter_j = random.uniform(0, step_j)
        self.reported_j, self.second_j, self.true_j = 0, 0.0, 0.0
        self.charge_wh, self.reading_delay_s, self.delayed_readings = 7000, reading_delay_s, deque()

    def get_active_setpoint(self, uptime_ms):
        setpoint = self.setpoint
        if setpoint and uptime_ms < min(setpoint["hold_until_ms"], setpoint["start_ms"] + setpoint["profile"][-1]["offset_ms"]):
            return setpoint
        return None

    def get_command_w(self, uptime_ms):
        """Returns None if the battery is released."""
        setpoint = self.get_active_setpoint(uptime_ms)
        if not setpoint:
            return None
        self.instruction_index = setpoint["instruction_index"]
        offset_ms = max(0, uptime_ms - setpoint["start_ms"])
        for left, right in zip(setpoint["profile"], setpoint["profile"][1:]):
            if offset_ms < right["offset_ms"]:
                return left["power_w"] + (right["power_w"] - left["power_w"]) * (offset_ms - left["offset_ms"]) / (right["offset_ms"] - left["offset_ms"])

    def advance_tick(self, uptime_ms):
        self.commands.append(self.get_command_w(uptime_ms))
        command_w = self.commands.popleft()
        target_w = self.home_w if command_w is None else 0 if abs(command_w) < 100 else command_w * self.gain
        limit_w = self.rating_w if self.limit_w is None else self.limit_w
        change_w = max(-limit_w, min(limit_w, target_w)) - self.power_w
        if self.lag_s:
            change_w *= TICK_S / self.lag_s
        self.power_w += max(-self.ramp_w_per_s * TICK_S, min(self.ramp_w_per_s * TICK_S, change_w))
        self.second_j += self.power_w * TICK_S

    def take_reading(self, second):
        self.true_j, self.second_j = self.second_j * (random.gauss(1, self.noise) if self.noise else 1), 0.0
        self.counter_j += self.true_j
        metered_j = math.floor(self.counter_j / self.step_j) * self.step_j if (second + self.boot_id) % self.poll_s == 0 else self.reported_j
        reading = {"type": "reading", "battery_id": self.battery_id, "second": second, "energy_j": metered_j - self.reported_j,
                   "instruction_index": self.instruction_index}
        self.reported_j, self.instruction_index = metered_j, 0
        return reading

    def take_due_readings(self, second):
        self.delayed_readings.append(self.take_reading(second))
        return [self.delayed_readings.popleft() for _ in range(len(self.delayed_readings) - self.reading_delay_s)]

    def create_status(self, slot):
        limit_w = int(self.limit_w) if self.declares_limit and self.limit_w is not None else NO_LIMIT_W
        return {"type": "extended_status", "slot": slot, "boot_id": self.boot_id, "uptime_ms": get_uptime_ms(), "soc_wh": self.charge_wh,
                "max_charge_w": limit_w, "max_discharge_w": limit_w, "features": self.features}

    def handle_command(self, record):
        """Returns the confirmation to send, or None."""
        uptime_ms = get_uptime_ms()
        confirmation = {"type": "confirmation", "slot": record["slot"], "boot_id": record["boot_id"],
                        "setpoint_index": record.get("next_setpoint_index", record["setpoint_index"])}
        if record["type"] == "setpoint":
            end_ms = min(record["hold_until_ms"], record["start_ms"] + record["profile"][-1]["offset_ms"])
            if record["boot_id"] != self.boot_id or uptime_ms > record["apply_by_ms"] or uptime_ms >= end_ms:
                result = "expired"
            elif self.setpoint and (record["epoch"], record["setpoint_index"]) < (self.setpoint["epoch"], self.setpoint["setpoint_index"]):
                result = "stale"
            else:
                result, self.setpoint = "applied", record
            return {**confirmation, "deadline_ms": record["apply_by_ms"], "result": result}
        setpoint = self.get_active_setpoint(uptime_ms)
        if not setpoint or (record["boot_id"], record["setpoint_index"]) != (self.boot_id, setpoint["setpoint_index"]):
            return {**confirmation, "deadline_ms": record["hold_until_ms"], "result": "expired"}
        setpoint["hold_until_ms"] = record["hold_until_ms"]
        if record["type"] == "continuation":
            power_w = setpoint["profile"][-1]["power_w"]
            setpoint.update(setpoint_index=record["next_setpoint_index"], instruction_index=record["instruction_index"], start_ms=uptime_ms,
                            profile=[{"offset_ms": 0, "power_w": power_w}, {"offset_ms": record["end_ms"] - uptime_ms, "power_w": power_w}])
        return None


class Hub(threading.Thread):
    """output_w[second] is the true output of its inverters, and command_w[second] the sum of their setpoints."""

    def __init__(self, cluster, hub_id, inverters, gateway_index=0):
        super().__init__(daemon=True)
        self.cluster, self.hub_id, self.inverters, self.gateway_index = cluster, hub_id, inverters, gateway_index
        self.output_w, self.command_w, self.errors, self.attached_slots = {}, {}, [], set()
        self.client, self.is_stopped, self.needs_reconnection, self.expired_count = None, False, False, 0
        self.unacknowledged, self.backlog, self.has_requested_credit = {}, [], False

    def list_fleet_rows(self):
        return [(each.battery_id, each.region_id, each.rating_w, each.rating_w, 13500, self.hub_id) for each in self.inverters]

    def publish_readings(self, records, kind="report"):
        readings = [record for record in records if record["type"] == "reading"]
        packet_id = self.client.publish_records(records, kind)
        if readings:
            self.unacknowledged[packet_id] = readings

    def close_connection(self):
        if self.client:
            self.client.close()
        self.client, self.needs_reconnection, self.has_requested_credit = None, False, False
        self.backlog += [reading for readings in self.unacknowledged.values() for reading in readings]
        self.unacknowledged.clear()
        self.attached_slots.clear()

    def send_report(self, readings):
        if not self.attached_slots:
            self.backlog += readings
            return
        records = [self.inverters[slot].create_status(slot) for slot in self.attached_slots] + readings
        if self.backlog and not self.has_requested_credit:
            self.has_requested_credit = True
            records.append({"type": "credit_request", "reading_count": len(self.backlog)})
        self.publish_readings(records)

    def handle_records(self, records):
        answers = []
        for record in records:
            if record["type"] in ("setpoint", "renewal", "continuation"):
                answer = self.inverters[record["slot"]].handle_command(record)
                self.expired_count += record["type"] == "setpoint" and answer["result"] != "applied"
                answers += [answer] if answer else []
            elif record["type"] == "attached":
                self.attached_slots.add(record["slot"])
                answers.append(self.inverters[record["slot"]].create_status(record["slot"]))
            elif record["type"] == "puback":
                readings = self.unacknowledged.pop(record["packet_id"], [])
                self.backlog += readings if record["code"] not in (0, 0x83) else []
            elif record["type"] == "credit":
                count = min(record["reading_count"], 2000)
                readings, self.backlog, self.has_requested_credit = self.backlog[:count], self.backlog[count:], False
                self.publish_readings(readings, "backlog")
            elif record["type"] != "time":
                self.errors.append(record)
        if answers:
            self.client.publish_records(answers)

    def run(self):
        tick = math.ceil(time.time()) * 10
        report_phase, readings, next_connection_s = random.randrange(2, 8), [], 0
        while not self.is_stopped:
            try:
                while time.time() >= (tick + 1) * TICK_S:
                    uptime_ms = get_uptime_ms()
                    for inverter in self.inverters:
                        inverter.advance_tick(uptime_ms)
                    tick += 1
                    if tick % 10 == 0:
                        second = tick // 10 - 1
                        readings = [reading for inverter in self.inverters for reading in inverter.take_due_readings(second)]
                        self.output_w[second] = sum(inverter.true_j for inverter in self.inverters)
                        self.command_w[second] = sum(inverter.get_command_w(uptime_ms) or 0 for inverter in self.inverters)
                    if tick % 10 == report_phase:
                        self.send_report(readings)
                if self.needs_reconnection:
                    self.close_connection()
                if not self.client and time.time() >= next_connection_s:
                    self.client = self.cluster.connect_client("hub:" + self.hub_id, self.gateway_index, timeout_s=0, client_id=self.hub_id)
                    self.client.publish_records([{"type": "attach", "slot": slot, "battery_id": inverter.battery_id}
                                                 for slot, inverter in enumerate(self.inverters)])
                if self.client:
                    self.handle_records(self.client.receive_records((tick + 1) * TICK_S - time.time()))
                else:
                    time.sleep(0.02)
            except OSError as error:
                self.errors.append(repr(error))
                self.close_connection()
                self.gateway_index = (self.gateway_index + 1) % len(self.cluster.select_nodes("gateway"))
                next_connection_s = time.time() + random.uniform(0, 1)


def fetch_regions(cluster):
    status, answer = cluster.send_request("/v1/regions", role="operator")
    return {region["region_id"]: region for region in answer["regions"]} if status == 200 else {}


def require_instruction(cluster, region_id, power_w, duration_s):
    status, answer = cluster.send_instruction([region_id], power_w, duration_s)
    if status != 200:
        raise HarnessError(f"the instruction for {region_id} got {status}: {answer}")
    return answer
