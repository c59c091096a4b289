"""A period whose ruleset changed after an instruction for it was accepted: docs/spec/bundles.md."""

from dataclasses import dataclass

from carried_state import CarriedState, SpanChanges
from registry import Registry


@dataclass(frozen=True)
class RulesetChange:
    period: int
    instruction_id: str
    entry_index: int
    accepted_version: str
    settled_version: str

    @property
    def changes_algorithm(self) -> bool:
        return self.settled_version not in (self.accepted_version, self.accepted_version.replace("/1", "/2"))

    @property
    def is_forbidden(self) -> bool:
        return self.changes_algorithm and max(self.accepted_version[-1], self.settled_version[-1]) >= "3"

    def describe_change(self) -> str:
        return (
            f"period {self.period} is settled with {self.settled_version}, but instruction {self.instruction_id}"
            f" (entry {self.entry_index}) was accepted under {self.accepted_version}"
        )


def find_ruleset_change(registry: Registry, state: CarriedState) -> RulesetChange | None:
    """Return the earliest instruction of the closing `state` among those with the most severe kind of change."""
    spans = state.open_spans.list_spans()
    for item in state.inputs:
        if isinstance(item.content, SpanChanges):
            spans += item.content.ended + item.content.displaced
    period, settled = registry.period, registry.get_ruleset()
    period_ms = 1000 * state.period_seconds
    changes = []
    for span in spans:
        if not span.is_cease and span.overlaps(period * period_ms, (period + 1) * period_ms):
            history = (ruleset for index, ruleset in reversed(registry.ruleset_history) if index <= span.entry_index)
            if (accepted := next(history, settled)) != settled:
                changes.append(
                    RulesetChange(period, span.instruction_id, span.entry_index, accepted.version, settled.version)
                )
    changes.sort(key=lambda item: (item.is_forbidden, item.changes_algorithm, -item.entry_index))
    return changes[-1] if changes else None
