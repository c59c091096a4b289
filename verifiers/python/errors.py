"""The failures that decide the exit status."""

from collections.abc import Iterator
from contextlib import contextmanager


class VerificationError(Exception):
    """An input breaks a rule of the specification. The exit status is 1."""


class UsageError(Exception):
    """An argument or the environment is unusable. The exit status is 2."""


def require(condition: object, message: str) -> None:
    """Raise VerificationError with `message` unless `condition` is true."""
    if not condition:
        raise VerificationError(message)


def require_equal(field_name: str, actual: object, expected: object) -> None:
    """Raise VerificationError with `field_name` and both values unless they are equal."""
    if actual != expected:
        raise VerificationError(f"{field_name} is {format_value(actual)}, expected {format_value(expected)}")


def format_value(value: object) -> str:
    """Return at most 200 printable characters that represent an untrusted `value`."""
    return (value.hex() if isinstance(value, bytes) else ascii(value))[:200]


@contextmanager
def prefix_errors(source: object) -> Iterator[None]:
    """Prefix `source` to each verification or I/O failure in the block."""
    try:
        yield
    except VerificationError as error:
        raise VerificationError(f"{source}: {error}") from None
    except OSError as error:
        raise VerificationError(f"{source}: {error.strerror}") from None
