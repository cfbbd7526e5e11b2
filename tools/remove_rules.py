"""Removes one protocol rule at a time from a copy of the sources, and runs the cluster simulation.

Exits with status 1 unless a test detects every removal. The copy is in build/remove-rules.
"""

import argparse
import collections
import os
import re
import subprocess
import sys
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
COPY = REPOSITORY / "build" / "remove-rules"


@dataclass(frozen=True)
class Removal:
    path: str
    old_text: str  # Every occurrence is replaced.
    new_text: str  # "{}" stands for `old_text`.
    # The directed scenarios that must detect it, if the random seeds reach the rule too rarely.
    scenario_filter: str = ""


FEEDS = "src/object/cache/announcement_feeds.cc"
WINDOW = "src/object/cache/feed_window.cc"
COPY_TABLE = "src/node/copies/copy_table.cc"
WITNESS = "src/object/cache/witness_validator.cc"
READ = "src/object/read/quorum_read.cc"
CACHED_READ = "src/object/cache/cached_read.cc"
WRITE = "src/object/write/staged_write.cc"
ARRIVAL = "src/object/write/arrival_order.cc"
TWO_ROUND = "src/object/write/two_round_write.cc"
KEY_HISTORY = "src/node/services/key_history_table.cc"
BUCKET_ARRIVALS = "src/monitor/services/bucket_arrival_table.cc"
PAXOS_DRIVER = "src/object/consensus/paxos_driver.cc"
OWNER_DATES = "src/store/index/log_applier_dates.cc"
DATES = "src/record/version_date.cc"
GATEWAYS = "src/monitor/leader/reachability_tracker.cc"
LINK_SCENARIOS = "UnreachableNodeTest.*:GatewayReadinessTest.*"
WITNESS_SERVICE = "src/monitor/services/witness_service.cc"

REMOVALS = {
    "fence": Removal(
        "src/node/shard_table.cc",
        "get_changed_epoch() == header.changed_epoch",
        "get_changed_epoch() > 0",
    ),
    "barrier": Removal(
        "src/node/reconciliation/reconciler.cc",
        "DODECA_CO_RETURN_IF_ERROR(co_await puller_.pull_for_barrier(",
        "shard.finish_barrier(epoch); co_return Status(); {}",
    ),
    "probe": Removal(WRITE, "DODECA_CO_RETURN_IF_ERROR(co_await probe_result_);", ""),
    "write-back": Removal(READ, "if (resolver_.needs_write_back())", "if (false)"),
    "sync": Removal(
        "src/node/reconciliation/reconciler.cc",
        "DODECA_CO_RETURN_IF_ERROR(co_await puller_.pull_for_sync(",
        "if (!table_.has_synced_as_owner(shard)) {}",
    ),
    "verification": Removal(
        "src/node/reconciliation/reconciler.cc",
        "if (!is_complete",
        "{} && map->get_slot(shard->id).previous_holder == kNoNode",
    ),
    "promise-check": Removal(
        "src/object/consensus/ballot_registers.cc",
        "*highest_ballot == own_ballot_",
        "true",
        "*ConcurrentIncrements*",
    ),
    "completion": Removal(
        PAXOS_DRIVER, "!is_pending && !*tombstone", "!*tombstone", "ConditionalWriteTest.*"
    ),
    "part-check": Removal(
        "src/object/consensus/commands/completion.cc",
        "DODECA_CO_RETURN_IF_ERROR(co_await part_check_);",
        "",
        "*PausedCompletionDiscards*",
    ),
    "part-listing": Removal(
        "src/object/multipart/closed_upload_detection.cc",
        "blobs == accepted_blobs_",
        "true",
        "*DiscardsNoListedPart",
    ),
    "void-write": Removal(
        PAXOS_DRIVER,
        "paxos_.check_write_not_void(proposer_.record.id)",
        "Status()",
        "*OutlastsItsStage*",
    ),
    "abort": Removal(
        "src/object/consensus/commands/abort.cc",
        "proposer.paxos.set_aborted_upload(upload_id_);",
        "std::ignore = proposer;",
        "*EitherAPaused*",
    ),
    "announcement": Removal(WRITE, "(deadline, compute_key_hash(record_.key))", "(deadline)"),
    "announcement-order": Removal(
        WRITE, "== kAnnouncementQuorum", "{} - 1", "*ValidationDuringTheStage*"
    ),
    "arrival-order": Removal(ARRIVAL, "requester_ != nullptr", "false", "*AbandonedWriteTest*"),
    "arrival-proof": Removal(
        ARRIVAL, "kProofOwnerCount = 7", "kProofOwnerCount = 2", "*TwoOwnersReceiveLate"
    ),
    "arrival-margin": Removal(
        ARRIVAL, "arrival.max_time - arrival.estimated_time", "({}) * 0", "*ArrivalIsUncertain"
    ),
    "arrival-pending": Removal(
        ARRIVAL, "summary->pending_count >= kSuspicionOwnerCount", "false", "*IsOnlyStaged"
    ),
    "arrival-dates": Removal(
        ARRIVAL, "summary.informed_count < kProofOwnerCount", "false", "*IsJudgedByDates*"
    ),
    "arrival-horizon": Removal(ARRIVAL, "return age >", "return false && age >", "*AndForgotten"),
    "arrival-queue": Removal(ARRIVAL, "preceded_count <", "{} 100 +", "*ContendedKey*"),
    "arrival-overtaking": Removal(KEY_HISTORY, "|= !is_running", "= false", "*CommitInTransit*"),
    "arrival-failure": Removal(KEY_HISTORY, "(query.has_failed)", "(false)", "*ThatHasFailed"),
    "arrival-tag-revision": Removal(ARRIVAL, "= effect.keeps_tags", "= false", "*LongSelfCopy*"),
    "arrival-bucket": Removal(BUCKET_ARRIVALS, "< latest.min_time", "< -1h", "*BucketChange*"),
    "arrival-election": Removal(BUCKET_ARRIVALS, "Election = 2s", "Election = 1h", "*ItsElection"),
    "arrival-repeated-query": Removal(ARRIVAL, "(is_first_query &&", "{} false &&", "*HasHeld"),
    "request-age": Removal(
        KEY_HISTORY, "request_age.value_or(0s)", "{} * 0", "*DelayedWriteTest*"
    ),
    "tag-proposal": Removal(KEY_HISTORY, "(!write.proposal)", "(true)", "*Abandoned*"),
    "overwritten-write-back": Removal(
        TWO_ROUND, "!(*latest)->is_saved", "false", "*SavesTheLaterVersion*"
    ),
    "staged-write": Removal(
        CACHED_READ, " && !latest->has_staged_writes", "", "*ValidationDuringTheStage*"
    ),
    "clean-mark": Removal(
        CACHED_READ,
        "clean_mark_ = mark;",
        "clean_mark_ = feeds_.make_clean_mark(*context_.connection.get_map());",
        "*WriteDuringAValidation*",
    ),
    "copy-cursors": Removal(
        CACHED_READ, "std::move(cursors)", "feeds_.list_cursors()", "*ValidationOfACopy*"
    ),
    "date-of-predecessor": Removal(
        DATES,
        "std::max(attributes.modification_time, min_date)",
        "(void(min_date), attributes.modification_time)",
    ),
    "date-of-lower-version": Removal(
        OWNER_DATES,
        "derive_raised_record(record, *highest_record.version)",
        "std::nullopt",
        "*ResurfacedWriteDateTest*:*PartialKnowledgeDateTest*",
    ),
    "date-of-late-version": Removal(
        OWNER_DATES,
        "raise_stored_date(shard, key, highest_record, *record.version);",
        "",
        "*ResurfacedWriteDateTest*:*PartialKnowledgeDateTest*",
    ),
    "date-after-notice": Removal(
        OWNER_DATES, "derive_raised_record(record, *stored_record->version)", "std::nullopt"
    ),
    "date-merge": Removal(
        "src/object/read/version_resolver.cc",
        "key_.kind == KeyKind::kObject",
        "false",
        "*ReadMergesTheDate*",
    ),
    "date-cache": Removal(
        READ, "policy == CachePolicy::kValidate", "({} || true)", "*CachedObjectIsModified*"
    ),
    "date-pull": Removal(
        "src/node/reconciliation/record_puller.cc",
        "is_write_outdated(summarize_write((*local)->record), remote)",
        "(*local)->record.get_state() < remote.state",
        "*DateReconciliationTest*",
    ),
    "date-format-3": Removal(
        DATES, "attributes.modification_time - date != kPackedFraction", "true"
    ),
    "gateway-reachability": Removal(
        "src/map/reachability.cc", "if (!has_unreachable_nodes()) return", "return", LINK_SCENARIOS
    ),
    "gateway-probe": Removal(
        GATEWAYS, "entry.second.completed_probe.start_time < min_time", "false", LINK_SCENARIOS
    ),
    "gateway-discovery": Removal(
        GATEWAYS, "if (is_discovering(now)) return true;", "", LINK_SCENARIOS
    ),
    "gateway-exclusion": Removal(GATEWAYS, "better_count > 0", "false", LINK_SCENARIOS),
    "gateway-withdrawal": Removal(
        "src/monitor/leader/barrier_driver.cc",
        "!reachability.has_unreachable_nodes()",
        "true",
        LINK_SCENARIOS,
    ),
    "gateway-steady-node": Removal(GATEWAYS, "!is_running(node)", "!is_running", LINK_SCENARIOS),
    "dirty": Removal(FEEDS, "get_announcement_time(read.key_hash) >= mark.time", "false"),
    "feed-start": Removal(
        FEEDS, "feed.start_time > mark.time || ", "", "*RestartedMonitorDoesNot*"
    ),
    "feed-process": Removal(
        FEEDS,
        "->start_time = now",
        "->start_time = std::min(feed->start_time, now)",
        "*RestartedMonitorDoesNot*",
    ),
    "feed-gap": Removal(
        FEEDS,
        "feed->window.is_discontinuous(*response)",
        "response->cursor.process_id != feed->window.get_end().process_id",
        "*DroppedAnnouncement*",
    ),
    "feed-majority": Removal(
        FEEDS, "majority = get_majority()", "{} - 1", "*RestartedMonitorDoesNot*"
    ),
    "round-after-read": Removal(FEEDS, "= *read.start_time;", "= 0;"),
    "voter-confirmation": Removal(
        WITNESS_SERVICE,
        "map->header.witness_epoch <= request.witness_epoch",
        "true",
        "*QuorumOfFormerVoters*",
    ),
    "unapplied-entries": Removal(
        WITNESS_SERVICE, "commands->empty()", "commands", "*WitnessDoesNotConfirmReplacedOwners"
    ),
    "seal-check": Removal(WITNESS, "state.is_unsealed &&", "", "*OldMajorityValidatesNo*"),
    "seal": Removal(WITNESS, " && !response.is_sealed", "", "*SealedOwnersFail*"),
    "witness-fence": Removal(
        "src/map/map_changes.cc", "map.header.fence_epoch = ", "", "*CannotAnnounceToFormerVoters*"
    ),
    "mark-epoch": Removal(
        FEEDS, "mark.witness_epoch != witness_epoch_", "false", "*MarkOfFormerVoters*"
    ),
    "copy-dirty": Removal(WINDOW, "announcement.key_hash == key_hash", "false", "*CopyScenario*"),
    "copy-gap": Removal(
        WINDOW, "start_position_ = end_.position;", "", "*DoesNotAdvanceTheMarkOverAGap"
    ),
    "copy-announcement": Removal(
        COPY_TABLE, "cursor.position <= position", "{} && false", "*PastAWriteOfItsKey"
    ),
    "copy-delayed-mark": Removal(
        COPY_TABLE, "!feed->is_clean_since(cursor, key_hash)", "false", "*DelayedMarkDoesNot*"
    ),
    "copy-tag": Removal(COPY_TABLE, "entry->tag == tag", "entry->tag <= tag", "*MarkOfAHigher*"),
    "commit-staged": Removal(
        "src/object/cache/commit_validation.h",
        " && response.is_free_of_stages",
        "",
        "*CommitBesideAStagedWrite*",
    ),
    "witness-upgrade": Removal(
        "src/monitor/state/commands.cc",
        "advance_witness_epoch(context.map);",
        "",
        "UpgradeTest.FencesEveryGroup",
    ),
    "unrecorded-return": Removal(
        "src/map/upgrade_state.cc",
        "return map.header.feature_version < kFeatureVersion4",
        "{} && false",
        "*UnrecordedReturn*",
    ),
    "old-checkpoint": Removal(
        "src/map/upgrade_state.cc", "groups.push_back(group);", "continue;", "*OldCheckpoint*"
    ),
}


def copy_sources() -> None:
    COPY.mkdir(parents=True, exist_ok=True)
    archive = subprocess.check_output(["git", "archive", "HEAD"], cwd=REPOSITORY)
    subprocess.run(["tar", "--extract", "--touch"], input=archive, cwd=COPY, check=True)
    command = ["cmake", "--preset", "release", "-DCMAKE_CXX_COMPILER_LAUNCHER=ccache"]
    subprocess.run(command, cwd=COPY, check=True, stdout=subprocess.DEVNULL)


def apply_removal(removal: Removal, source: str) -> str:
    if removal.old_text not in source:
        sys.exit(f"path={removal.path} does not contain old_text={removal.old_text!r}")
    return source.replace(removal.old_text, removal.new_text.format(removal.old_text))


def find_violations(scenario_filter: str, seed_count: int, thread_count: int) -> list[str]:
    """Builds the copy, and returns each failed scenario's name or each failed seed's message."""
    command = ["ninja", "--quiet", "-C", "build/release", f"-j{thread_count}", "cluster_simulation"]
    subprocess.run(command, cwd=COPY, check=True, stdout=sys.stderr)
    variables = {"DODECA_SEED_COUNT": str(seed_count), "DODECA_THREAD_COUNT": str(thread_count)}
    result = subprocess.run(
        [
            COPY / "build/release/cluster_simulation",
            f"--gtest_filter={scenario_filter or '*RandomRunTest*'}",
        ],
        env=os.environ | variables,
        stdout=subprocess.PIPE,
        text=True,
    )
    if result.returncode < 0:
        sys.exit(f"the simulation ended with signal={-result.returncode}")
    pattern = r"^\[  FAILED  \] ([^ ,]+).* ms\)$" if scenario_filter else r"^seed=\d+: (.*)$"
    return re.findall(pattern, result.stdout, re.MULTILINE)


def check_removal(name: str, seed_count: int, thread_count: int) -> bool:
    """Prints the violations by kind, and returns whether there are any."""
    removal = REMOVALS[name]
    path = COPY / removal.path
    source = path.read_text()
    path.write_text(apply_removal(removal, source))
    try:
        violations = find_violations(removal.scenario_filter, seed_count, thread_count)
    finally:
        path.write_text(source)
    unit = "scenarios" if removal.scenario_filter else f"of {seed_count} seeds"
    print(f"{name}: {len(violations)} {unit} fail", flush=True)
    kinds = collections.Counter(re.split(r"\w+=", message)[0] for message in violations)
    for kind, count in kinds.most_common():
        print(f"{count:8} {kind}", flush=True)
    return bool(violations)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--rule", action="append", choices=REMOVALS, help="default: all")
    parser.add_argument("--seed-count", type=int, default=200)
    parser.add_argument("--thread-count", type=int, default=os.cpu_count())
    arguments = parser.parse_args()
    copy_sources()
    names = arguments.rule or list(REMOVALS)
    for name in names:  # An outdated old_text ends the run before the first build.
        apply_removal(REMOVALS[name], (COPY / REMOVALS[name].path).read_text())
    results = [check_removal(name, arguments.seed_count, arguments.thread_count) for name in names]
    sys.exit(0 if all(results) else 1)


if __name__ == "__main__":
    main()
