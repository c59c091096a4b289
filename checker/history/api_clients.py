"""The grid operator, the auditor and the administrator, implemented from docs/operator-api.md."""

import asyncio
import hashlib
import itertools
import random
from collections.abc import Coroutine
from dataclasses import replace
from datetime import UTC, datetime
from decimal import Decimal
from typing import Any
from zoneinfo import ZoneInfo

from .cluster import Cluster, format_fleet_file
from .records import (
    GB_BALANCING,
    PAY_AS_INSTRUCTED,
    PERIOD_S,
    AdminCommand,
    Attempt,
    Download,
    History,
    Json,
    Submission,
    get_time,
)
from .transports import HttpClient

SINGLE_NODE, TWO_NODE, BOOKING, CALM = "single-node", "two-node", "booking", "calm"
# The region "steady" gets only fleet-wide instructions, so its batteries depend on lease renewals.
CLIENT_REGIONS = {SINGLE_NODE: ["south", "west"], TWO_NODE: ["north", "east", "ramp", "isle"]}
CLIENT_REGIONS |= {BOOKING: ["booked-a", "booked-b", "booked-c"], CALM: ["calm-a", "calm-b", "calm-c"]}
BURST_RATES_HZ = {SINGLE_NODE: 11.1, TWO_NODE: 22.2, BOOKING: 3, CALM: 0.4}  # Over 2,000 a minute in total.
IDLE_RATES_HZ = {SINGLE_NODE: 3, TWO_NODE: 3, BOOKING: 1.5, CALM: 0.4}
FLOODED_REGIONS = [*CLIENT_REGIONS[BOOKING], "north", "south", "east"]
MAX_BATCH_SIZE = 200
RESOLUTION_TIMEOUT_S = 120
ISSUE_TIME_STEP_MS = 500  # Of the clients with sequences, so that many requests have equal issue times.
SLOW_PREFIXES = ("booked", "calm", "steady")


def format_time(unix_ms: int) -> str:
    return f"{datetime.fromtimestamp(unix_ms // 1000, UTC):%Y-%m-%dT%H:%M:%S}.{unix_ms % 1000:03}Z"


def parse_time(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def create_ruleset(window_s: int, grace_s: int, non_delivery_price: int, tolerance_bp: int) -> Json:
    parameters = {
        "assessment_window_s": window_s,
        "attribution_grace_s": grace_s,
        "non_delivery_price": str(non_delivery_price),
        "tolerance_bp": tolerance_bp,
    }
    return {"algorithm": PAY_AS_INSTRUCTED, "parameters": parameters}


def create_gb_ruleset(grace_s: int, provisional_price: int) -> Json:
    parameters = {"attribution_grace_s": grace_s, "provisional_system_price": str(provisional_price)}
    return {"algorithm": GB_BALANCING, "parameters": parameters}


async def repeat_until_answered(clients: list[HttpClient], path: str, body: Json | str) -> list[Attempt]:
    """Sends an idempotent request to random api nodes, and returns every attempt."""
    attempts: list[Attempt] = []
    deadline = get_time() + RESOLUTION_TIMEOUT_S
    while not attempts or (get_time() < deadline and not 200 <= attempts[-1].status < 500):
        await asyncio.sleep(0.3 if attempts else 0)
        attempts.append(await random.choice(clients).request_json(path, body, 15))
    return attempts


class GridOperator:
    """Sends open-loop load. SINGLE_NODE sends once to api-0; TWO_NODE sends to both nodes and resolves `pending`."""

    def __init__(self, name: str, cluster: Cluster, history: History, seed: int) -> None:
        self.name = name
        self.history = history
        self.generator = random.Random(f"{seed}-{name}")
        self.clients = cluster.create_api_clients(name)
        self.unresolved_submissions: dict[str, Submission] = {}
        self.group = asyncio.TaskGroup()
        self.is_bursting = False
        self.is_running = True

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> asyncio.Task[None]:
        return self.group.create_task(coroutine)

    async def send_instructions(self) -> None:
        async with self.group:
            for sequence_number in itertools.count():
                if not self.is_running:
                    return
                self.send_request(sequence_number)
                rate_hz = (BURST_RATES_HZ if self.is_bursting else IDLE_RATES_HZ)[self.name]
                await asyncio.sleep(self.generator.uniform(0.1, 1.9) / rate_hz)

    def send_request(self, sequence_number: int) -> None:
        submission = self.create_submission(sequence_number)
        self.history.submissions.append(submission)
        self.start_task(self.submit_instruction(submission))

    def create_submission(self, sequence_number: int) -> Submission:
        generator = self.generator
        region_ids = generator.sample(CLIENT_REGIONS[self.name], generator.choice((1, 1, 1, 2)))
        duration_s = generator.choice((2, 20, 60, 300))
        variant = generator.choices(["plain", "future", "cease", "excessive", "unknown"], [90, 4, 2, 3, 1])[0]
        if self.name == TWO_NODE and sequence_number % 1500 == 0:
            region_ids, duration_s, variant = ["*"], 900, "plain"
        enrolments = self.history.enrolments.values()
        rating_w = sum(item.rating_w for item in enrolments if region_ids == ["*"] or item.region_id in region_ids)
        fraction = 1.01 if variant == "excessive" else generator.uniform(0.02, 0.15)
        power_w = int(rating_w * fraction) * generator.choice((1, 1, -1))
        if variant == "unknown":
            region_ids = ["unenrolled"]
        issued_at_ms = int(get_time() * 1000) // ISSUE_TIME_STEP_MS * ISSUE_TIME_STEP_MS
        price = generator.randint(-5_000_000, 400_000_000)
        profile: tuple[tuple[int, int], ...] = ((0, power_w), (duration_s * 1000, power_w))
        request: Json = {
            "instruction_id": f"{self.name}-{sequence_number}",
            "issued_at": format_time(issued_at_ms),
            "regions": region_ids,
            "client_id": self.name,
            "sequence": sequence_number,
        }
        if variant == "cease":
            request["cease"], price, profile = True, 0, ((0, 0), (1000, 0))
        else:
            request["price_per_mwh"] = f"{Decimal(price).scaleb(-5):f}"
            if region_ids == ["ramp"]:
                profile = ((0, 0), (700, power_w), (5000, power_w), (5000, -power_w // 2), (20_000, 0))
                request["profile"] = [{"offset_ms": offset, "power_w": power} for offset, power in profile]
            else:
                request |= {"power_w": power_w, "duration_s": duration_s}
        start_at_ms = int(get_time() * 1000) + generator.randint(50, 3000) if variant == "future" else None
        if start_at_ms:
            request["start_at"] = format_time(start_at_ms)
        is_feasible = variant not in ("excessive", "unknown")
        return Submission(self.name, request, issued_at_ms, price, start_at_ms, profile, is_feasible, get_time())

    async def send_attempt(self, submission: Submission, client: HttpClient, ordering_fields: Json) -> None:
        if not submission.get_decision():
            submission.predecessor_ids.add(ordering_fields.get("after", ""))
        submission.attempts.append(await client.request_json("/v1/instructions", submission.request | ordering_fields))

    async def submit_instruction(self, submission: Submission) -> None:
        if self.name == SINGLE_NODE:
            # Without `after`, only its sequence keeps a delayed request in order.
            await asyncio.sleep(self.generator.choices((0, 0.3), (9, 1))[0])
            await self.send_attempt(submission, self.clients[0], {})
        else:
            await self.submit_to_both_nodes(submission)
        if submission.get_decision() and self.generator.random() < 0.1:
            await self.probe_decided_id(submission)

    async def submit_to_both_nodes(self, submission: Submission) -> None:
        """Sends again after an indeterminate answer, or if the `after` predecessor ends without a journal entry."""
        unresolved = self.unresolved_submissions
        unresolved[submission.get_id()] = submission
        tasks: set[asyncio.Task[None]] = set()
        while get_time() < submission.sent_at + RESOLUTION_TIMEOUT_S:
            predecessors = list(itertools.takewhile(lambda item: item is not submission, unresolved.values()))[-1:]
            fields = {"after": predecessors[0].get_id(), "after_timeout_ms": 3000} if predecessors else {}
            tasks |= {self.start_task(self.send_attempt(submission, client, fields)) for client in self.clients}
            must_resend = False
            while tasks and not submission.get_decision() and not must_resend:
                _, tasks = await asyncio.wait(tasks, timeout=0.05, return_when=asyncio.FIRST_COMPLETED)
                must_resend = any(item.get_id() not in unresolved and not item.get_decision() for item in predecessors)
            if submission.get_decision() or not (tasks or submission.is_indeterminate()):
                break
            if not tasks:
                await asyncio.sleep(0.2)
        del unresolved[submission.get_id()]

    async def probe_decided_id(self, submission: Submission) -> None:
        """Looks the id up at once, and later resubmits it with equal and with different content."""
        client = self.generator.choice(self.clients)
        submission.lookups.append(await client.request_json(f"/v1/instructions/{submission.get_id()}"))
        await asyncio.sleep(self.generator.uniform(0, 6))
        await self.send_attempt(submission, client, {})
        conflicting_request = submission.request | {"issued_at": format_time(int(get_time() * 1000) + 1)}
        submission.conflicting_attempts.append(await client.request_json("/v1/instructions", conflicting_request))

    async def look_up_outcomes(self) -> None:
        submissions = [item for item in self.history.submissions if item.client_name == self.name]

        async def look_up_remaining(client: HttpClient) -> None:
            while submissions:
                submission = submissions.pop()
                submission.lookups.append(await client.request_json(f"/v1/instructions/{submission.get_id()}"))
                if submission.lookups[-1].body.get("outcome") == "accepted" and not submission.get_acceptance():
                    self.history.late_acceptances.append(
                        await client.request_json("/v1/instructions", submission.request)
                    )
                await asyncio.sleep(0.005)

        await asyncio.gather(*(look_up_remaining(client) for client in self.clients * 4))


class BookingOperator(GridOperator):
    """Sends bookings, adjacent blocks, amendments, cancellations and ceases to both nodes (docs/bookings.md)."""

    def __init__(self, name: str, cluster: Cluster, history: History, seed: int) -> None:
        super().__init__(name, cluster, history, seed)
        self.recent_submissions: list[Submission] = []
        self.time_scale = 1 if name == BOOKING else 2

    def send_request(self, sequence_number: int) -> None:
        submissions = self.create_submissions(f"{self.name}-{sequence_number}")
        self.history.submissions += submissions
        self.recent_submissions = (self.recent_submissions + submissions)[-15:]
        self.start_task(self.submit_batch(submissions) if submissions[1:] else self.submit_instruction(submissions[0]))
        self.start_task(self.look_up_status(self.generator.choice(self.recent_submissions)))

    async def send_flood(self) -> None:
        """Submits batches at once, each for a region of its own, that exceed the leader's bound on one backlog."""
        now_ms, batches = int(get_time() * 1000), []
        for region_id in FLOODED_REGIONS:
            power_w, start_at_ms = self.choose_power_w([region_id], 0.02), now_ms + 2000
            batches.append(
                [
                    self.create_instruction(
                        f"flood-{now_ms}-{region_id}-{index}",
                        now_ms,
                        [region_id],
                        start_at_ms + 1000 * (index % 8),
                        power_w + index,
                        1,
                    )
                    for index in range(MAX_BATCH_SIZE)
                ]
            )
            self.history.submissions += batches[-1]
        await asyncio.gather(*map(self.submit_batch, batches))

    async def look_up_status(self, submission: Submission) -> None:
        client = self.generator.choice(self.clients)
        submission.lookups.append(await client.request_json(f"/v1/instructions/{submission.get_id()}"))

    async def submit_batch(self, submissions: list[Submission]) -> None:
        async def send_batch(client: HttpClient) -> None:
            body = {"instructions": [item.request for item in submissions]}
            for previous_id, submission in zip(["", *(item.get_id() for item in submissions)], submissions):
                submission.predecessor_ids.add(previous_id)
            attempt = await client.request_json("/v1/instruction-batches", body)
            self.history.batches.append(([item.get_id() for item in submissions], attempt))
            for submission, outcome in zip(submissions, attempt.body.get("outcomes", itertools.repeat(attempt.body))):
                submission.attempts.append(replace(attempt, status=outcome.get("status", attempt.status), body=outcome))

        await asyncio.gather(*map(send_batch, self.generator.sample(self.clients, self.generator.choice((1, 2)))))
        await asyncio.gather(*(self.submit_instruction(item) for item in submissions if item.is_indeterminate()))

    def create_submissions(self, instruction_id: str) -> list[Submission]:
        generator, now_ms = self.generator, int(get_time() * 1000)
        weights = {"booking": 25, "immediate": 17, "blocks": 12, "adjacent": 10, "amendment": 6, "cancel": 13}
        weights |= {"cease": 3, "future_cease": 2, "late_cease": 2, "passed_start": 5, "distant": 2, "skewed": 3}
        variant = generator.choices(list(weights), list(weights.values()))[0]
        region_ids = generator.sample(CLIENT_REGIONS[self.name], generator.choice((1, 1, 1, 2, 3)))
        models = [item for item in self.recent_submissions if item.profile]
        model = generator.choice(models) if models else None
        power_w = self.choose_power_w(region_ids, generator.choice((0.05, 0.1, 0.1, 0.2, 0.45)))
        duration_s = generator.choice((1, 2, 4, 7, 12, 30)) * self.time_scale
        start_at_ms = now_ms + generator.choice((60, 400, 3000, 9000)) * self.time_scale
        start_at_ms -= start_at_ms % generator.choice((1, 1, 1000))
        match variant:
            case "cancel" if self.recent_submissions:
                target_id = generator.choice(self.recent_submissions[-generator.choice((1, 4, 15)) :]).get_id()
                request = {"instruction_id": instruction_id, "issued_at": format_time(now_ms)}
                request["cancel"] = "never-sent" if generator.random() < 0.05 else target_id
                return [Submission(self.name, request, now_ms, 0, None, (), True, get_time())]
            case "cease" | "future_cease" | "late_cease":
                issued_at_ms = now_ms - generator.randint(200, 3000) * (variant == "late_cease")
                cease_at_ms = start_at_ms - generator.choice((0, 0, 5000)) if variant == "future_cease" else None
                return [self.create_instruction(instruction_id, issued_at_ms, region_ids, cease_at_ms, None, 1)]
            case "blocks":
                duration_s = generator.choice((1, 3, 6)) * self.time_scale
                return [
                    self.create_instruction(
                        f"{instruction_id}-{index}",
                        now_ms,
                        region_ids,
                        start_at_ms + 1000 * duration_s * index,
                        generator.choice((power_w, power_w, power_w, power_w // 2, -power_w, 0)),
                        duration_s,
                    )
                    for index in range(generator.randint(2, 5))
                ]
            case "adjacent" | "amendment" if model:
                region_ids, start_at_ms = model.request["regions"], model.start_at_ms or model.issued_at_ms
                if acceptance := model.get_acceptance():
                    start_at_ms = model.start_at_ms or parse_time(acceptance.body["start_at"])
                start_at_ms += model.profile[-1][0] * (variant == "adjacent")
                power_w = generator.choice((model.profile[-1][1], self.choose_power_w(region_ids, 0.1)))
            case "immediate":
                return [self.create_instruction(instruction_id, now_ms, region_ids, None, power_w, duration_s)]
            case "passed_start":
                start_at_ms = now_ms - generator.randint(1, 4000)
            case "distant":
                start_at_ms, duration_s = now_ms + generator.randint(1, 6) * 3_600_000, generator.choice((3600, 7200))
                power_w = self.choose_power_w(region_ids, 0.4)
            case "skewed":
                now_ms += generator.choice((-6000, -4950, -1000, 1500))
        return [self.create_instruction(instruction_id, now_ms, region_ids, start_at_ms, power_w, duration_s)]

    def choose_power_w(self, region_ids: list[str], fraction: float) -> int:
        rating_w = sum(item.rating_w for item in self.history.enrolments.values() if item.region_id in region_ids)
        return int(rating_w * fraction) * self.generator.choice((1, 1, -1))

    def create_instruction(
        self,
        instruction_id: str,
        issued_at_ms: int,
        region_ids: list[str],
        start_at_ms: int | None,
        power_w: int | None,
        duration_s: int,
    ) -> Submission:
        """Creates a cease if power_w is None."""
        request: Json = {
            "instruction_id": instruction_id,
            "issued_at": format_time(issued_at_ms),
            "regions": region_ids,
        }
        if start_at_ms is not None:
            request["start_at"] = format_time(start_at_ms)
        if power_w is None:
            request["cease"] = True
            return Submission(self.name, request, issued_at_ms, 0, start_at_ms, ((0, 0), (1000, 0)), True, get_time())
        price, end_ms = self.generator.randint(-5_000_000, 400_000_000), 1000 * duration_s
        request["price_per_mwh"] = f"{Decimal(price).scaleb(-5):f}"
        profile: tuple[tuple[int, int], ...] = ((0, power_w), (end_ms, power_w))
        if power_w and self.generator.random() < 0.2:
            last_w = self.generator.choice((0, power_w, -power_w // 2))
            profile = ((0, 0), (end_ms // 3, power_w), (end_ms // 2, power_w), (end_ms // 2, last_w), (end_ms, last_w))
            request["profile"] = [{"offset_ms": offset, "power_w": power} for offset, power in profile]
        else:
            request |= {"power_w": power_w, "duration_s": duration_s}
            if profile == ((0, 0), (1000, 0)):
                profile += ((1000, 0),)  # The documented encoding that differs from a cease.
        return Submission(self.name, request, issued_at_ms, price, start_at_ms, profile, True, get_time())


class FleetAdministrator:
    """Sends one fleet change at a time, and repeats it until it is answered (docs/fleet.md)."""

    def __init__(self, cluster: Cluster, history: History, seed: int) -> None:
        self.history = history
        self.generator = random.Random(f"{seed}-administrator")
        self.clients = cluster.create_api_clients("administrator")
        self.rows = {name: item for name, item in history.enrolments.items() if not item.is_enrolled_late}
        self.late_rows = [item for item in history.enrolments.values() if item.is_enrolled_late]
        self.excluded_ids: set[str] = set()
        self.is_running = True

    async def change_fleet(self) -> None:
        while self.is_running:
            await asyncio.sleep(self.generator.uniform(0.5, 4))
            command, path, body = self.create_command()
            self.history.admin_commands.append(command)
            if isinstance(body, str):
                command.zone_ids = {name: self.rows[name].zone_id for name in command.battery_ids}
            command.attempts = await repeat_until_answered(self.clients, path, body)
            for client in self.clients:
                command.lookups.append(await client.request_json(f"/v1/batteries/{command.battery_ids[0]}", None, 2))

    def create_command(self) -> tuple[AdminCommand, str, Json | str]:
        generator = self.generator
        weights = {"exclude": 30, "include": 25, "move": 20, "zone": 12, "rate": 15, "retire": 4, "enrol": 8}
        kind = generator.choices(list(weights), list(weights.values()))[0]
        # Batteries of the regions with few instructions are preferred, because no later instruction hides an error.
        is_restricted = generator.random() < 0.7
        candidates = [
            name for name, item in self.rows.items() if not is_restricted or item.region_id.startswith(SLOW_PREFIXES)
        ]
        battery_ids = generator.sample(candidates, min(len(candidates), generator.randint(1, 4)))
        if kind == "enrol" and self.late_rows:
            row = self.late_rows.pop()
            self.rows[row.battery_id] = row
            command = AdminCommand(kind, [row.battery_id], {"region_id": row.region_id})
            return command, "/v1/fleet", format_fleet_file([row])
        if kind == "include" and self.excluded_ids:
            battery_ids, self.excluded_ids = sorted(self.excluded_ids), set()
            return (
                AdminCommand(kind, battery_ids, {"excluded": False}),
                "/v1/fleet/include",
                {"battery_ids": battery_ids},
            )
        if kind == "retire":
            del self.rows[battery_ids[0]]
            self.excluded_ids.discard(battery_ids[0])
            return AdminCommand(kind, battery_ids[:1], {}), "/v1/fleet/retire", {"battery_ids": battery_ids[:1]}
        if kind in ("move", "zone", "rate"):
            for name in battery_ids:
                original = self.history.enrolments[name]
                if kind == "move":
                    region_ids = [
                        original.region_id,
                        generator.choice(CLIENT_REGIONS[generator.choice((BOOKING, CALM))]),
                    ]
                    region_id = generator.choice(region_ids + region_ids[1:])
                    self.rows[name] = replace(self.rows[name], region_id=region_id, zone_id="")
                elif kind == "zone":
                    zone_id = self.rows[name].zone_id and f"{original.region_id}-{generator.randrange(2)}"
                    self.rows[name] = replace(self.rows[name], zone_id=zone_id, household_id=f"tenant-of-{name}")
                else:
                    self.rows[name] = replace(
                        self.rows[name], rating_w=original.rating_w // generator.choice((1, 2, 4))
                    )
            command = AdminCommand(kind, battery_ids, {"max_discharge_w": self.rows[battery_ids[0]].rating_w})
            return command, "/v1/fleet?allow_changes=true", format_fleet_file(self.rows[name] for name in battery_ids)
        command, body = AdminCommand("exclude", battery_ids, {"excluded": True}), {"battery_ids": battery_ids}
        if generator.random() < 0.5:
            command.until = int(get_time()) + generator.randint(5, 25)
            return command, "/v1/fleet/exclude", body | {"until": format_time(1000 * command.until)}
        self.excluded_ids.update(battery_ids)
        return command, "/v1/fleet/exclude", body


async def download_statements(cluster: Cluster, history: History) -> None:
    """Polls both api nodes. Records each listed digest, and downloads each new revision and one known revision."""

    async def poll_node(client: HttpClient) -> None:
        generator = random.Random(client.api_index)
        listed: set[tuple[int, int, str]] = set()
        while True:
            await asyncio.sleep(0.4)
            listing = await client.request_json("/v1/statements", timeout_s=3)
            if listing.status != 200:
                continue
            history.listing_times.append(listing.completed_at)
            current = [(item["period"], item["revision"], item["sha256"]) for item in listing.body["statements"]]
            added = [key for key in current if key not in listed]
            listed.update(added)
            history.downloads += [Download(period, revision, get_time(), digest) for period, revision, digest in added]
            for period, revision, _ in added + generator.sample(sorted(listed), min(1, len(listed))):
                status, content = await client.send_request(f"/v1/statements/{period}/{revision}", timeout_s=3)
                if status in (200, 404):
                    digest = hashlib.sha256(content).hexdigest() if status == 200 else "HTTP 404"
                    history.downloads.append(Download(period, revision, get_time(), digest))

    await asyncio.gather(*(poll_node(client) for client in cluster.create_api_clients("auditor")))


async def follow_events(cluster: Cluster, history: History) -> None:
    after_index = 0
    for client in itertools.cycle(cluster.create_api_clients("viewer")):
        page = await client.request_json(f"/v1/events?after={after_index}&limit=100", timeout_s=2)
        if page.status == 200:
            history.events += page.body["events"]
            after_index = page.body["next_after"]
        elif page.status in (400, 410):
            history.feed_errors.append(page)
        await asyncio.sleep(0.2)


async def read_final_feeds(cluster: Cluster, history: History) -> None:
    for client in cluster.create_api_clients("viewer"):
        events: list[Json] = []
        after_index, deadline = 0, get_time() + RESOLUTION_TIMEOUT_S
        while get_time() < deadline:
            page = await client.request_json(f"/v1/events?after={after_index}&limit=997")
            if page.status != 200:
                await asyncio.sleep(0.5)
            elif page.body["events"]:
                events += page.body["events"]
                after_index = page.body["next_after"]
            else:
                break
        history.final_feeds.append(events)


async def sample_schedules(cluster: Cluster, history: History) -> None:
    async def poll_node(client: HttpClient) -> None:
        for region_id in itertools.cycle(CLIENT_REGIONS[BOOKING] + CLIENT_REGIONS[CALM] + ["north"]):
            sample = await client.request_json(f"/v1/regions/{region_id}/schedule", timeout_s=4)
            if sample.status == 200:
                history.schedule_samples.append(sample)
            await asyncio.sleep(0.2)

    await asyncio.gather(*map(poll_node, cluster.create_api_clients("viewer")))


async def sample_regions(cluster: Cluster, history: History) -> None:
    for client in itertools.cycle(cluster.create_api_clients("viewer")):
        sample = await client.request_json("/v1/regions?duration_s=300", timeout_s=2)
        if sample.status == 200:
            history.region_samples.append(sample)
        await asyncio.sleep(1)


async def publish_ruleset(cluster: Cluster, history: History, ruleset: Json, period: int) -> None:
    """Repeats the request until it is answered. Retries name the same period, so they are idempotent."""
    deadline = get_time() + RESOLUTION_TIMEOUT_S
    for client in itertools.cycle(cluster.create_api_clients("administrator")):
        attempt = await client.request_json(f"/v1/rulesets?effective_period={period}", ruleset)
        history.ruleset_attempts.append((period, attempt))
        if attempt.status == 200:
            history.rulesets.append((period, ruleset))
        if 200 <= attempt.status < 500:
            return
        if get_time() > deadline:
            history.liveness_failures.append(f"ruleset for period={period} has no answer: {attempt}")
            return
        await asyncio.sleep(0.5)


async def change_ruleset(cluster: Cluster, history: History, delay_s: float) -> None:
    """Publishes other parameters for the current algorithm after delay_s, from the period after the next."""
    await asyncio.sleep(delay_s)
    is_gb_balancing = history.rulesets[-1][1]["algorithm"] == GB_BALANCING
    grace_s = len(history.rulesets) + 1
    ruleset = create_gb_ruleset(grace_s, 21_000_000) if is_gb_balancing else create_ruleset(10, grace_s, 90_000_000, 50)
    await publish_ruleset(cluster, history, ruleset, int(get_time()) // PERIOD_S + 2)


def format_half_hour(unix_s: int) -> str:
    """Returns the CSV fields settlementDate and settlementPeriod of the London half hour that contains unix_s."""
    day_start = datetime.fromtimestamp(unix_s, ZoneInfo("Europe/London")).replace(hour=0, minute=0, second=0)
    return f"{day_start:%Y-%m-%d},{int(unix_s - day_start.timestamp()) // 1800 + 1}"


async def import_market_input(client: HttpClient, history: History, name: str, generator: random.Random) -> Attempt:
    now = int(get_time())
    region_ids = sorted({item.region_id for item in history.enrolments.values()})
    if name == "bid-offer-prices":
        rows = ["nationalGridBmUnit,settlementDate,settlementPeriod,pairId,levelFrom,levelTo,bid,offer"]
        for region_id, offset_s in itertools.product(region_ids, (0, 1800)):
            pair_ids = [*range(-generator.randint(1, 3), 0), *range(1, generator.randint(2, 4))]
            bids = sorted(generator.randint(-300, 3000) for _ in pair_ids)
            for pair_id, bid in zip(pair_ids, bids):
                level_mw = generator.randint(1, 20) / 1000 * (1 if pair_id > 0 else -1)
                fields = (region_id, format_half_hour(now + offset_s), pair_id, level_mw, level_mw, bid, bid + 200)
                rows.append(",".join(map(str, fields)))
    elif name == "baselines":
        rows = ["nationalGridBmUnit,timeFrom,levelFrom,timeTo,levelTo"]
        for region_id in generator.sample(region_ids, 5):
            start_s = now + generator.randint(20, 100)
            times = [format_time(1000 * second)[:-5] + "Z" for second in (start_s, start_s + generator.randint(5, 70))]
            rows.append(",".join([region_id] + [f"{time},{generator.randint(-40, 40) / 1000}" for time in times]))
    else:
        rows = [
            "settlementDate,settlementPeriod,systemSellPrice",
            f"{format_half_hour(now)},{generator.randint(-90, 2500)}",
        ]
    content = "\n".join(rows) + "\n"
    attempt = await client.request_json(f"/v1/market/{name}", content)
    history.market_imports.append((name, content, attempt))
    return attempt


async def start_gb_balancing(cluster: Cluster, history: History) -> None:
    client = cluster.create_api_clients("administrator")[0]
    await import_market_input(client, history, "bid-offer-prices", random.Random(0))
    await publish_ruleset(cluster, history, create_gb_ruleset(30, 9_550_000), int(get_time() + 3) // PERIOD_S + 1)


async def import_first_baselines(cluster: Cluster, history: History, seed: int) -> None:
    """Runs before the first instruction, because instructions soon fix the baselines of every region."""
    client, generator = cluster.create_api_clients("administrator")[0], random.Random(f"{seed}-baselines")
    for _ in range(3):
        await import_market_input(client, history, "baselines", generator)


async def import_market_inputs(cluster: Cluster, history: History, seed: int, end_time: float) -> None:
    generator, clients = random.Random(f"{seed}-market"), cluster.create_api_clients("administrator")
    while get_time() + 10 < end_time:
        await asyncio.sleep(generator.uniform(2, 10))
        is_gb_balancing = history.rulesets[-1][1]["algorithm"] == GB_BALANCING
        weights = (4, 8, 1) if is_gb_balancing else (0, 1, 0)
        name = generator.choices(("bid-offer-prices", "baselines", "system-prices"), weights)[0]
        await import_market_input(generator.choice(clients), history, name, generator)
