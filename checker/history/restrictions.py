"""Adds and ends restrictions, and compares them with the setpoints that batteries followed (docs/restrictions.md)."""

import asyncio
import itertools
import math
import random
from collections import defaultdict

from .api_clients import format_time, parse_time, repeat_until_answered
from .cluster import Cluster
from .delivery_checks import get_followed, group_followed, iterate_stable_seconds
from .journal import Journal, interpolate_power
from .records import DELIVERY_WINDOW_S, HOLD_TIMEOUT_S, History, Json, Restriction, Setpoint, get_time
from .report import Report

GUARANTEE_DELAY_S = HOLD_TIMEOUT_S + DELIVERY_WINDOW_S
SAMPLE_INTERVAL_S = 0.1
MAX_UNHELD_S = 3  # A cease releases a battery at its reserve for about a second.


def create_request(history: History, generator: random.Random) -> Json:
    zoned = [item for item in history.enrolments.values() if item.zone_id and not item.is_enrolled_late]
    enrolment, start_s = generator.choice(zoned), get_time() + generator.choice((0, 2, 18))
    request: Json = {"restriction_id": f"restriction-{len(history.restrictions)}"}
    request["end_at"] = format_time(int(1000 * (start_s + generator.uniform(20, 50))))
    if start_s > get_time():
        request["start_at"] = format_time(int(1000 * start_s))
    kind = generator.choices(("zone", "battery", "opt_out", "reserve"), (4, 1, 2, 2))[0]
    if kind == "zone":
        request["zone_id"] = enrolment.zone_id
        rating_w = sum(item.rating_w for item in zoned if item.zone_id == enrolment.zone_id)
    else:
        request["battery_ids"], rating_w = [enrolment.battery_id], enrolment.rating_w
    if kind == "reserve":
        return request | {"reserve_wh": enrolment.capacity_wh * 9 // 10}  # Above every battery's charge.
    if kind == "opt_out":
        return request | {"max_export_w": 0, "max_import_w": 0}
    names = generator.sample(("max_export_w", "max_import_w"), generator.randint(1, 2))
    return request | {name: 100 + int(rating_w * generator.uniform(0, 0.1)) for name in names}


async def change_restrictions(cluster: Cluster, history: History, seed: int, end_time: float) -> None:
    generator, clients = random.Random(f"{seed}-restrictions"), cluster.create_api_clients("administrator")
    while get_time() < end_time:
        if history.restrictions and generator.random() < 0.2:
            restriction = generator.choice(history.restrictions[-8:])
            body = {"restriction_ids": [restriction.request["restriction_id"]]}
            restriction.end_attempts += await repeat_until_answered(clients, "/v1/restrictions/end", body)
        else:
            request = create_request(history, generator)
            attempts = await repeat_until_answered(clients, "/v1/restrictions", request)
            history.restrictions.append(Restriction(request, attempts))
        await asyncio.sleep(generator.uniform(0.5, 4))


def get_guaranteed_interval(restriction: Restriction) -> tuple[float, float]:
    start = parse_time(restriction.attempts[-1].body["restrictions"][0]["guaranteed_from"]) / 1000
    ends = [parse_time(restriction.request["end_at"]) / 1000, *(item.sent_at for item in restriction.end_attempts)]
    return start, min(ends)


def list_members(history: History, request: Json) -> list[tuple[str, float, float]]:
    """Returns each battery that request covers, with the interval in which it is sure to do so."""
    if "battery_ids" in request:
        return [(battery_id, 0, math.inf) for battery_id in request["battery_ids"]]
    members, states = [], {name: (item.zone_id, 0.0) for name, item in history.enrolments.items()}
    for command in history.admin_commands:
        for battery_id, zone_id in command.zone_ids.items():
            if zone_id != states[battery_id][0] or command.kind == "enrol":
                members.append((battery_id, *states[battery_id], command.attempts[0].sent_at))
                states[battery_id] = (zone_id, command.attempts[-1].completed_at + GUARANTEE_DELAY_S)
    members += [(battery_id, *state, math.inf) for battery_id, state in states.items()]
    return [(battery_id, start, end) for battery_id, zone_id, start, end in members if zone_id == request["zone_id"]]


def get_power_w(setpoint: Setpoint | None, time: float) -> int:
    return int(interpolate_power(setpoint.profile, int(1000 * (time - setpoint.starts_at)))) if setpoint else 0


def check_restrictions(history: History, journal: Journal, report: Report) -> None:
    """Each restriction is accepted, and holds in the batteries' own histories while it is guaranteed."""
    require, followed = report.require_condition, group_followed(history)
    for restriction in history.restrictions:
        request, answer = restriction.request, restriction.attempts[-1]
        has_expired = 1000 * answer.completed_at > parse_time(request["end_at"])
        require(answer.status == 200 or has_expired, "RS_REFUSED", restriction)
        if answer.status != 200:
            continue
        start, end = get_guaranteed_interval(restriction)
        latest_start = answer.completed_at + GUARANTEE_DELAY_S + 0.1
        is_prompt = start <= latest_start or ("start_at" in request and start == parse_time(request["start_at"]) / 1000)
        require(is_prompt, "RS_LATE_GUARANTEE", restriction)
        members = list_members(history, request)
        times = [start + SAMPLE_INTERVAL_S * step for step in range(int((end - start) / SAMPLE_INTERVAL_S))]
        times += [item.received_at for name, _, _ in members for item in followed[name]]
        limits_w = {1: request.get("max_export_w", math.inf), -1: request.get("max_import_w", math.inf)}
        limits_w[1] = 0 if "reserve_wh" in request else limits_w[1]
        excesses, held_setpoints = [], []
        for time in (time for time in times if start <= time < end):
            setpoints = [get_followed(followed[name], time) for name, first, last in members if first <= time < last]
            for sign, limit_w in limits_w.items():
                total_w = sum(max(0, sign * get_power_w(item, time)) for item in setpoints)
                excesses += [(time, sign * total_w, setpoints)] * (total_w > limit_w)
                report.counts["samples_near_a_limit"] += total_w > limit_w / 2
            if not any(limits_w.values()):
                # A release is 0 W for at most a delivery window.
                held_setpoints += [item for item in setpoints if item and time > item.received_at + DELIVERY_WINDOW_S]
        require(not excesses, "RS_LIMIT_EXCEEDED", request, f"{start=} {end=}", len(excesses), excesses[:1])
        require(not held_setpoints, "RS_OPT_OUT_HELD", request, f"{start=} {end=}", held_setpoints[:1])
        report.counts["restrictions"] += 1


def check_reserves(history: History, journal: Journal, report: Report) -> None:
    """Without a fault, a connected battery at its reserve is held, unless it has opted out or left the service."""
    followed, stable_seconds = group_followed(history), defaultdict(set)
    for battery_id, second in iterate_stable_seconds(history):
        stable_seconds[battery_id].add(second)
    exempt_ids = {name for command in history.admin_commands for name in command.battery_ids if command.kind != "rate"}
    for request in (item.request for item in history.restrictions if item.request.get("max_export_w") == 0):
        exempt_ids.update(request["battery_ids"])
    for restriction in history.restrictions:
        if "reserve_wh" in restriction.request and restriction.attempts[-1].status == 200:
            start, end = get_guaranteed_interval(restriction)
            for battery_id in set(restriction.request["battery_ids"]) - exempt_ids:
                are_unheld = [
                    second in stable_seconds[battery_id] and not get_followed(followed[battery_id], second)
                    for second in range(math.ceil(start), int(end))
                ]
                unheld_s = max((sum(run) for _, run in itertools.groupby(are_unheld)), default=0)
                evidence = (restriction.request, history.enrolments[battery_id], f"{start=} {are_unheld=}")
                report.require_condition(unheld_s <= MAX_UNHELD_S, "RS_RESERVE_NOT_HELD", *evidence)
