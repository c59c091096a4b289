"""The checks of signatures, of the auditor's own evidence, and across the bundles of one run."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from itertools import groupby, pairwise

from baseline_audit import BaselineAudit
from bundle import Bundle
from closing_range import JournaledDigest
from encoding import JsonObject, check_range, encode_json, format_decimals, get_member, parse_json_object
from entries import DISPATCH_JOURNAL, Seal, check_chain_rules, get_cut
from errors import prefix_errors, require, require_equal
from invoice import compute_invoice
from merkle import Checkpoint, Frontier, check_consistency_proof, read_signed_checkpoint
from receipt_audit import ReceiptAudit
from replay import Replay, RevisionSummary, replay_bundle
from ruleset_change import RulesetChange
from statement import Revision
from trust import MAX_SIGNATURE_COUNT, MAX_TRUST_FILE_BYTES, TrustFile, decode_base64

PAYLOAD_TYPE = "application/vnd.in-toto+json"
PROOF_FILE = "consistency-proof.txt"


def _encode_attestation_payload(revision: Revision) -> bytes:
    document = revision.document
    return encode_json(
        {
            "_type": "https://in-toto.io/Statement/v1",
            "predicateType": "https://rubicell.example/settlement/v1",
            "subject": [{"name": "statement.json", "digest": {"sha256": revision.digest.hex()}}],
            "predicate": {
                "cluster_id": document["cluster_id"],
                "period": document["period"],
                "revision": str(document["revision"]),
                "seal_number": document["seal"]["number"],
                "seal_hash": document["seal"]["hash"],
                "ruleset_digest": document["ruleset"]["digest"],
                "range_hash": document["range_hash"],
            },
        }
    )


def _list_gaps(numbers: Iterable[int]) -> list[JsonObject]:
    return [format_decimals(first=low + 1, last=high - 1) for low, high in pairwise(sorted(numbers)) if high > low + 1]


def format_ranges(ranges: list[JsonObject]) -> str:
    return ", ".join(item["first"] + ("" if item["last"] == item["first"] else f" to {item['last']}") for item in ranges)


def _describe_withheld_revision(seal_number: int, period: int) -> str:
    return f"withheld revision: by seal {seal_number}, period {period} has a later revision than those given"


@dataclass(frozen=True)
class _VerifiedPeriod:
    period_seconds: int
    settlement_date: str
    revisions: list[RevisionSummary]
    latest_totals: JsonObject


class Audit:
    """One run: call verify_bundle for each bundle, fastest by ascending period and revision, then create_report."""

    def __init__(
        self, trust: TrustFile, pinned_rulesets: list[str], checkpoint: Checkpoint | None, receipts: ReceiptAudit | None
    ) -> None:
        self._periods: dict[int, _VerifiedPeriod] = {}
        self._periods_with_revision_zero: set[int] = set()
        self._last_replay: Replay | None = None
        self._trust = trust
        self._pinned_rulesets = pinned_rulesets
        self._stored_checkpoint = checkpoint
        self._tree_sizes_by_seal: dict[int, tuple[int, int]] = {}
        self._connected_seals: set[int] = set()
        self._receipts = receipts
        self._baselines = BaselineAudit()
        self._roots: dict[int, bytes] = {}
        self._ruleset_changes: dict[int, RulesetChange] = {}
        self._seals: dict[int, Seal] = {}
        self._journaled_digests: set[JournaledDigest] = set()

    def verify_bundle(self, bundle: Bundle) -> Replay:
        # Read before the replay, so that a missing file is reported at once.
        envelope, frontier, checkpoint = (
            bundle.read_file(name, MAX_TRUST_FILE_BYTES)
            for name in ("attestation.json", "merkle-frontier.txt", "checkpoint.txt")
        )
        replay = self._last_replay = replay_bundle(bundle, self._take_last_replay())
        document = replay.revision.document
        require_equal("statement.json: cluster_id", document["cluster_id"], self._trust.cluster_id)
        require(
            not self._pinned_rulesets or document["ruleset"]["digest"] in self._pinned_rulesets,
            f"statement.json: the ruleset {document['ruleset']['digest']} is not among the pinned ones",
        )
        with prefix_errors("attestation.json"):
            self._check_envelope(envelope, replay)
        self._check_tree(bundle, replay, frontier, checkpoint)
        if self._receipts:
            self._receipts.examine_replay(replay)
        self._record_replay(bundle, replay)
        self._baselines.add_replay(bundle, replay)
        return replay

    def list_digests(self, period: int) -> list[bytes]:
        """Return the statement digests of `period` by revision, up to the latest that was verified."""
        return [summary.digest for summary in self._periods[period].revisions] if period in self._periods else []

    def _take_last_replay(self) -> Replay | None:
        replay, self._last_replay = self._last_replay, None
        return replay

    def _check_envelope(self, content: bytes, replay: Replay) -> None:
        envelope = parse_json_object(content)
        require_equal("payloadType", envelope.get("payloadType"), PAYLOAD_TYPE)
        payload = decode_base64("payload", get_member(envelope, "payload", str))
        require(payload == _encode_attestation_payload(replay.revision), "the payload is not that of this statement")
        members = get_member(envelope, "signatures", list)
        check_range("signature count", len(members), 0, MAX_SIGNATURE_COUNT)
        signatures = {decode_base64("sig", get_member(member, "sig", str)) for member in members}
        message = f"DSSEv1 {len(PAYLOAD_TYPE)} {PAYLOAD_TYPE} {len(payload)} ".encode() + payload
        self._trust.require_quorum(message, replay.seal.number, lambda _: signatures)

    def _check_tree(self, bundle: Bundle, replay: Replay, frontier_content: bytes, checkpoint_content: bytes) -> None:
        stored = self._stored_checkpoint
        with prefix_errors("merkle-frontier.txt"):
            frontier = Frontier(frontier_content)
            previous_cut = get_cut(bundle.read_predecessor(replay.seal), DISPATCH_JOURNAL)
            require_equal("size", frontier.size, previous_cut.entry_index)
        roots = {frontier.size: frontier.compute_root()}
        for header in replay.dispatch_headers:
            frontier.append_leaf(header.entry_hash)
            if stored and frontier.size == stored.size:
                roots[frontier.size] = frontier.compute_root()
        with prefix_errors("checkpoint.txt"):
            checkpoint = read_signed_checkpoint(checkpoint_content, self._trust)
            require_equal("seal", checkpoint.seal_number, replay.seal.number)
            require_equal("size", checkpoint.size, frontier.size)
        require_equal("checkpoint.txt and merkle-frontier.txt disagree: root", checkpoint.root, frontier.compute_root())
        roots[checkpoint.size] = checkpoint.root
        self._tree_sizes_by_seal[replay.seal.number] = previous_cut.entry_index, checkpoint.size

        for size, root in roots.items():
            require(self._roots.setdefault(size, root) == root, f"forked history: two bundles differ at size {size}")
        if stored and stored.size in roots:
            require_equal("forked history: the root of the stored checkpoint", stored.root, roots[stored.size])
            self._connected_seals.add(replay.seal.number)
        elif stored and (bundle.directory / PROOF_FILE).exists():
            proof = bundle.read_file(PROOF_FILE, MAX_TRUST_FILE_BYTES)
            with prefix_errors(PROOF_FILE):
                if check_consistency_proof(proof, stored, checkpoint):
                    self._connected_seals.add(replay.seal.number)

    def _find_checkpoint_failures(self, stored: Checkpoint) -> Iterator[str]:
        """In each chain of consecutive seals, the nearest bundle on each side of `stored` must be connected with it."""
        sizes = self._tree_sizes_by_seal
        for _, chain in groupby(enumerate(sorted(self._seals)), key=lambda pair: pair[1] - pair[0]):
            numbers = [number for _, number in chain if number in sizes]
            earlier = [number for number in numbers if sizes[number][0] < stored.size]
            later = [number for number in numbers if sizes[number][1] >= stored.size]
            if unconnected := {*earlier[-1:], *later[:1]} - self._connected_seals:
                yield (
                    f"no bundle covers the stored checkpoint of tree size {stored.size}, or no {PROOF_FILE} connects it"
                    f" with the bundle of seal {min(unconnected)}; export with --checkpoint"
                )

    def _record_replay(self, bundle: Bundle, replay: Replay) -> None:
        for number, seal in bundle.seals.items():
            require(
                self._seals.setdefault(number, seal) == seal, f"forked history: two bundles differ at seal {number}"
            )
        for number in {*bundle.seals, replay.seal.number + 1}:
            if number in self._seals and number - 1 in self._seals:
                with prefix_errors(f"forked history: seal {number}"):
                    check_chain_rules(self._seals[number - 1], self._seals[number])
        self._journaled_digests.update(replay.closing_range.journaled_digests)
        if replay.ruleset_change:
            self._ruleset_changes[replay.period] = replay.ruleset_change
        document = replay.revision.document
        if document["revision"] == 0:
            self._periods_with_revision_zero.add(replay.period)
        if replay.period not in self._periods or len(self._periods[replay.period].revisions) < len(replay.summaries):
            totals = {
                **{name: document[name] for name in ("period", "revision", "net_pence")},
                **{f"readings_{name}": document["readings"][name] for name in ("counted", "expected")},
                "sha256": replay.revision.digest.hex(),
            }
            self._periods[replay.period] = _VerifiedPeriod(
                document["period_seconds"], document["settlement_date"], replay.summaries, totals
            )

    def _check_seals_for_withheld_revisions(self) -> tuple[list[str], list[int]]:
        """Return the failures, and the periods with later inputs for which no revision is due yet."""
        failures = []
        unrevised_periods: set[int] = set()
        for number, seal in sorted(self._seals.items()):
            unrevised_periods.update(
                period
                for period in seal.periods
                if period in self._periods and self._periods[period].revisions[-1].seal_number < number
            )
            for period in sorted(unrevised_periods, reverse=True):
                if seal.can_revise(period, self._periods[period].period_seconds):
                    failures.append(_describe_withheld_revision(number, period))
                    unrevised_periods.remove(period)
        return failures, sorted(unrevised_periods)

    def _find_digest_failures(self) -> Iterator[str]:
        for period, revision, seal_number, digest in sorted(self._journaled_digests):
            if period in self._periods and revision >= 0:
                revisions = self._periods[period].revisions
                if revision >= len(revisions):
                    yield _describe_withheld_revision(seal_number, period)
                elif digest != revisions[revision].digest:
                    yield (
                        f"replaced revision: revision {revision} of period {period} has digest"
                        f" {revisions[revision].digest.hex()}, but the journal records {digest.hex()}"
                    )

    def create_report(self, *, has_every_period: bool, has_every_receipt: bool, invoiced_periods: range) -> JsonObject:
        """Check the bundles against each other, and return the report of docs/spec/bundles.md."""
        failures, periods_awaiting_revision = self._check_seals_for_withheld_revisions()
        failures += self._find_digest_failures()
        stored = self._stored_checkpoint
        if stored:
            failures += self._find_checkpoint_failures(stored)
        changes = [change for _, change in sorted(self._ruleset_changes.items())]
        failures += [change.describe_change() for change in changes if change.is_forbidden]
        # A correction of a period outside the span does not extend the span.
        first, last = min(self._periods_with_revision_zero, default=0), max(self._periods_with_revision_zero, default=0)
        if has_every_period and (gaps := _list_gaps(period for period in self._periods if first <= period <= last)):
            failures.append(
                f"the span has no bundle of period {format_ranges(gaps)}; pass --sample to verify selected periods"
            )
        receipts = self._receipts.create_result() if self._receipts else None
        if receipts:
            failures += receipts["mismatches"]
            if has_every_receipt and receipts["without_receipt"]:
                failures.append(
                    f"instructions without a receipt: {len(receipts['without_receipt'])};"
                    " give every caller's receipts, or pass --partial-receipts"
                )
        periods = [self._periods[period] for period in sorted(self._periods)]
        last_seal, checkpoint_seal = max(self._seals), stored.seal_number if stored else 0
        return {
            "failures": list(dict.fromkeys(failures)),
            "latest_revisions": [period.latest_totals for period in periods],
            "periods_without_bundle": _list_gaps(self._periods),
            "last_seal": str(last_seal),
            "unexamined_seals": _list_gaps({*self._seals, max(last_seal, checkpoint_seal) + 1}),
            "periods_awaiting_revision": [format_decimals(first=item, last=item) for item in periods_awaiting_revision],
            "periods_with_changed_ruleset": [format_decimals(first=item.period, last=item.period) for item in changes],
            **self._baselines.create_members(),
            "invoice": compute_invoice(
                (item.settlement_date, item.revisions, checkpoint_seal if period in invoiced_periods else 0)
                for period, item in self._periods.items()
            ),
            **({"receipts": receipts} if receipts else {}),
        }
