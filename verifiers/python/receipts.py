"""The receipts of accepted instructions: docs/spec/attestation.md."""

import json
import struct
from typing import Any, NamedTuple

from encoding import (
    check_range,
    compute_hash,
    decode_text,
    encode_integers,
    encode_text,
    get_member,
    parse_decimal,
    parse_json_sequence,
)
from entries import CancellationEntry, InstructionEntry
from errors import prefix_errors, require, require_equal
from registry import Registry
from trust import TrustFile, decode_base64, is_valid_signature

SIGNED_MEMBERS = ("cluster_id", "instruction_id", "index", "entry_hash", "request_digest")
NEW_REGION_MS = 60_000


class Receipt(NamedTuple):
    instruction_id: str
    entry_index: int
    entry_hash: str
    request_digest: str
    signature: bytes


def _read_signed_receipt(document: object, trust: TrustFile) -> Receipt:
    values = [get_member(document, name, str) for name in SIGNED_MEMBERS]
    require(all(value.isprintable() for value in values), "a member contains an unprintable character")
    cluster_id, instruction_id, index, entry_hash, request_digest = values
    require_equal("cluster_id", cluster_id, trust.cluster_id)
    message = "".join(line + "\n" for line in ["rubicell-receipt/1", *values]).encode()
    signature = decode_base64("signature", get_member(document, "signature", str))
    api_keys = [key.public_key for key in trust.keys if key.signer.startswith("api-")]
    require(any(is_valid_signature(key, message, signature) for key in api_keys), "not signed by a trusted api key")
    return Receipt(instruction_id, parse_decimal("index", index), entry_hash, request_digest, signature)


def _list_outcomes(value: object) -> list[Any]:
    container = value.get("outcomes") if isinstance(value, dict) else value
    return container if isinstance(container, list) else [value]


def read_signed_receipts(content: bytes, trust: TrustFile) -> list[Receipt]:
    """Parse a receipts file, and check the cluster and the signature of each receipt."""
    values = parse_json_sequence(decode_text(content, json.detect_encoding(content)))
    documents = [document for value in values for document in _list_outcomes(value)]
    receipts = []
    for number, document in enumerate(documents, 1):
        with prefix_errors(f"object {number}"):
            require(isinstance(document, dict), "expected a JSON object")
            if document["outcome"] == "accepted" if "outcome" in document else "reason" not in document:
                receipts.append(_read_signed_receipt(document.get("receipt", document), trust))
    return receipts


def check_request(entry: InstructionEntry | CancellationEntry, time_ms: int, registry: Registry) -> None:
    """Check that `entry`, journaled at `time_ms`, carries out the request whose digest it holds."""
    if isinstance(entry, CancellationEntry):
        encoded = (
            encode_text(entry.instruction_id) + struct.pack("<q", entry.issued_at_ms) + encode_text(entry.target_id)
        )
        require_equal("the request digest of its ids and issue time", compute_hash(encoded), entry.request_digest)
        return
    instruction, start_at_ms = entry.instruction, entry.start_at_ms
    region_indexes = [*(region.region_index for region in instruction.regions), *entry.skipped_region_indexes]
    region_ids = {
        registry.region_ids[check_range("region_index", index, 0, len(registry.region_ids) - 1)]
        for index in region_indexes
    }
    named_ids = [] if entry.requests_all_regions else sorted(region_ids)
    request = [
        encode_text(instruction.instruction_id),
        struct.pack("<qi", entry.issued_at_ms, len(named_ids)),
        *map(encode_text, named_ids),
        struct.pack("<q?", instruction.price, start_at_ms is not None),
        b"" if start_at_ms is None else struct.pack("<q", start_at_ms),
        encode_integers("i", entry.requested_offsets_ms),
        encode_integers("q", entry.requested_total_w),
    ]
    digest = compute_hash(b"".join(request))
    require_equal("the request digest of its price, regions, times and power", digest, entry.request_digest)
    require_equal("start_ms", instruction.start_ms, time_ms if start_at_ms is None else max(time_ms, start_at_ms))
    if entry.requests_all_regions:
        for region_id, creation_ms in zip(registry.region_ids, registry.region_creation_ms):
            if region_id not in region_ids:
                is_new = creation_ms >= time_ms - NEW_REGION_MS
                require(is_new, f"the request is for every region, but the entry omits {region_id}")
                break
