"""Checks a record against the guarantees. It needs nothing but the record."""

import math
from collections import Counter
from collections.abc import Iterable

from audit.check_availability import check_progress, check_refusals
from audit.check_data import DataChecker
from audit.check_leases import RebuildChecker, check_decisions, check_granted_leases
from audit.check_map import check_map_history, check_rebalance
from audit.check_versions import check_versions
from audit.commands import is_rebalance_idle
from audit.record import Record
from audit.report import Report
from audit.timeline import Timeline

ALWAYS_REQUIRED_CHECKS = ("exact_content", "read_within_budget", "write_within_budget",
                          "version_content", "locked_version")


def check_completion(record: Record, timeline: Timeline, report: Report) -> None:
    audit_time = record.find_milestone("audited")
    report.expect("twelve_pieces", audit_time is not None,
                  lambda: "the run did not reach a passing `dodeca audit`")
    for fault in timeline.faults:
        report.expect("recovery", fault.recovered < math.inf,
                      lambda: f"no status shows the recovery from fault={fault.name}")
    report.figures["max_recovery_seconds"] = max(
        (fault.recovered - fault.reverted for fault in timeline.faults
         if fault.reverted < math.inf), default=0)
    saved_keys = {request.key for request in record.requests if request.is_successful()
                  and request.operation in ("put", "copy", "complete_upload")}
    read_keys = {request.key for request in record.requests if request.operation == "get"
                 and request.start > (audit_time or math.inf) and request.status in (200, 404)}
    report.expect("read_back", saved_keys <= read_keys,
                  lambda: f"key_count={len(saved_keys - read_keys)} saved keys were not read back")


def count_cache_reads(record: Record) -> Counter[str]:
    """Sums the increases of each gateway's counters, which restart from 0 with its process."""
    totals: Counter[str] = Counter()
    last_counts: dict[str, Counter[str]] = {}
    for sample in record.cache_samples:
        counts = Counter(sample.read_counts)
        previous = last_counts.get(sample.gateway, Counter())
        totals += counts - previous if counts >= previous else counts
        last_counts[sample.gateway] = counts
    return totals


def check_record(record: Record, required_checks: Iterable[str] = ()) -> Report:
    report = Report()
    timeline = Timeline(record)
    report.figures.update(
        nodes=len(timeline.node_racks), faults=len(timeline.faults), requests=len(record.requests),
        failed_requests=sum(request.status in (0, 503) for request in record.requests),
        saved_writes=sum(request.is_successful() for request in record.requests
                         if request.operation in ("put", "delete", "copy", "complete_upload")))
    statuses = [timeline.get_status(fault.injecting) for fault in timeline.faults]
    report.figures.update(
        faults_during_rebalance=sum(not is_rebalance_idle(status) for status in statuses),
        faults_during_lease=sum(bool(timeline.find_leased(fault.injecting))
                                for fault in timeline.faults))
    conditional_writes = [request for request in record.requests if request.condition]
    report.figures.update(
        saved_conditional_writes=sum(request.is_successful() for request in conditional_writes),
        false_conditions=sum(request.is_condition_false() for request in conditional_writes))
    report.figures.update({f"cache_{outcome}": read_count
                           for outcome, read_count in sorted(count_cache_reads(record).items())})
    refused_ids = check_refusals(record.requests, timeline, report)
    DataChecker(record.requests, refused_ids, report).check_requests()
    check_versions(record, report)
    check_progress(record.requests, timeline, report)
    check_decisions(record, timeline, report)
    check_granted_leases(record, timeline, report)
    RebuildChecker(record, timeline).check_rebuilds(report)
    check_map_history(record, timeline, report)
    check_rebalance(record, timeline, report)
    check_completion(record, timeline, report)
    for check in (*ALWAYS_REQUIRED_CHECKS, *required_checks):
        report.expect("coverage", report.examined_counts[check],
                      lambda: f"check={check} examined nothing")
    return report
