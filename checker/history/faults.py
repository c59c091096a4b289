"""Seeded faults within docs/fault-model.md: at most one replica of a journal loses state at a time."""

import asyncio
import itertools
import os
import random
import shutil
import signal
from collections.abc import Awaitable, Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from .api_clients import BookingOperator, GridOperator
from .cluster import ALL_NODES, API_NODES, GATEWAY_NODES, JOURNAL_NODES, REPLICA_NODES, SETTLER_NODES, Cluster
from .journal import read_replica_hashes
from .records import CLOSE_GRACE_S, PERIOD_S, DiskSample, Fault, History, QuorumLoss, VoterChange, get_time
from .resizing import run_until_success

READY_TIMEOUT_S = 150
RANDOM_OVERLAP_S = 25
QUIET_S = 25
STARVATION_S = 15
SIGNAL_DELAY_S = 0.05  # The time allowed for a signal to stop every thread of a process.

DISPATCH_NODES = JOURNAL_NODES[0]
METERING_NODES = JOURNAL_NODES[1] + JOURNAL_NODES[2]
Links = set[tuple[str, str]]  # (sender, receiver)


def create_cut(first_nodes: list[str], second_nodes: list[str], is_one_way: bool = False) -> Links:
    links = {(first, second) for first, second in itertools.product(first_nodes, second_nodes) if first != second}
    return links if is_one_way else links | {(second, first) for first, second in links}


def create_isolation(nodes: list[str]) -> Links:
    return create_cut(nodes, [node for node in ALL_NODES if node not in nodes])


class FaultInjector:
    def __init__(self, cluster: Cluster, history: History, operators: list[GridOperator], seed: int) -> None:
        self.cluster = cluster
        self.history = history
        self.operators = operators
        self.generator = random.Random(f"{seed}-faults")
        self.actions: list[tuple[float, str]] = []
        self.scenarios: dict[str, Callable[[], Awaitable[object]]] = {
            "no_fault": partial(asyncio.sleep, QUIET_S),
            "dispatch_leader_pause": partial(self.pause_leader, 0, 2),
            "dispatch_leader_kill": partial(self.restart_leader, 0, "intact"),
            "dispatch_leader_empty_disk": partial(self.restart_leader, 0, "empty"),
            "dispatch_leader_old_disk": partial(self.restart_leader, 0, "old"),
            "dispatch_leader_corrupt_disk": partial(self.restart_leader, 0, "corrupt"),
            "dispatch_majority_pause": partial(self.pause_majority, 0, 4),
            "dispatch_majority_long_pause": partial(self.pause_majority, 0, 35),
            "dispatch_restart_in_bare_majority": partial(self.restart_in_bare_majority, 0),
            "metering_restart_in_bare_majority": partial(self.restart_in_bare_majority, 1),
            "all_gateways_pause": partial(self.pause_nodes, GATEWAY_NODES, 8),
            "all_gateways_kill": partial(self.restart_nodes, GATEWAY_NODES),
            "dispatch_repeated_pauses": self.pause_leaders_repeatedly,
            "dispatch_two_leaders_kill": self.kill_two_leaders,
            "dispatch_stale_majority": partial(self.create_stale_majority, 0),
            "metering_leader_pause": lambda: self.pause_leader(self.choose_metering_journal(), 3),
            "metering_leader_kill": lambda: self.restart_leader(self.choose_metering_journal(), "intact"),
            "metering_disk_loss": lambda: asyncio.gather(
                self.restart_leader(1, "empty"), self.restart_leader(2, "old")
            ),
            "metering_stale_majority": lambda: self.create_stale_majority(self.choose_metering_journal()),
            "metering_majority_pause_at_seal": lambda: self.pause_majority(self.choose_metering_journal(), 8),
            "gateway_kill": lambda: self.restart_nodes([self.generator.choice(GATEWAY_NODES)]),
            "gateway_short_pause": lambda: self.pause_nodes([self.generator.choice(GATEWAY_NODES)], 2),
            "gateway_long_pause": lambda: self.pause_nodes([self.generator.choice(GATEWAY_NODES)], 9),
            "gateway_starved": lambda: self.starve_nodes([self.generator.choice(GATEWAY_NODES)]),
            "all_gateways_starved": partial(self.starve_nodes, GATEWAY_NODES),
            "operator_flood": next(item for item in operators if isinstance(item, BookingOperator)).send_flood,
            "api_kill": partial(self.restart_nodes, API_NODES[:1]),
            "api_pause": partial(self.pause_nodes, API_NODES[:1], 3),
            "settler_disk_loss": lambda: self.restart_nodes([self.generator.choice(SETTLER_NODES)], self.choose_loss()),
            "two_settlers_kill_at_seal": lambda: self.restart_nodes(self.generator.sample(SETTLER_NODES, 2)),
            "all_kill": partial(self.restart_cluster, "intact"),
            "all_kill_empty_disks": partial(self.restart_cluster, "empty"),
            "all_kill_old_disks_at_seal": partial(self.restart_cluster, "old"),
            "all_pause_at_seal": partial(self.pause_nodes, ALL_NODES, 7),
            "kill_during_recovery": lambda: asyncio.gather(*map(self.interrupt_recovery, range(len(JOURNAL_NODES)))),
            "save_old_disks": self.save_disks,
            "overlap": self.overlap_faults,
            "overlap_at_seal": self.overlap_faults,
            "random_overlap": self.overlap_random_faults,
            "leaders_terminate": self.terminate_leaders,
            "gateway_terminate": lambda: self.terminate_nodes([self.generator.choice(GATEWAY_NODES)]),
            "api_terminate": lambda: self.terminate_nodes([self.generator.choice(API_NODES)]),
            "dispatch_voters_change_with_majority_pause": partial(self.change_voters, 0, 2),
            "metering_voters_change": lambda: self.change_voters(self.choose_metering_journal(), 1),
            "follower_lags_behind_snapshot": self.lag_followers,
        }
        if cluster.has_partitions:
            self.scenarios |= {
                "dispatch_leader_cut": partial(self.cut_leader, 0, ALL_NODES),
                "dispatch_leader_cut_from_replicas": partial(self.cut_leader, 0, DISPATCH_NODES),
                "dispatch_leader_cut_from_api": partial(self.cut_leader, 0, API_NODES),
                "dispatch_leader_cut_from_gateway": partial(self.cut_leader, 0, GATEWAY_NODES[:1]),
                "dispatch_leader_cut_from_metering_at_seal": partial(self.cut_leader, 0, METERING_NODES),
                "metering_leader_cut_at_seal": lambda: self.cut_leader(self.choose_metering_journal(), ALL_NODES),
                "minority_site_cut": self.cut_minority_site,
                "dispatch_replicas_all_cut": self.cut_all_dispatch_replicas,
                "gateway_cut_from_dispatch": lambda: self.cut_gateway(DISPATCH_NODES),
                "gateway_cut_from_metering": lambda: self.cut_gateway(METERING_NODES),
                "gateway_cut": lambda: self.cut_gateway(ALL_NODES),
                "shard_cut_past_seal_timeout_at_seal": lambda: self.block_links(create_isolation(JOURNAL_NODES[1]), 22),
                "settler_cut_at_seal": lambda: self.block_links(create_isolation(SETTLER_NODES[:1]), 12),
                "dispatch_leader_packet_loss": self.drop_leader_packets,
            }
        self.blocked_links: list[Links] = []

    async def inject_faults(self, names: list[str], end_time: float) -> None:
        """Runs the named scenarios, or all of them, in shuffled rounds until end_time or a failed recovery."""
        await self.save_disks()
        queue: list[str] = []
        while get_time() < end_time:
            if not queue:
                queue = list(names or [*self.scenarios, *["no_fault", "random_overlap"] * 3])
                self.generator.shuffle(queue)
            name = queue.pop()
            if name.endswith("_at_seal"):
                await asyncio.sleep((CLOSE_GRACE_S - 1.5 - get_time()) % PERIOD_S + self.generator.uniform(-0.1, 0.3))
            self.set_bursting(True)
            await asyncio.sleep(1.5)
            fault = Fault(name, get_time())
            self.actions = fault.actions
            self.history.faults.append(fault)
            print(f"{fault.started_at - self.history.started_at:6.1f} s: {name}", flush=True)
            try:
                await self.scenarios[name]()
                fault.ended_at = get_time()
                await self.wait_until_ready()
            except TimeoutError as error:
                self.history.liveness_failures.append(f"{name}: {error}")
                return
            if missing_nodes := [
                node for node in REPLICA_NODES + SETTLER_NODES if not self.get_old_disk(node).exists()
            ]:
                await self.save_disks(missing_nodes)
            fault.ready_at = get_time()
            self.history.load_averages.append(os.getloadavg()[0])
            await asyncio.sleep(1.5)
            self.set_bursting(False)
            await asyncio.sleep(self.generator.uniform(0.5, 3))

    def set_bursting(self, is_bursting: bool) -> None:
        for grid_operator in self.operators:
            grid_operator.is_bursting = is_bursting

    def choose_metering_journal(self) -> int:
        return self.generator.choice((1, 2))

    def choose_loss(self) -> str:
        return self.generator.choice(("empty", "old"))

    async def wait_until_ready(self) -> None:
        """Waits until every node has been ready. On a busy machine, they need not be ready at the same moment."""
        deadline, unready = get_time() + READY_TIMEOUT_S, dict.fromkeys(ALL_NODES)
        while True:
            statuses = await self.cluster.get_statuses(list(unready))
            unready = {node: status for node, status in statuses.items() if not status.get("ready")}
            if not unready:
                return
            if get_time() > deadline:
                raise TimeoutError(f"nodes are not ready after {READY_TIMEOUT_S} s: {unready}")
            if exited_nodes := [node for node in unready if self.cluster.get_pid(node) is None]:
                self.history.liveness_failures.append(f"{self.history.faults[-1].name}: {exited_nodes} exited")
                await self.start_nodes(exited_nodes)
            await asyncio.sleep(0.3)

    async def find_leader(self, journal_id: int) -> str:
        deadline = get_time() + READY_TIMEOUT_S
        while get_time() < deadline:
            statuses = await self.cluster.get_statuses(JOURNAL_NODES[journal_id])
            if leaders := [(item["term"], node) for node, item in statuses.items() if item.get("role") == "leader"]:
                return max(leaders)[1]
            await asyncio.sleep(0.05)
        raise TimeoutError(f"journal_id={journal_id} has no leader after {READY_TIMEOUT_S} s")

    def send_signal(self, nodes: list[str], signal_number: signal.Signals) -> None:
        self.cluster.send_signal(nodes, signal_number)
        self.actions.append((get_time(), f"{signal_number.name} {' '.join(nodes)}"))

    async def kill_nodes(self, nodes: list[str]) -> None:
        self.send_signal(nodes, signal.SIGKILL)
        while any(self.cluster.get_pid(node) for node in nodes):
            await asyncio.sleep(0.05)
        await asyncio.sleep(0.3)

    async def start_nodes(self, nodes: list[str]) -> None:
        self.actions.append((get_time(), f"start {' '.join(nodes)}"))
        await asyncio.to_thread(self.cluster.start_nodes, nodes)

    def get_old_disk(self, node: str) -> Path:
        return self.cluster.directory / "old-disks" / node

    async def save_disks(self, nodes: list[str] = REPLICA_NODES + SETTLER_NODES) -> None:
        """Pauses each node in turn and copies its data directory, for later use as its old disk."""
        for node in nodes:
            copy_directory = self.get_old_disk(node)
            await asyncio.to_thread(shutil.rmtree, copy_directory, ignore_errors=True)
            self.send_signal([node], signal.SIGSTOP)
            await asyncio.sleep(SIGNAL_DELAY_S)
            await asyncio.to_thread(shutil.copytree, self.cluster.get_node_directory(node) / "data", copy_directory)
            self.send_signal([node], signal.SIGCONT)

    async def replace_disk(self, node: str, disk_state: str) -> None:
        """disk_state is intact, empty, old or corrupt.

        An empty disk begins a new installation, after which peers refuse the old disk (docs/operations.md).
        """
        if disk_state == "old" and not self.get_old_disk(node).exists():
            disk_state = "empty"
        if disk_state == "empty":
            await asyncio.to_thread(shutil.rmtree, self.get_old_disk(node), ignore_errors=True)
        data_directory = self.cluster.get_node_directory(node) / "data"
        self.actions.append((get_time(), f"{disk_state} disk {node}"))
        if disk_state in ("empty", "old"):
            await asyncio.to_thread(shutil.rmtree, data_directory, ignore_errors=True)
        if disk_state == "old":
            await asyncio.to_thread(shutil.copytree, self.get_old_disk(node), data_directory)
        if disk_state == "corrupt" and (path := max(data_directory.glob("journal/segment-*"), default=None)):
            used_length = len(path.read_bytes().rstrip(b"\0"))
            with path.open("r+b") as file:
                file.seek(int(self.generator.random() * used_length))
                file.write(self.generator.randbytes(16))

    async def pause_nodes(self, nodes: list[str], duration_s: float) -> None:
        self.send_signal(nodes, signal.SIGSTOP)
        await asyncio.sleep(duration_s)
        self.send_signal(nodes, signal.SIGCONT)

    async def starve_nodes(self, nodes: list[str]) -> None:
        """Lets nodes run for under 1% of the time, in slices that are too frequent to count as one pause."""
        end_time, pause_s = get_time() + STARVATION_S, self.generator.choice((0.2, 0.6))
        while get_time() < end_time:
            await self.pause_nodes(nodes, pause_s)
            await asyncio.sleep(0.001)

    async def restart_nodes(self, nodes: list[str], disk_state: str = "intact") -> None:
        """Kills and restarts nodes. disk_state applies to nodes[0] only."""
        await self.kill_nodes(nodes)
        await self.replace_disk(nodes[0], disk_state)
        await asyncio.sleep(1)
        await self.start_nodes(nodes)

    async def pause_leader(self, journal_id: int, duration_s: float) -> None:
        await self.pause_nodes([await self.find_leader(journal_id)], duration_s)

    async def restart_leader(self, journal_id: int, disk_state: str) -> None:
        await self.restart_nodes([await self.find_leader(journal_id)], disk_state)

    async def interrupt_recovery(self, journal_id: int) -> None:
        """Restarts the leader without its state, and kills it again as soon as its admin port answers."""
        node = await self.find_leader(journal_id)
        await self.restart_nodes([node], self.choose_loss())
        deadline = get_time() + READY_TIMEOUT_S
        while get_time() < deadline and not (await self.cluster.get_statuses([node]))[node]:
            await asyncio.sleep(0.01)
        await self.restart_nodes(self.generator.choice(([node], JOURNAL_NODES[journal_id])))

    async def pause_leaders_repeatedly(self) -> None:
        for _ in range(8):
            await self.pause_leader(0, self.generator.uniform(0.1, 0.6))
            await asyncio.sleep(self.generator.uniform(0, 0.3))

    async def kill_two_leaders(self) -> None:
        leaders = []
        for _ in range(2):
            leaders.append(await self.find_leader(0))
            await self.kill_nodes(leaders[-1:])
        await self.replace_disk(leaders[-1], self.choose_loss())
        await self.start_nodes(leaders)
        await self.pause_leader(0, 2)

    async def shuffle_replicas(self, journal_id: int) -> list[str]:
        """Returns the followers in random order, then the leader."""
        leader = await self.find_leader(journal_id)
        followers = [node for node in JOURNAL_NODES[journal_id] if node != leader]
        return self.generator.sample(followers, len(followers)) + [leader]

    async def pause_majority(self, journal_id: int, duration_s: float) -> None:
        """Leaves the leader running in the minority."""
        replicas = await self.shuffle_replicas(journal_id)
        await self.pause_quorum(journal_id, replicas[: len(replicas) // 2 + 1], duration_s)

    async def pause_quorum(self, journal_id: int, nodes: list[str], duration_s: float) -> None:
        """Pauses nodes, without which journal_id has no majority of its voters."""
        self.send_signal(nodes, signal.SIGSTOP)
        started_at = get_time() + SIGNAL_DELAY_S
        await asyncio.sleep(duration_s)
        self.history.quorum_losses.append(QuorumLoss(journal_id, started_at, get_time()))
        self.send_signal(nodes, signal.SIGCONT)

    async def restart_in_bare_majority(self, journal_id: int) -> None:
        """Keeps a minority down for 15 s after another replica restarts with an intact disk."""
        replicas = await self.shuffle_replicas(journal_id)
        minority = replicas[: len(replicas) // 2]
        await self.kill_nodes(minority)
        await self.restart_nodes([replicas[len(minority)]])
        await asyncio.sleep(15)
        await self.start_nodes(minority)

    async def create_stale_majority(self, journal_id: int) -> None:
        """Commits on a bare majority, then runs only the other replicas and one member that lost its disk."""
        replicas = await self.shuffle_replicas(journal_id)
        minority, majority = replicas[: len(replicas) // 2], replicas[len(replicas) // 2 :]
        self.send_signal(minority, self.generator.choice((signal.SIGSTOP, signal.SIGKILL)))
        await asyncio.sleep(3)
        await self.kill_nodes(majority)
        await self.replace_disk(majority[0], self.choose_loss())
        self.send_signal(minority, signal.SIGCONT)
        await self.start_nodes([node for node in minority + majority[:1] if self.cluster.get_pid(node) is None])
        await asyncio.sleep(5)
        await self.start_nodes(majority[1:])

    async def restart_cluster(self, disk_state: str) -> None:
        """Kills every node. disk_state applies to each journal's leader and to one settler."""
        leaders = [await self.find_leader(journal_id) for journal_id in range(len(JOURNAL_NODES))]
        await self.kill_nodes(ALL_NODES)
        directories = [self.cluster.get_node_directory(node) for node in JOURNAL_NODES[0]]
        replicas = [await asyncio.to_thread(read_replica_hashes, directory) for directory in directories]
        self.history.disk_samples.append(DiskSample(get_time(), replicas))
        for node in leaders + [self.generator.choice(SETTLER_NODES)]:
            await self.replace_disk(node, disk_state)
        await self.start_nodes(ALL_NODES)

    async def overlap_faults(self) -> None:
        """Pauses or restarts each journal's leader and one node of each other role, all within 1 s."""

        async def disturb_node(node: str, delay_s: float, action: str) -> None:
            await asyncio.sleep(delay_s)
            await (self.pause_nodes([node], 2) if action == "pause" else self.restart_nodes([node], action))

        generator = self.generator
        stateful_nodes = [await self.find_leader(journal_id) for journal_id in range(len(JOURNAL_NODES))]
        stateful_nodes.append(generator.choice(SETTLER_NODES))
        actions = {node: generator.choice(("pause", "intact", "empty", "old")) for node in stateful_nodes}
        for nodes in (API_NODES, GATEWAY_NODES):
            actions[generator.choice(nodes)] = generator.choice(("pause", "intact"))
        await asyncio.gather(*(disturb_node(node, generator.random(), action) for node, action in actions.items()))

    async def terminate_nodes(self, nodes: list[str]) -> None:
        self.send_signal(nodes, signal.SIGTERM)
        deadline = get_time() + READY_TIMEOUT_S
        while any(self.cluster.get_pid(node) for node in nodes):
            if get_time() > deadline:
                raise TimeoutError(f"{nodes} still run {READY_TIMEOUT_S} s after SIGTERM")
            await asyncio.sleep(0.05)
        await self.start_nodes(nodes)

    async def terminate_leaders(self) -> None:
        await self.terminate_nodes([await self.find_leader(journal_id) for journal_id in range(len(JOURNAL_NODES))])

    async def lag_followers(self) -> None:
        """Stops one follower of each journal for over a period, then makes the leaders hand over."""
        followers = [(await self.shuffle_replicas(journal_id))[0] for journal_id in range(len(JOURNAL_NODES))]
        await self.pause_nodes(followers, PERIOD_S + CLOSE_GRACE_S + 5)
        await self.wait_until_ready()
        await self.terminate_leaders()

    async def run_voter_command(self, nodes: list[str], is_voter: bool) -> None:
        verb = "add-voter" if is_voter else "remove-voter"
        self.actions.append((get_time(), f"{verb} {' '.join(nodes)}"))
        if not await run_until_success(self.cluster, self.history, "cluster", verb, *nodes, "--reason", "check"):
            raise TimeoutError(f"{verb} failed for {nodes}")

    async def record_voter_change(self, journal_id: int, nodes: list[str], is_voter: bool) -> None:
        """Records what the voters report after a change of nodes, whose journal has no other non-voter."""
        await self.wait_until_ready()
        await asyncio.sleep(1)
        voters = [node for node in JOURNAL_NODES[journal_id] if is_voter or node not in nodes]
        reported = {node: item["voters"] for node, item in (await self.cluster.get_statuses(voters)).items() if item}
        self.history.voter_changes.append(VoterChange(nodes, is_voter, voters, reported))

    async def change_voters(self, journal_id: int, count: int) -> None:
        """Removes count voters and adds them again, while the leader is disturbed.

        After each step, a pause leaves as many former voters as it can without a majority of the present ones.
        """

        async def disturb_leader(delay_s: float, disk_state: str) -> None:
            await asyncio.sleep(delay_s)
            await (self.restart_leader(journal_id, disk_state) if disk_state else self.pause_leader(journal_id, 1))

        replicas = self.generator.sample(JOURNAL_NODES[journal_id], len(JOURNAL_NODES[journal_id]))
        changed, kept = replicas[:count], replicas[count:]
        for is_voter, paused in ((False, kept[: (len(kept) + 1) // 2]), (True, changed + kept[:1])):
            await asyncio.gather(
                self.run_voter_command(changed, is_voter),
                disturb_leader(self.generator.uniform(0.5, 3), self.generator.choice(("", "intact", "empty", "old"))),
            )
            await self.record_voter_change(journal_id, changed, is_voter)
            await self.pause_quorum(journal_id, paused, 2)

    async def block_links(self, links: Links, duration_s: float, loss: QuorumLoss | None = None) -> None:
        """Blocks links in addition to those of overlapping calls, and records loss for that interval."""
        self.blocked_links.append(links)
        self.cluster.set_blocked_links(set().union(*self.blocked_links))
        started_at = get_time()
        self.actions.append((started_at, f"block {len(links)} links for {duration_s:.1f} s: {describe_links(links)}"))
        await asyncio.sleep(duration_s)
        if loss:
            self.history.quorum_losses.append(
                replace(loss, started_at=started_at + SIGNAL_DELAY_S, ended_at=get_time())
            )
        self.blocked_links.remove(links)
        self.cluster.set_blocked_links(set().union(*self.blocked_links))

    async def cut_leader(self, journal_id: int, peers: list[str]) -> None:
        ends = self.generator.sample([[await self.find_leader(journal_id)], peers], 2)
        await self.block_links(
            create_cut(ends[0], ends[1], self.generator.random() < 0.3), self.generator.choice((1, 4, 8))
        )

    async def cut_gateway(self, peers: list[str]) -> None:
        ends = self.generator.sample([[self.generator.choice(GATEWAY_NODES)], peers], 2)
        await self.block_links(
            create_cut(ends[0], ends[1], self.generator.random() < 0.3), self.generator.choice((1.5, 5, 12))
        )

    async def cut_minority_site(self) -> None:
        """Isolates every leader with a dispatch follower, an api node, a gateway and a settler."""
        index = self.generator.randrange(2)
        nodes = (await self.shuffle_replicas(0))[-2:] + [await self.find_leader(1), await self.find_leader(2)]
        nodes += [API_NODES[index], GATEWAY_NODES[index], SETTLER_NODES[index]]
        loss = QuorumLoss(0, 0, 0, (index,), (index,))
        await self.block_links(create_isolation(nodes), self.generator.choice((3, 9, 18)), loss)

    async def cut_all_dispatch_replicas(self) -> None:
        links = create_cut(DISPATCH_NODES, DISPATCH_NODES)
        await self.block_links(links, self.generator.choice((2, 7, 18)), QuorumLoss(0, 0, 0))

    async def drop_leader_packets(self) -> None:
        leader = await self.find_leader(0)
        self.actions.append((get_time(), f"packet loss {leader}"))
        self.cluster.set_blocked_links(create_isolation([leader]), loss_percent=20)
        await asyncio.sleep(10)
        self.cluster.set_blocked_links([])

    async def overlap_random_faults(self) -> None:
        """Runs independent fault sequences for each role and the network. One node of each journal may lose state."""
        generator, end_time = self.generator, get_time() + RANDOM_OVERLAP_S
        busy_nodes: set[str] = set()

        async def disturb_nodes(nodes: list[str], kill_probability: float, may_lose_state: bool) -> None:
            while (delay_s := generator.expovariate(1 / 3)) < end_time - get_time():
                await asyncio.sleep(delay_s)
                statuses = await self.cluster.get_statuses(nodes)
                leaders = [node for node, status in statuses.items() if status.get("role") == "leader"]
                node = generator.choice(nodes + leaders * 5)
                if node in busy_nodes:
                    continue
                busy_nodes.add(node)
                if generator.random() > kill_probability:
                    await self.pause_nodes([node], generator.choice((0.15, 0.4, 1.2, 2.5, 7)))
                elif may_lose_state and generator.random() < 0.6:
                    may_lose_state = False
                    await self.restart_nodes([node], self.choose_loss())
                else:
                    await self.restart_nodes([node])
                busy_nodes.remove(node)

        async def disturb_network() -> None:
            while self.cluster.has_partitions and (delay_s := generator.expovariate(1 / 3)) < end_time - get_time():
                await asyncio.sleep(delay_s)
                nodes = generator.sample(ALL_NODES + DISPATCH_NODES + GATEWAY_NODES, generator.choice((1, 2, 5)))
                peers = generator.choice((ALL_NODES, DISPATCH_NODES, API_NODES + GATEWAY_NODES))
                ends = generator.sample([nodes, [node for node in peers if node not in nodes]], 2)
                await self.block_links(
                    create_cut(ends[0], ends[1], generator.random() < 0.3), generator.choice((0.3, 1.2, 3, 6))
                )

        await asyncio.gather(
            *(disturb_nodes(nodes, 0.2, True) for nodes in [*JOURNAL_NODES, SETTLER_NODES]),
            disturb_nodes(DISPATCH_NODES, 0, False),
            disturb_nodes(GATEWAY_NODES, 0.1, False),
            disturb_nodes(API_NODES, 0.1, False),
            disturb_network(),
        )


def describe_links(links: Links) -> str:
    receivers: dict[str, list[str]] = {}
    for sender, receiver in sorted(links):
        receivers.setdefault(sender, []).append(receiver)
    senders: dict[str, list[str]] = {}
    for sender, nodes in receivers.items():
        senders.setdefault(",".join(nodes), []).append(sender)
    return "; ".join(f"{','.join(nodes)} -> {receiver_names}" for receiver_names, nodes in senders.items())
