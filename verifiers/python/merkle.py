"""The RFC 6962 tree over the dispatch journal, and its checkpoints: docs/spec/attestation.md."""

import re
from typing import NamedTuple

from encoding import check_range, compute_hash, decode_text, parse_decimal
from errors import VerificationError, format_value, require, require_equal
from trust import MAX_SIGNATURE_COUNT, TrustFile, decode_base64


class Checkpoint(NamedTuple):
    size: int
    root: bytes
    seal_number: int


def _split_lines(content: bytes) -> list[str]:
    require(content.endswith(b"\n"), "the final line feed is missing")
    return decode_text(content).split("\n")[:-1]


def _parse_hash_list(content: bytes) -> tuple[int, list[bytes]]:
    size, *hashes = _split_lines(content)
    return parse_decimal("size", size), [decode_base64("hash", text, 32) for text in hashes]


def _hash_children(left: bytes, right: bytes) -> bytes:
    return compute_hash(b"\x01" + left + right)


def read_signed_checkpoint(content: bytes, trust: TrustFile) -> Checkpoint:
    """Parse a checkpoint, and check its cluster and the quorum for its own seal."""
    lines = _split_lines(content)
    check_range("line count", len(lines), 5, 5 + MAX_SIGNATURE_COUNT)
    origin, size, root, seal_line, separator = lines[:5]
    require_equal("origin", origin, f"rubicell/{trust.cluster_id}/dispatch")
    require(seal_line.startswith("seal ") and not separator, "expected 'seal N' on line 4 and an empty line 5")
    checkpoint = Checkpoint(
        parse_decimal("size", size), decode_base64("root", root, 32), parse_decimal("seal", seal_line[5:])
    )
    signatures: dict[tuple[str, bytes], set[bytes]] = {}
    for line in lines[5:]:
        match = re.fullmatch("\u2014 ([^ ]+) ([^ ]+)", line)
        if not match:
            raise VerificationError(f"invalid signature line {format_value(line)}")
        decoded = decode_base64("signature", match[2])
        signatures.setdefault((match[1], decoded[:4]), set()).add(decoded[4:])
    message = "".join(line + "\n" for line in lines[:4]).encode()
    trust.require_quorum(message, checkpoint.seal_number, lambda key: signatures.get((key.signer, key.key_id), set()))
    return checkpoint


class Frontier:
    """The roots of the complete subtrees of a tree, largest first."""

    def __init__(self, content: bytes) -> None:
        self.size, self.hashes = _parse_hash_list(content)
        require_equal("hash count", len(self.hashes), self.size.bit_count())

    def append_leaf(self, entry_hash: bytes) -> None:
        node_hash = compute_hash(b"\x00" + entry_hash)
        bits = self.size
        while bits & 1:
            node_hash = _hash_children(self.hashes.pop(), node_hash)
            bits >>= 1
        self.hashes.append(node_hash)
        self.size += 1

    def compute_root(self) -> bytes:
        root = self.hashes[-1] if self.hashes else compute_hash(b"")
        for subtree_hash in reversed(self.hashes[:-1]):
            root = _hash_children(subtree_hash, root)
        return root


def check_consistency_proof(content: bytes, first: Checkpoint, second: Checkpoint) -> bool:
    """Check that the smaller of two trees is a prefix of the larger. Return False if the proof is for another size."""
    older, newer = sorted((first, second))
    size, hashes = _parse_hash_list(content)
    check_range("size", size, 1, 2**63 - 1)
    if size != older.size:
        return False
    span_ends = []
    start, end = 0, newer.size
    while end != size:
        split = start + (1 << (end - start - 1).bit_length() - 1)
        if size <= split:
            span_ends.append(end)
            end = split
        else:
            span_ends.append(split)
            start = split
    if start:
        span_ends.append(end)
    require_equal("hash count", len(hashes), len(span_ends))
    old_root = new_root = older.root
    for end, span_hash in zip(reversed(span_ends), hashes):
        if end == size:
            old_root = new_root = span_hash
        elif end < size:
            old_root, new_root = _hash_children(span_hash, old_root), _hash_children(span_hash, new_root)
        else:
            new_root = _hash_children(new_root, span_hash)
    require(
        (old_root, new_root) == (older.root, newer.root),
        f"forked history: the tree of size {newer.size} does not extend the tree of size {older.size}"
        + (", unless the bundle was exported with another --checkpoint" if first.size > second.size else ""),
    )
    return True
