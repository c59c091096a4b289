"""The trust file, and Ed25519 signatures through the openssl command: docs/spec/attestation.md."""

import base64
import re
import subprocess
import tempfile
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

from encoding import MEBIBYTE, check_range, compute_hash, decode_text, parse_decimal, split_lines
from errors import UsageError, VerificationError, format_value, prefix_errors, require, require_equal

MAX_TRUST_FILE_BYTES = MEBIBYTE
MAX_SIGNATURE_COUNT = 64
FILE_FIELDS = ("cluster", "threshold", "threshold-from")
KEY_PREFIX = bytes.fromhex("302a300506032b6570032100")


def decode_base64(field_name: str, text: str, expected_length: int | None = None) -> bytes:
    """Decode base64 in either alphabet, with or without padding."""
    try:
        content = base64.b64decode(text.replace("-", "+").replace("_", "/") + "=" * (-len(text) % 4), validate=True)
    except ValueError:
        raise VerificationError(f"{field_name} is {format_value(text)}, expected base64") from None
    if expected_length is not None:
        require_equal(f"length of {field_name}", len(content), expected_length)
    return content


@dataclass(frozen=True)
class TrustedKey:
    signer: str
    public_key: bytes
    first_seal: int
    last_seal: int

    @property
    def key_id(self) -> bytes:
        return compute_hash(self.signer.encode() + b"\x0a\x01" + self.public_key)[:4]


def is_valid_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    if len(signature) != 64:
        return False
    command = [
        "openssl",
        "pkeyutl",
        "-verify",
        "-rawin",
        "-pubin",
        "-keyform",
        "DER",
        "-inkey",
        "key",
        "-in",
        "message",
        "-sigfile",
        "signature",
    ]
    try:
        with tempfile.TemporaryDirectory() as directory:
            for name, content in {"key": KEY_PREFIX + public_key, "message": message, "signature": signature}.items():
                Path(directory, name).write_bytes(content)
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True, check=False)
    except OSError as error:
        raise UsageError(f"cannot run openssl (version 3.0 or later is required): {error}") from None
    if "Signature Verified Successfully" in result.stdout and result.returncode == 0:
        return True
    if "Signature Verification Failure" in result.stdout:
        return False
    raise UsageError(f"openssl cannot verify Ed25519 (version 3.0 or later is required): {result.stderr[:200]}")


@dataclass(frozen=True)
class TrustFile:
    cluster_id: str
    threshold: int
    keys: list[TrustedKey]
    later_thresholds: tuple[tuple[int, int], ...] = ()  # By first seal; both ascend.

    def require_quorum(self, message: bytes, seal_number: int, signatures: Callable[[TrustedKey], set[bytes]]) -> None:
        """Check that `threshold` settlers signed `message`. `signatures` gives the candidates for a key."""
        signers = {
            key.signer
            for key in self.keys
            if key.signer.startswith("settler-")
            and key.first_seal <= seal_number <= key.last_seal
            and any(is_valid_signature(key.public_key, message, signature) for signature in signatures(key))
        }
        threshold = max((count for seal, count in self.later_thresholds if seal <= seal_number), default=self.threshold)
        require(
            len(signers) >= threshold,
            f"expected valid signatures of {threshold} distinct settlers for seal {seal_number}, "
            f"but found {len(signers)} {sorted(signers)}",
        )


def _build_key(attributes: dict[str, str], encoded_key: str) -> TrustedKey:
    signer = attributes.get("signer", "")
    require(
        re.fullmatch(r"(settler|api)-(0|[1-9][0-9]{0,3})", signer),
        f"signer is {signer!a}, expected settler-N or api-N",
    )
    der = decode_base64("public key", encoded_key, len(KEY_PREFIX) + 32)
    require(der.startswith(KEY_PREFIX), "the public key is not an Ed25519 key")
    first_seal = parse_decimal("first-seal", attributes.get("first-seal", "0"))
    last_seal = parse_decimal("last-seal", attributes["last-seal"]) if "last-seal" in attributes else 2**63 - 1
    check_range("last-seal", last_seal, first_seal, 2**63 - 1)
    return TrustedKey(signer, der.removeprefix(KEY_PREFIX), first_seal, last_seal)


def parse_trust_file(content: bytes) -> TrustFile:
    file_attributes: dict[str, str] = {}
    key_attributes: dict[str, str] = {}
    keys: list[TrustedKey] = []
    signers: dict[bytes, str] = {}
    block_lines: list[str] | None = None
    for line_number, line in enumerate(map(str.strip, split_lines(decode_text(content).replace("\ufeff", ""))), 1):
        with prefix_errors(f"line {line_number}"):
            if block_lines is not None and line == "-----END PUBLIC KEY-----":
                key = _build_key(key_attributes, "".join(block_lines))
                require_equal("signer of a repeated key", key.signer, signers.setdefault(key.public_key, key.signer))
                keys.append(key)
                key_attributes, block_lines = {}, None
            elif block_lines is not None:
                block_lines.append(line)
            elif line == "-----BEGIN PUBLIC KEY-----":
                block_lines = []
            elif line and not line.startswith("#"):
                name, separator, value = map(str.strip, line.partition(":"))
                require(
                    separator and name in (*FILE_FIELDS, "signer", "first-seal", "last-seal"),
                    f"unknown name {format_value(name)}",
                )
                attributes = file_attributes if name in FILE_FIELDS else key_attributes
                require(name not in attributes, f"{name} is repeated")
                attributes[name] = value
    require(block_lines is None and not key_attributes, "the last key is incomplete")
    require(file_attributes.get("cluster"), "cluster is missing")
    threshold = check_range("threshold", parse_decimal("threshold", file_attributes.get("threshold")), 1, len(keys))
    steps = [(-1, threshold)]
    for step in re.split(" +", file_attributes["threshold-from"]) if "threshold-from" in file_attributes else []:
        seal_text, _, count_text = step.partition(":")
        seal = check_range("threshold-from", parse_decimal("threshold-from", seal_text), steps[-1][0] + 1, 2**63 - 1)
        count = check_range("threshold-from", parse_decimal("threshold-from", count_text), steps[-1][1] + 1, len(keys))
        steps.append((seal, count))
    return TrustFile(file_attributes["cluster"], threshold, keys, tuple(steps[1:]))
