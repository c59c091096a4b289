"""Run with `python3 -m unittest discover --start-directory tests` in the parent directory."""

import io
import os
import re
import tempfile
import unittest
import zipfile
from contextlib import redirect_stderr, redirect_stdout
from pathlib import Path
from unittest import mock

import verify
from bundle import Bundle
from columns import decode_readings, sum_column
from encoding import compute_hash
from errors import VerificationError
from merkle import Checkpoint, Frontier, check_consistency_proof, read_signed_checkpoint
from receipts import read_signed_receipts
from replay import replay_bundle
from trust import parse_trust_file

ROOT = Path(__file__).resolve().parents[3]


def read_vector(title: str) -> bytes:
    """Return the code block that follows `title` in the attestation specification."""
    return (ROOT / "docs/spec/attestation.md").read_bytes().split(f"{title}:\n\n```\n".encode())[1].split(b"```")[0]


class SpecificationVectorsTest(unittest.TestCase):
    def setUp(self) -> None:
        self.trust_content = read_vector("Trust file")
        self.trust = parse_trust_file(self.trust_content)
        self.checkpoint_content = read_vector("Checkpoint at size 7")

    def test_sums_columns(self) -> None:
        rows = re.findall(r"\| `([0-9a-f ]+)` \| ([-0-9, ]+|none) \|", (ROOT / "docs/spec/readings.md").read_text())
        self.assertEqual(6, len(rows))
        for encoded, values in rows:
            self.assertEqual(sum(map(int, re.findall(r"-?\d+", values))), sum_column(bytes.fromhex(encoded)))

    def test_decodes_only_a_complete_reading_batch(self) -> None:
        payload = bytes.fromhex("0402 00010012000e0000 2a0302000b0300450102f02e1c")
        expected = [(9, 7, 0, 0), (3, 5, 3000, 42), (5, 0, 3003, 42), (5, 6, 3001, 42)]
        self.assertEqual((expected, False), decode_readings(payload, 8))
        self.assertEqual((expected, True), decode_readings(payload + b"\x01", 8))
        self.assertRaisesRegex(VerificationError, "second offset is 7", decode_readings, payload, 7)
        for damaged in [payload + b"\0", *(payload[:length] for length in range(len(payload)))]:
            self.assertRaises(VerificationError, decode_readings, damaged, 8)

    def test_decodes_patches_and_bands(self) -> None:
        text = "0301 0003 4000020100e707 000e 62020c000080bb0300c501"
        expected = [(1000, 7, 3001, 0), (1001, 7, 0, 0), (1002, 7, 3003, 0)]
        self.assertEqual((expected, False), decode_readings(bytes.fromhex(text), 8))
        for original, replacement, message in (("00e707", "03e707", "patch row"), ("6202", "6102", "band number")):
            payload = bytes.fromhex(text.replace(original, replacement))
            self.assertRaisesRegex(VerificationError, message, decode_readings, payload, 8)

    def test_connects_checkpoints_in_either_order(self) -> None:
        frontier = Frontier(read_vector("Frontier at size 3"))
        older = Checkpoint(3, frontier.compute_root(), 1)
        for index in range(4, 8):
            frontier.append_leaf(compute_hash(str(index).encode()))
        newer = read_signed_checkpoint(self.checkpoint_content, self.trust)
        self.assertEqual(Checkpoint(7, frontier.compute_root(), 2), newer)
        proof = read_vector("Consistency proof from size 3 to size 7")
        for first, second in [(older, newer), (newer, older)]:
            check_consistency_proof(proof, first, second)
            with self.assertRaisesRegex(VerificationError, "forked history"):
                check_consistency_proof(proof, first._replace(root=bytes(32)), second)

    def test_trusts_a_key_only_in_its_seal_range(self) -> None:
        def read_checkpoint(attributes: bytes) -> Checkpoint:
            content = self.trust_content.replace(b"settler-1\n", b"settler-1\n" + attributes)
            return read_signed_checkpoint(self.checkpoint_content, parse_trust_file(content))

        self.assertEqual(2, read_checkpoint(b"first-seal: 2\nlast-seal: 2\n").seal_number)
        for attributes in (b"first-seal: 3\n", b"last-seal: 1\n"):
            self.assertRaisesRegex(VerificationError, "but found 1", read_checkpoint, attributes)

    def test_applies_a_later_threshold_from_its_first_seal(self) -> None:
        def read_checkpoint(steps: bytes) -> Checkpoint:
            trust = parse_trust_file(b"threshold-from: " + steps + b"\n" + self.trust_content)
            return read_signed_checkpoint(self.checkpoint_content, trust)

        self.assertEqual(7, read_checkpoint(b"3:3").size)
        for steps in (b"2:3", b"8:2", b"8:9", b"8:3 8:3", b"8", b""):
            with self.subTest(steps), self.assertRaises(VerificationError):
                read_checkpoint(steps)

    def test_reads_a_trust_file_saved_on_windows(self) -> None:
        self.assertEqual(self.trust, parse_trust_file(b"\xef\xbb\xbf" + self.trust_content.replace(b"\n", b" \r\n")))

    def test_rejects_an_altered_receipt(self) -> None:
        receipt = read_vector("Receipt")
        outcomes = b'[{"outcome":"refused"},{"outcome":"accepted","receipt":' + receipt + b"}]"
        self.assertEqual([5], [item.entry_index for item in read_signed_receipts(outcomes, self.trust)])
        with self.assertRaisesRegex(VerificationError, "not signed"):
            read_signed_receipts(receipt.replace(b"peak-1", b"peak-2"), self.trust)


class GoldenBundlesTest(unittest.TestCase):
    def setUp(self) -> None:
        temporary_directory = tempfile.TemporaryDirectory()
        self.addCleanup(temporary_directory.cleanup)
        self.directory = Path(temporary_directory.name)
        for name in ("bundles.zip", "bundles-2.zip", "bundles-3.zip"):
            with zipfile.ZipFile(ROOT / "rubicell-verifier/golden" / name) as archive:
                archive.extractall(self.directory)
        self.bundle = self.directory / "pay-as-instructed/bundles/911698-r1"
        self.trust_file = self.directory / "pay-as-instructed/trusted-keys.pem"

    def assert_result(self, expected_status: int, expected_text: str, bundles: Path) -> None:
        output = io.StringIO()
        with redirect_stdout(output), redirect_stderr(output):
            status = verify.main([str(bundles), "--trust", str(self.trust_file)])
        self.assertEqual(expected_status, status, output.getvalue())
        self.assertIn(expected_text, output.getvalue())

    def test_reproduces_every_bundle(self) -> None:
        bundles = list(self.directory.glob("*/bundles/*"))
        self.assertEqual(29, len(bundles))
        for bundle in bundles:
            self.assert_result(0, compute_hash((bundle / "statement.json").read_bytes()).hex(), bundle)

    def test_examines_a_bundle_in_a_subdirectory(self) -> None:
        root = self.bundle.parent
        (root / "downloads/latest").mkdir(parents=True)
        (root / "__MACOSX/911698-r0/seals").mkdir(parents=True)
        nested_bundle = self.bundle.rename(root / "downloads/latest" / self.bundle.name)
        self.assert_result(0, compute_hash((nested_bundle / "statement.json").read_bytes()).hex(), root)
        (nested_bundle / "statement.json").unlink()
        self.assert_result(1, "statement.json", root)

    def test_names_a_truncated_oversized_or_missing_file(self) -> None:
        for path in [path for path in self.bundle.rglob("*") if path.is_file()]:
            content = path.read_bytes()
            for size in (5 << 30, len(content) + 1, len(content) - 1, len(content) // 2, 0):
                with self.subTest(path=path, size=size):
                    os.truncate(path, size)
                    self.assert_result(1, path.name, self.bundle)
            path.unlink()
            self.assert_result(1, path.name, self.bundle.parent)
            os.mkfifo(path)
            self.assert_result(1, path.name, self.bundle)
            path.unlink()
            path.write_bytes(content)

    def test_rejects_a_flipped_bit_in_every_byte_of_the_journal(self) -> None:
        for path in self.bundle.glob("seals/*/*"):
            with path.open("r+b") as file:
                for offset, byte in enumerate(file.read()):
                    os.pwrite(file.fileno(), bytes([byte ^ 1 << offset % 8]), offset)
                    with self.assertRaises(VerificationError, msg=f"{path} byte {offset}"):
                        replay_bundle(Bundle(self.bundle))
                    os.pwrite(file.fileno(), bytes([byte]), offset)
        self.assert_result(0, "OK", self.bundle)

    def test_reports_the_first_difference(self) -> None:
        path = self.bundle / "statement.json"
        content = path.read_text()
        for replacement, expected_text in [
            (content.replace('"4013"', '"4014"'), "/lines/0/amount_pence is '4014', but the journal gives '4013'"),
            (content.replace("statement/1", "statement/2"), "format is 'rubicell-statement/2'"),
            (content + "\n", "not in canonical form"),
            ("[" * 1_000_000, "statement.json: invalid JSON"),
        ]:
            path.write_text(replacement)
            self.assert_result(1, expected_text, self.bundle)

    def test_exits_with_two_for_bad_usage(self) -> None:
        self.assert_result(2, "absent is not a directory", self.directory / "absent")
        with mock.patch.dict(os.environ, PATH=str(self.directory)):
            self.assert_result(2, "cannot run openssl", self.bundle)
        self.trust_file.unlink()
        self.assert_result(2, "trusted-keys.pem is not a file", self.bundle)
