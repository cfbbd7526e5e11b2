"""The sequential specification of one key of an unversioned, enabled or suspended bucket."""

import enum
from collections.abc import Iterator, Mapping
from dataclasses import dataclass, field, replace
from typing import Optional

NULL_VERSION_ID = "null"
ACLS = ("private", "public-read", "authenticated-read")
EXPIRING_PREFIX = "expiring-"  # A lifecycle rule deletes an object whose tag value starts so.
ABSENT = ""  # As expected_content: If-None-Match: *.


class Outcome(enum.Enum):
    SUCCESS = enum.auto()
    NOT_FOUND = enum.auto()
    CONDITION_FAILED = enum.auto()
    UNKNOWN = enum.auto()  # A write may take effect at any later time, or never.


@dataclass(frozen=True)
class Version:
    id: Optional[str]  # None if no response has named it.
    content: Optional[str] = None  # None for a delete marker.
    metadata: str = ""
    tags: str = ""
    acl: str = ACLS[0]
    is_restored: bool = False  # Its date is then not that of `metadata`.


State = tuple[Version, ...]  # The latest version is the last.


@dataclass
class Operation:
    # read, resolve, put, self_copy, delete, tags, acl, remove or restore.
    kind: str
    description: str
    start_time: float
    sent_time: float = 0
    end_time: float = 0
    outcome: Outcome = Outcome.UNKNOWN
    values: dict[str, str] = field(default_factory=dict)  # Fields of Version, written or read.
    expected_content: Optional[str] = None
    expected_date: Optional[int] = None
    version_id: Optional[str] = None  # Of the request, or the source of a restore.
    result_id: Optional[str] = None  # Of the response.
    date: Optional[int] = None  # Last-Modified of the response.
    # A change of the latest version overlaps a write, so it may find the one before that.
    may_change_noncurrent: bool = False
    # A plain write began during this plain one, so this one may count as overwritten by it.
    may_be_overwritten: bool = False

    def is_plain_write(self) -> bool:
        return self.kind in ("put", "delete") and not self.is_conditional()

    def is_conditional(self) -> bool:
        return self.expected_content is not None or self.expected_date is not None


@dataclass(frozen=True)
class KeyModel:
    versioning: str  # Unversioned, Enabled or Suspended.
    acknowledged_ids: frozenset[str]
    dates_by_metadata: Mapping[str, int]

    def list_successors(self, state: State, operation: Operation) -> Iterator[State]:
        """Yields each state that `operation` can leave, given its response."""
        if operation.kind == "restore":
            yield from self._restore_version(state, operation)
        elif operation.kind in ("put", "delete", "self_copy"):
            yield from self._write_latest(state, operation)
        else:
            for index in self._list_targets(state, operation):
                yield from self._access_version(state, index, operation)

    def expire_object(self, state: State) -> Iterator[State]:
        if state and state[-1].tags.startswith(EXPIRING_PREFIX):
            yield self._add_version(state, Version(None))

    def _add_version(self, state: State, version: Version) -> State:
        if self.versioning == "Enabled":
            return (*state, version)
        others = (other for other in state if other.id != NULL_VERSION_ID)
        return (*others, replace(version, id=NULL_VERSION_ID))

    def _has_id(self, version: Version, version_id: str) -> bool:
        return version.id == version_id or (
            version.id is None and version_id not in self.acknowledged_ids
        )

    def _list_targets(self, state: State, operation: Operation) -> list[Optional[int]]:
        """Returns the indexes that the request can address. None stands for no version."""
        indexes = range(len(state))
        if (version_id := operation.version_id) is not None:
            exact = [index for index in indexes if state[index].id == version_id]
            return [*exact] or [None, *(i for i in indexes if self._has_id(state[i], version_id))]
        if operation.may_change_noncurrent and state:
            return [*indexes]
        return [len(state) - 1 if state else None]

    def _access_version(
        self, state: State, index: Optional[int], operation: Operation
    ) -> Iterator[State]:
        if operation.kind == "remove":
            yield state if index is None else state[:index] + state[index + 1:]
        elif index is None or state[index].content is None:
            if operation.outcome is Outcome.NOT_FOUND:
                yield state
        elif operation.outcome is not Outcome.NOT_FOUND:
            version = replace(state[index], **operation.values)
            if operation.kind in ("tags", "acl"):
                yield (*state[:index], version, *state[index + 1:])
            elif version == state[index] and (
                operation.result_id is None or self._has_id(version, operation.result_id)
            ):
                yield state

    def _evaluate_condition(self, latest: Version, operation: Operation) -> set[bool]:
        if operation.expected_content is not None:
            return {(latest.content or ABSENT) == operation.expected_content}
        if operation.expected_date is None:
            return {latest.content is not None or operation.kind != "self_copy"}
        date = None if latest.is_restored else self.dates_by_metadata.get(latest.metadata)
        return {True, False} if date is None else {date == operation.expected_date}

    def _write_latest(self, state: State, operation: Operation) -> Iterator[State]:
        latest = state[-1] if state else Version(None)
        results = self._evaluate_condition(latest, operation)
        if operation.outcome is Outcome.NOT_FOUND:
            if latest.content is None:
                yield state
        elif operation.outcome is Outcome.CONDITION_FAILED:
            if False in results:
                yield state
        elif operation.kind == "delete" and latest.content is None:
            yield state  # No request removes a delete marker, so a further one changes nothing.
        elif True in results:
            base = latest if operation.kind == "self_copy" else Version(None)
            version = replace(base, id=operation.result_id, is_restored=False)
            yield self._add_version(state, replace(version, **operation.values))
        if self.versioning != "Enabled":
            if operation.may_be_overwritten:
                yield state
        elif operation.outcome is Outcome.UNKNOWN or operation.may_be_overwritten:
            # docs/versioning.md: such a write can appear below the latest version.
            for index in range(len(state)):
                base = state[index - 1] if operation.kind == "self_copy" else Version(None)
                inserted = replace(base, id=operation.result_id, **operation.values)
                yield (*state[:index], inserted, *state[index:])

    def _restore_version(self, state: State, operation: Operation) -> Iterator[State]:
        is_unknown = operation.outcome is Outcome.UNKNOWN
        if operation.version_id is None:
            yield self._add_version(state, Version(None))
        for version in state:
            if is_unknown or (operation.version_id and self._has_id(version, operation.version_id)):
                for acl in {version.acl, state[-1].acl, ACLS[0]}:
                    restored = replace(version, id=None, acl=acl, is_restored=True)
                    yield self._add_version(state, restored)
