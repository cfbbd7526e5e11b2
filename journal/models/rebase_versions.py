"""Exhaustive model of docs/protocol/rebase.md in a versioned bucket. It is model-made.

Each key is an atomic register and a rebase is one step, as write_order.cpp shows for one key. The
commit of a failed PUT arrives at any time, a refresh runs at any time, and the ordered write can
crash and be repeated with a later epoch. A rebase of the null version can be renewed at any time.
The owners have restarted, so they know the ticket only from its stage, which the commit replaces.
Exit status 1 means that a variant did not have its expected result.
"""

import itertools
import sys
from collections.abc import Iterator
from typing import NamedTuple, Optional

Tag = tuple[int, int]  # The ticket or epoch, and the number of successors.
NULL_ID = (99, 0)
FAILED_TAG = (2, 0)


class Record(NamedTuple):
    tag: Tag
    position: Optional[Tag] = None  # None in a tombstone.
    label: str = ""


class State(NamedTuple):
    head: Record
    versions: tuple[tuple[Tag, Record], ...]
    step: int = 0
    epoch: int = 1
    has_arrived: bool = False
    has_found_ticket: bool = False
    renewal_bound: Optional[Tag] = None
    rebase_tag: Tag = (0, 0)
    base: Optional[Record] = None  # Of the acknowledged write.

    def get_version(self, version_id: Tag) -> Record:
        return dict(self.versions).get(version_id, Record((0, 0)))

    def store_version(self, version_id: Tag, record: Record) -> "State":
        if record.tag <= self.get_version(version_id).tag:
            return self
        return self._replace(
            versions=tuple(sorted({**dict(self.versions), version_id: record}.items()))
        )

    def list_history(self) -> list[Record]:
        live_records = [record for _, record in self.versions if record.position]
        return sorted(live_records, key=lambda record: record.position or (0, 0))


class Variant(NamedTuple):
    is_enabled: bool
    is_revision: bool
    omitted_rule: str


def get_successor(tag: Tag) -> Tag:
    return tag[0], tag[1] + 2


def refresh_head(state: State) -> State:
    latest = state.list_history()[-1]
    if latest[1:] == state.head[1:]:
        return state
    return state._replace(head=latest._replace(tag=get_successor(state.head.tag)))


def rebase_head(state: State, bound: Tag) -> State:
    if state.head.tag >= bound:
        return state
    tag = get_successor(max(bound, (state.epoch, 0)))
    return state._replace(head=state.head._replace(tag=tag), rebase_tag=tag)


def rebase_version(state: State, version_id: Tag, bound: Tag, variant: Variant) -> State:
    record = state.get_version(version_id)
    bound = max(bound, (state.epoch, 0))
    if version_id == NULL_ID and variant.omitted_rule != "head_first":
        state = rebase_head(state, bound)
    return state.store_version(version_id, record._replace(tag=get_successor(bound)))


def write_entry(state: State, variant: Variant) -> State:
    head = state.head
    assert head.position
    if variant.is_revision:
        version_id = head.position if variant.is_enabled else NULL_ID
        record = state.get_version(version_id)
        if record.position != head.position:
            return refresh_head(state)._replace(step=0)
        revision = record._replace(tag=(record.tag[0], record.tag[1] + 1), label="later")
        state = refresh_head(state.store_version(version_id, revision))
    else:
        position = get_successor(max(head.position, state.rebase_tag))
        record = Record(get_successor(head.tag), position, "later")
        state = state.store_version(position if variant.is_enabled else NULL_ID, record)
        state = state._replace(head=record)
    return state._replace(base=head, renewal_bound=None)


def list_successors(state: State, variant: Variant) -> Iterator[State]:
    failed_id = FAILED_TAG if variant.is_enabled else NULL_ID
    yield refresh_head(state)
    if not state.has_arrived:
        record = Record(FAILED_TAG, FAILED_TAG, "failed")
        head = max(state.head, record, key=lambda each: each.tag)
        yield state.store_version(failed_id, record)._replace(head=head, has_arrived=True)
    if state.base:
        return
    if state.epoch < 4:
        yield state._replace(step=0, epoch=state.epoch + 1)
    if state.renewal_bound:
        yield rebase_version(state, NULL_ID, state.renewal_bound, variant)._replace(
            renewal_bound=None
        )
    next_state = state._replace(step=state.step + 1)
    is_unknown = variant.is_enabled and variant.omitted_rule == "stored_ticket"
    if state.step == 0:
        next_state = next_state._replace(has_found_ticket=not state.has_arrived)
        yield next_state if state.has_arrived else rebase_head(next_state, FAILED_TAG)
    elif state.step == 1:
        if variant.omitted_rule == "version_rebase" or is_unknown or state.has_arrived:
            yield next_state
        elif state.get_version(failed_id).tag >= FAILED_TAG:
            yield next_state
        else:
            rebased = rebase_version(next_state, failed_id, FAILED_TAG, variant)
            yield rebased._replace(renewal_bound=None if variant.is_enabled else FAILED_TAG)
    elif state.step == 2:
        is_omitted = variant.omitted_rule == "refresh" or (
            variant.omitted_rule == "refresh_without_ticket" and not state.has_found_ticket
        )
        yield next_state if is_omitted else refresh_head(next_state)
    else:
        yield write_entry(state, variant)


def is_violation(state: State, variant: Variant) -> bool:
    if not state.base:
        return False
    history = state.list_history()
    if history[-1].label != "later":
        return True
    adds_version = variant.is_enabled and not variant.is_revision
    return adds_version and history[-2].position != state.base.position


def has_violation(variant: Variant) -> bool:
    first = Record((1, 0), (1, 0), "first")
    stack = [State(first, (((1, 0) if variant.is_enabled else NULL_ID, first),))]
    visited = set(stack)
    while stack:
        state = stack.pop()
        if is_violation(state, variant):
            return True
        successors = set(list_successors(state, variant)) - visited
        visited |= successors
        stack += successors
    return False


def main() -> int:
    is_expected = True
    rules = ("version_rebase", "refresh", "refresh_without_ticket", "head_first", "stored_ticket")
    for rule in ("", *rules):
        cases = itertools.product((True, False), repeat=2)
        failures = [case for case in cases if has_violation(Variant(*case, rule))]
        print(f"without={rule or 'nothing'} failures(is_enabled, is_revision)={failures}")
        is_expected &= bool(failures) == bool(rule)
    return 0 if is_expected else 1


if __name__ == "__main__":
    sys.exit(main())
