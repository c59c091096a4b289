"""The checks of signatures, of the auditor's own evidence, and across the bundles of one run."""

from collections import defaultdict
from dataclasses import dataclass

from bundle import Bundle
from closing_range import JournaledDigest
from encoding import check_range, encode_json, get_member, parse_json_object
from entries import DISPATCH_JOURNAL, EntryType, Seal, check_chain_rules, get_cut
from errors import prefix_errors, require, require_equal
from merkle import Checkpoint, Frontier, check_consistency_proof, read_signed_checkpoint
from receipts import Receipt, check_request
from replay import Replay, replay_bundle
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


@dataclass(frozen=True)
class LatestRevision:
    seal_number: int
    period_seconds: int
    net_pence: int
    revision_digests: list[bytes]


class Audit:
    """One run: call verify_bundle for each bundle, then check_all_bundles."""

    def __init__(
        self, trust: TrustFile, pinned_rulesets: list[str], checkpoint: Checkpoint | None, receipts: list[Receipt]
    ) -> None:
        self.latest_revisions: dict[int, LatestRevision] = {}
        self.matched_receipts: set[Receipt] = set()
        self._trust = trust
        self._pinned_rulesets = pinned_rulesets
        self._stored_checkpoint = checkpoint
        self._is_checkpoint_connected = False
        self._receipts: defaultdict[int, list[Receipt]] = defaultdict(list)
        for receipt in receipts:
            self._receipts[receipt.entry_index].append(receipt)
        self._roots: dict[int, bytes] = {}
        self._seals: dict[int, Seal] = {}
        self._journaled_digests: set[JournaledDigest] = set()

    def verify_bundle(self, bundle: Bundle) -> Revision:
        # Read before the replay, so that a missing file is reported at once.
        envelope, frontier, checkpoint = (
            bundle.read_file(name, MAX_TRUST_FILE_BYTES)
            for name in ("attestation.json", "merkle-frontier.txt", "checkpoint.txt")
        )
        replay = replay_bundle(bundle)
        document = replay.revision.document
        require_equal("statement.json: cluster_id", document["cluster_id"], self._trust.cluster_id)
        require(
            not self._pinned_rulesets or document["ruleset"]["digest"] in self._pinned_rulesets,
            f"statement.json: the ruleset {document['ruleset']['digest']} is not among the pinned ones",
        )
        with prefix_errors("attestation.json"):
            self._check_envelope(envelope, replay)
        self._check_tree(bundle, replay, frontier, checkpoint)
        self._check_receipts(replay)
        self._record_replay(bundle, replay)
        return replay.revision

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

        for size, root in roots.items():
            require(self._roots.setdefault(size, root) == root, f"forked history: two bundles differ at size {size}")
        if stored and stored.size in roots:
            require_equal("forked history: the root of the stored checkpoint", stored.root, roots[stored.size])
            self._is_checkpoint_connected = True
        elif stored and (bundle.directory / PROOF_FILE).exists():
            proof = bundle.read_file(PROOF_FILE, MAX_TRUST_FILE_BYTES)
            with prefix_errors(PROOF_FILE):
                check_consistency_proof(proof, stored, checkpoint)
            self._is_checkpoint_connected = True

    def _check_receipts(self, replay: Replay) -> None:
        for header in replay.closing_range.headers + replay.dispatch_headers:
            for receipt in self._receipts.get(header.index, []):
                with prefix_errors(
                    f"acknowledged instruction {receipt.instruction_id} is omitted: entry {header.index}"
                ):
                    require_equal("entry hash", header.entry_hash.hex(), receipt.entry_hash)
                    require_equal("type", header.entry_type, EntryType.INSTRUCTION.value)
                    # Only the closing range comes with its payloads.
                    if not (entry := replay.closing_range.instruction_entries.get(header.index)):
                        continue
                    require_equal("instruction_id", entry.instruction.instruction_id, receipt.instruction_id)
                    require_equal("request_digest", entry.request_digest.hex(), receipt.request_digest)
                with prefix_errors(
                    f"acknowledged instruction {receipt.instruction_id} was altered: entry {header.index}"
                ):
                    check_request(entry, header.time_ms, replay.registry)
                self.matched_receipts.add(receipt)

    def _record_replay(self, bundle: Bundle, replay: Replay) -> None:
        for number, seal in bundle.seals.items():
            require(
                self._seals.setdefault(number, seal) == seal, f"forked history: two bundles differ at seal {number}"
            )
        self._journaled_digests.update(replay.closing_range.journaled_digests)
        latest = self.latest_revisions.get(replay.period)
        if not latest or latest.seal_number < replay.seal.number:
            document = replay.revision.document
            self.latest_revisions[replay.period] = LatestRevision(
                replay.seal.number, document["period_seconds"], int(document["net_pence"]), replay.revision_digests
            )

    def check_all_bundles(self) -> None:
        unrevised_periods: set[int] = set()
        for number, seal in sorted(self._seals.items()):
            if number - 1 in self._seals:
                with prefix_errors(f"forked history: seal {number}"):
                    check_chain_rules(self._seals[number - 1], seal)
            unrevised_periods.update(
                period
                for period in seal.periods
                if period in self.latest_revisions and self.latest_revisions[period].seal_number < number
            )
            for period in sorted(unrevised_periods):
                require(
                    not seal.can_revise(period, self.latest_revisions[period].period_seconds),
                    f"withheld revision: by seal {number}, period {period} has a later revision than those given",
                )
        for period, revision, _, digest in sorted(self._journaled_digests):
            if period in self.latest_revisions and revision >= 0:
                digests = self.latest_revisions[period].revision_digests
                description = f"the journal has a digest of revision {revision} of period {period}"
                require(revision < len(digests), f"withheld revision: {description}")
                require(digest == digests[revision], f"replaced revision: {description} that differs: {digest.hex()}")
        require(
            not self._stored_checkpoint or self._is_checkpoint_connected,
            f"no bundle covers the stored checkpoint or has a {PROOF_FILE}; export again with --checkpoint",
        )
