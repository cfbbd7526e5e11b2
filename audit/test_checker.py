"""Runs the quick schedule once, then plants one fault at a time in a copy of its record."""

import copy
import os
import pickle
import shutil
import subprocess
import sys
from collections.abc import Callable, Iterator
from dataclasses import replace

import pytest

from audit.checker import check_record
from audit.record import IF_ABSENT, Command, Record, Request, VersionRequest, load_record


@pytest.fixture(scope="module")
def clean_record(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Record]:
    directory = tmp_path_factory.mktemp("audit")
    subprocess.run(
        [sys.executable, "-m", "audit", "--schedule=quick", "--nodes=12", "--rate=250",
         "--clients=18", "--keep", f"--directory={directory}",
         f"--binary={os.environ.get('DODECA_BINARY', 'build/release/dodeca')}"], check=True)
    yield load_record(next(directory.glob("*/record")))
    shutil.rmtree(directory)


def find_request(record: Record, operation: str, status: int) -> Request:
    return next(request for request in record.requests
                if request.operation == operation and request.status == status)


def find_final_read(record: Record, prefix: str) -> Request:
    return next(request for request in reversed(record.requests)
                if request.operation == "get" and request.status == 200
                and not request.requested_range and request.key.startswith(prefix))


def find_final_listing(record: Record) -> Request:
    return [request for request in record.requests if len(request.entries) > 1][-1]


def find_lease_request(record: Record, exit_status: int) -> Command:
    return next(command for command in record.commands
                if command.matches("maintenance", "request") and command.exit_status == exit_status)


def find_status_during_lease(record: Record) -> Command:
    grant = find_lease_request(record, 0)
    return next(command for command in record.find_commands("status") if command.start > grant.end)


def plant_stale_read(record: Record) -> None:
    read = find_final_read(record, "hot/")
    old_read = next(request for request in record.requests if request.operation == "get"
                    and request.status == 200 and request.key == read.key)
    record.requests.append(replace(old_read, start=read.end + 1, end=read.end + 2))


def plant_false_404(record: Record) -> None:
    read = find_final_read(record, "once/")
    read.status, read.error = 404, "NoSuchKey"


def find_replacement(record: Record) -> Request:
    return next(request for request in record.requests if request.operation == "put"
                and request.status == 200 and request.condition not in ("", IF_ABSENT))


def plant_second_successor(record: Record) -> None:
    """Two simultaneous writes replace one version. Without conditions, the history is valid."""
    record.requests.append(replace(find_replacement(record), content_id="another", etag="0" * 32,
                                   body_md5="0" * 32))


def plant_visible_rejected_write(record: Record) -> None:
    read_etags = {request.etag for request in record.requests if request.operation == "head"}
    write = next(request for request in record.requests if request.condition
                 and request.operation == "put" and request.etag in read_etags)
    write.status, write.error = 412, "PreconditionFailed"


def plant_mixed_body(record: Record) -> None:
    find_request(record, "get", 200).body_md5 = "0" * 32


def plant_shifted_range(record: Record) -> None:
    read = next(request for request in record.requests if request.requested_range.startswith("1")
                and request.status == 206 and request.body_length < request.size)
    first, last = (int(number) - 1 for number in read.content_range[6:].split("/")[0].split("-"))
    read.requested_range = f"{first}-{last}"
    read.content_range = f"bytes {first}-{last}/{read.size}"


def plant_mixed_metadata(record: Record) -> None:
    find_request(record, "head", 200).content_id = "another"


def plant_unknown_version(record: Record) -> None:
    find_request(record, "head", 200).etag = "0" * 32


def plant_omitted_key(record: Record) -> None:
    del find_final_listing(record).entries[0]


def plant_unordered_listing(record: Record) -> None:
    find_final_listing(record).entries.reverse()


def find_minority_write(record: Record) -> Request:
    start = next(event.time for event in record.fault_events
                 if event.name.startswith("pause") and event.phase == "injected")
    return next(request for request in record.requests if request.start > start
                and request.operation == "put" and request.status == 503)


def plant_minority_acknowledgement(record: Record) -> None:
    write = find_minority_write(record)
    write.status, write.error = 200, ""


def plant_visible_refused_write(record: Record) -> None:
    write = find_minority_write(record)
    record.requests.append(replace(write, operation="head", status=200, error="",
                                   start=write.end, end=write.end + 1))


def plant_failed_write(record: Record) -> None:
    find_request(record, "put", 200).status = 503


def plant_interruption(record: Record) -> None:
    record.requests.append(replace(
        find_replacement(record), status=503, content_id="another", etag="0" * 32,
        body_md5="0" * 32, message="a checkpoint has passed its proposal"))


def plant_failed_read(record: Record) -> None:
    find_request(record, "get", 200).status = 503


def plant_failed_read_back(record: Record) -> None:
    find_final_read(record, "once/").status = 503


def plant_internal_error(record: Record) -> None:
    find_minority_write(record).status = 500


def plant_unsafe_grant(record: Record) -> None:
    find_lease_request(record, 3).exit_status = 0


def plant_safe_refusal(record: Record) -> None:
    find_lease_request(record, 0).exit_status = 3


def plant_forgotten_lease(record: Record) -> None:
    for node in find_status_during_lease(record).output["nodes"]:
        node["leased"] = False


def plant_nine_pieces_after_grant(record: Record) -> None:
    grant = find_lease_request(record, 0)
    pieces = [{"node": f"n{slot}", "verified": slot < 9} for slot in range(12)]
    record.commands.append(Command(["object", "locate"], grant.end, grant.end, 0,
                                   {"exists": True, "pieces": pieces}))


def plant_leased_node_out(record: Record) -> None:
    for node in find_status_during_lease(record).output["nodes"]:
        node["in"] = not node["leased"]


def plant_rebuild_traffic(record: Record) -> None:
    find_status_during_lease(record).output["traffic"]["rebuilt_bytes"] = 1


def plant_old_epoch(record: Record) -> None:
    record.find_commands("status")[-1].output["epoch"] = 1


def plant_minority_command(record: Record) -> None:
    next(command for command in record.commands
         if command.matches("rebalance", "pause")).exit_status = 0


def plant_moves_during_pause(record: Record) -> None:
    status = record.find_commands("status")[-1]
    time = status.end + 100
    record.commands.append(Command(["rebalance", "pause"], time, time, 0, {}))
    for delay_seconds in (4, 5):
        output = copy.deepcopy(status.output)
        output["traffic"]["moved_bytes"] += delay_seconds
        record.commands.append(replace(status, start=time + delay_seconds,
                                       end=time + delay_seconds, output=output))


def plant_ignored_throttle(record: Record) -> None:
    grant = find_lease_request(record, 0)
    for command in record.find_commands("status"):
        if command.start > grant.end + 2:
            command.output["traffic"]["moved_bytes"] += 100 << 20


def plant_uneven_placement(record: Record) -> None:
    record.find_commands("status")[-1].output["nodes"][-1]["slot_count"] -= 20


def plant_failed_audit(record: Record) -> None:
    record.milestones.clear()


def plant_endless_catch_up(record: Record) -> None:
    for command in record.find_commands("status"):
        for node in command.output["nodes"]:
            node["catching_up"] |= node["rack"] == "r07"


def find_version_request(record: Record, operation: str, is_locking: bool) -> VersionRequest:
    return next(request for request in record.version_requests if request.is_successful()
                and (request.operation, request.is_locking) == (operation, is_locking))


def find_final_version_listing(record: Record, key: str) -> VersionRequest:
    return [request for request in record.version_requests
            if request.operation == "list" and request.key == key][-1]


def plant_lost_version(record: Record) -> None:
    find_final_version_listing(record, find_version_request(record, "put", True).key).entries = []


def plant_removed_locked_version(record: Record) -> None:
    write = find_version_request(record, "put", True)
    record.version_requests.append(replace(write, operation="remove", status=204))


def plant_returning_version(record: Record) -> None:
    written_ids = {request.version_id for request in record.version_requests
                   if request.operation == "put" and request.is_successful()}
    removal = next(request for request in record.version_requests if request.operation == "remove"
                   and request.is_successful() and request.version_id in written_ids)
    find_final_version_listing(record, removal.key).entries.append(("", removal.version_id, 0))


def plant_reversed_versions(record: Record) -> None:
    for request in record.version_requests:
        request.entries.reverse()


def test_quick_schedule_keeps_the_guarantees(clean_record: Record) -> None:
    assert not check_record(clean_record).violations


def test_check_that_examined_nothing_fails_the_run(clean_record: Record) -> None:
    assert list(check_record(clean_record, ["rebuild_time"]).violations) == ["coverage"]


@pytest.mark.parametrize("plant_fault, expected_check", [
    (plant_stale_read, "linearizable_key"),
    (plant_false_404, "linearizable_key"),
    (plant_omitted_key, "linearizable_key"),
    (plant_visible_refused_write, "linearizable_key"),
    (plant_second_successor, "linearizable_key"),
    (plant_visible_rejected_write, "linearizable_key"),
    (plant_lost_version, "version_kept"),
    (plant_removed_locked_version, "locked_version"),
    (plant_returning_version, "version_removed"),
    (plant_reversed_versions, "version_order"),
    (plant_mixed_body, "exact_content"),
    (plant_shifted_range, "exact_content"),
    (plant_mixed_metadata, "exact_content"),
    (plant_unknown_version, "known_version"),
    (plant_unordered_listing, "ordered_listing"),
    (plant_minority_acknowledgement, "minority_write"),
    (plant_failed_write, "write_within_budget"),
    (plant_interruption, "write_within_budget"),
    (plant_failed_read, "read_within_budget"),
    (plant_failed_read_back, "read_with_eight_pieces"),
    (plant_internal_error, "valid_status"),
    (plant_unsafe_grant, "unsafe_lease"),
    (plant_safe_refusal, "safe_lease"),
    (plant_forgotten_lease, "lease_persists"),
    (plant_nine_pieces_after_grant, "pieces_after_grant"),
    (plant_leased_node_out, "rebuild_time"),
    (plant_rebuild_traffic, "rebuild_traffic"),
    (plant_old_epoch, "single_map_history"),
    (plant_minority_command, "minority_command"),
    (plant_moves_during_pause, "rebalance_halt"),
    (plant_ignored_throttle, "rebalance_throttle"),
    (plant_uneven_placement, "rebalance_share"),
    (plant_failed_audit, "twelve_pieces"),
    (plant_endless_catch_up, "recovery")])
def test_planted_fault_is_found(clean_record: Record, plant_fault: Callable[[Record], None],
                                expected_check: str) -> None:
    record = pickle.loads(pickle.dumps(clean_record))  # Much faster than deepcopy.
    plant_fault(record)
    assert expected_check in check_record(record).violations
