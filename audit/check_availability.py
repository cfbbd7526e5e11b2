"""P1, P2 and P4: which requests had to succeed, and which had to be refused."""

from audit.record import Request
from audit.report import Report
from audit.timeline import Timeline
from audit.workload import MIN_OBJECT_SIZE

READ_OPERATIONS = ("get", "head", "list")


def is_answered(request: Request) -> bool:
    """Whether the response is a result, as opposed to a failure."""
    if request.status == 416:  # Only a range that starts beyond the smallest object can get it.
        return request.requested_range.partition("-")[0].isdigit() and int(
            request.requested_range.partition("-")[0]) >= MIN_OBJECT_SIZE
    return request.is_successful() or request.is_condition_false() or (
        request.is_not_found() and request.operation in ("get", "head", "copy", "tag"))


def check_progress(requests: list[Request], timeline: Timeline, report: Report) -> None:
    write_outages = timeline.find_intervals(lambda time: not timeline.is_write_owed(time))
    read_outages = timeline.find_read_outages()
    beyond_two_racks = timeline.find_intervals(
        lambda time: len(timeline.find_racks(timeline.find_impaired(time, time))) > 2)
    max_seconds = 0.0
    for request in requests:
        report.expect("valid_status", is_answered(request) or request.status in (0, 503)
                      or request.error == "IncompleteRead", request.describe)
        is_read = request.operation in READ_OPERATIONS
        outages = read_outages if is_read else write_outages
        if outages.overlaps(request.start, request.end) or timeline.is_gateway_impaired(
                request.gateway, request.start, request.end):
            continue
        check = "read_within_budget" if is_read else "write_within_budget"
        if beyond_two_racks.overlaps(request.start, request.end):
            check = "read_with_eight_pieces"
        report.expect(check, is_answered(request),
                      lambda: f"{request.describe()} message={request.message!r}")
        max_seconds = max(max_seconds, request.end - request.start)
    report.figures["max_owed_request_seconds"] = max_seconds


def check_refusals(requests: list[Request], timeline: Timeline, report: Report) -> set[int]:
    """Returns the id() of each write that was refused, and so must never become visible."""
    refused_ids = set()
    for gateway in {request.gateway for request in requests}:
        intervals_by_check = {
            "minority_write": timeline.find_intervals(
                lambda time: not timeline.has_monitor_majority(
                    timeline.find_disabled(time, time, gateway))),
            "nine_node_write": timeline.find_intervals(
                lambda time: timeline.count_reachable_racks(time, gateway) < 10)}
        for request in requests:
            if request.gateway != gateway or request.operation in READ_OPERATIONS:
                continue
            for check, intervals in intervals_by_check.items():
                if request.status and intervals.contains(request.start, request.end):
                    report.expect(check, not request.is_successful(), request.describe)
                    refused_ids.add(id(request))
    return refused_ids
