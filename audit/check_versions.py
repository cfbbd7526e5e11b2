"""Every acknowledged write is a version until its removal, and no removal takes a locked one."""

import math
from collections import defaultdict
from dataclasses import dataclass

from audit.record import Record, VersionRequest
from audit.report import Report

EXPECTED_ERRORS = {"get": ["NoSuchKey"], "get_version": ["NoSuchVersion", "MethodNotAllowed"],
                   "lock": ["NoSuchVersion", "MethodNotAllowed"], "remove": ["AccessDenied"]}


@dataclass
class Version:
    """An acknowledged write. The times are the earliest of their kind."""

    write: VersionRequest
    removal_start: float = math.inf  # Of a removal that may have taken effect.
    removal_end: float = math.inf  # Of one that has.
    is_locked: bool = False

    def must_exist(self, request: VersionRequest) -> bool:
        return self.write.end < request.start and (
            self.is_locked or self.removal_start > request.end)


def collect_versions(requests: list[VersionRequest]) -> dict[str, Version]:
    versions = {request.version_id: Version(request) for request in requests
                if request.operation in ("put", "delete") and request.is_successful()}
    for request in requests:
        if not (version := versions.get(request.version_id)):
            continue
        version.is_locked |= request.is_locking and request.is_successful()
        if request.operation == "remove" and request.sent and request.status != 403:
            version.removal_start = min(version.removal_start, request.start)
            if request.is_successful():
                version.removal_end = min(version.removal_end, request.end)
    return versions


def check_observation(request: VersionRequest, versions: dict[str, Version], shown_ids: list[str],
                      omitted_ids: set[str], report: Report) -> None:
    """The response shows `shown_ids`, from the latest, and implies that `omitted_ids` are gone."""
    for version_id in omitted_ids & versions.keys():
        report.expect("version_kept", not versions[version_id].must_exist(request),
                      lambda: f"version_id={version_id} is missing: {request.describe()}")
    shown = [versions[version_id] for version_id in shown_ids if version_id in versions]
    for index, version in enumerate(shown):
        report.expect("version_removed", version.removal_end > request.start,
                      lambda: f"version_id={version.write.version_id}: {request.describe()}")
        report.expect("version_order",
                      all(older.write.start < version.write.end for older in shown[index + 1:]),
                      lambda: f"version_id={version.write.version_id}: {request.describe()}")


def check_read(request: VersionRequest, versions: dict[str, Version], report: Report) -> None:
    version = versions.get(request.version_id)
    if request.is_successful() and version:
        report.expect("version_content", request.body_md5 == version.write.body_md5,
                      request.describe)
    if request.operation == "get_version":
        is_absent = request.status == 404
        check_observation(request, versions, [] if is_absent else [request.version_id],
                          {request.version_id} if is_absent else set(), report)
    elif request.is_successful() and version:
        later_ids = {other_id for other_id, other in versions.items()
                     if other.write.start > version.write.end}
        check_observation(request, versions, [request.version_id], later_ids, report)


def check_false_404(request: VersionRequest, requests: list[VersionRequest],
                    versions: dict[str, Version], report: Report) -> None:
    """A delete marker must be able to follow each version that exists."""
    marker_end = max((other.end if other.is_successful() else math.inf for other in requests
                      if other.operation == "delete" and other.start < request.end), default=0)
    check_observation(request, versions, [], {
        version_id for version_id, version in versions.items()
        if version.write.start > marker_end}, report)


def check_key(requests: list[VersionRequest], report: Report) -> None:
    versions = collect_versions(requests)
    for version_id, version in versions.items():
        if version.is_locked:
            report.expect("locked_version", version.removal_end == math.inf,
                          lambda: f"version_id={version_id} of key={version.write.key} is removed")
    for request in requests:
        is_answered = request.is_successful() or (
            request.error in EXPECTED_ERRORS.get(request.operation, []))
        report.expect("valid_status", is_answered or request.status in (0, 503)
                      or request.error == "IncompleteRead", request.describe)
        if not is_answered:
            continue
        if request.operation == "list" and not request.truncated:
            ids = [version_id for _, version_id, _ in request.entries]
            check_observation(request, versions, ids, versions.keys() - set(ids), report)
        elif request.operation == "get" and request.is_not_found():
            check_false_404(request, requests, versions, report)
        elif request.operation in ("get", "get_version"):
            check_read(request, versions, report)


def check_versions(record: Record, report: Report) -> None:
    requests_by_key = defaultdict(list)
    for request in record.version_requests:
        requests_by_key[request.key].append(request)
    audit_time = record.find_milestone("audited") or math.inf
    for key, requests in requests_by_key.items():
        check_key(requests, report)
        final_requests = [request for request in requests if request.start > audit_time]
        report.expect("version_read_back", not key or (final_requests and all(
            request.status in (200, 404, 405) for request in final_requests)),
            lambda: f"the versions of key={key} were not read back")
    report.figures.update(
        version_requests=len(record.version_requests),
        failed_version_requests=sum(request.status in (0, 503)
                                    for request in record.version_requests))
