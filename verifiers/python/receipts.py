"""The receipts of accepted instructions: docs/spec/attestation.md."""

from typing import NamedTuple

from encoding import decode_text, get_member, parse_decimal, parse_json_sequence
from errors import prefix_errors, require, require_equal
from trust import TrustFile, decode_base64, is_valid_signature

SIGNED_MEMBERS = ("cluster_id", "instruction_id", "index", "entry_hash", "request_digest")


class Receipt(NamedTuple):
    instruction_id: str
    entry_index: int
    entry_hash: str
    request_digest: str


def _read_signed_receipt(document: object, trust: TrustFile) -> Receipt:
    values = [get_member(document, name, str) for name in SIGNED_MEMBERS]
    require(all(value.isprintable() for value in values), "a member contains an unprintable character")
    cluster_id, instruction_id, index, entry_hash, request_digest = values
    require_equal("cluster_id", cluster_id, trust.cluster_id)
    message = "".join(line + "\n" for line in ["rubicell-receipt/1", *values]).encode()
    signature = decode_base64("signature", get_member(document, "signature", str))
    api_keys = [key.public_key for key in trust.keys if key.signer.startswith("api-")]
    require(any(is_valid_signature(key, message, signature) for key in api_keys), "not signed by a trusted api key")
    return Receipt(instruction_id, parse_decimal("index", index), entry_hash, request_digest)


def read_signed_receipts(content: bytes, trust: TrustFile) -> list[Receipt]:
    """Parse a receipts file, and check the cluster and the signature of each receipt."""
    values = parse_json_sequence(decode_text(content).removeprefix("\ufeff"))
    documents = [document for value in values for document in (value if isinstance(value, list) else [value])]
    receipts = []
    for number, document in enumerate(documents, 1):
        with prefix_errors(f"object {number}"):
            require(isinstance(document, dict), "expected a JSON object")
            if document.get("outcome", "accepted") == "accepted":
                receipts.append(_read_signed_receipt(document.get("receipt", document), trust))
    return receipts
