"""The maintenance cycle: a rack is serviced under S3 load while a rebalance fills a new rack."""

import time
from collections.abc import Callable
from dataclasses import dataclass, field

from harness.cluster import CommandError, JsonObject, LocalCluster, wait_until
from harness.host_probe import HostProbe, HostWindow
from harness.load import LoadOptions, preload_objects, start_load

FULL_CYCLE_S = 90
# The schedule, in seconds of the full cycle. A shorter cycle scales it.
LEASE_TIME_S = 3
RACK_STOP_DURATION_S = 40
FREEZE_DELAY_S = 5
FREEZE_DURATION_S = 30
SECOND_LEASE_DURATION_S = 5
REFUSED_EXIT_STATUS = 3


@dataclass(frozen=True)
class CycleOptions:
    load: LoadOptions
    rate: float  # Requests per second; 0 is a closed loop.
    duration_s: float = FULL_CYCLE_S
    takes_leader_rack: bool = False
    kills_processes: bool = False  # Instead of stopping the rack and freezing the node.


@dataclass
class CycleResult:
    load_report: JsonObject = field(default_factory=dict)
    host_windows: list[HostWindow] = field(default_factory=list)
    planned_bytes: int = 0
    moved_bytes: int = 0  # When the load ended.
    traffic: JsonObject = field(default_factory=dict)
    grant_durations_s: list[float] = field(default_factory=list)
    refusal_duration_s: float = 0  # Of a lease for two more racks.
    step_times_s: dict[str, float] = field(default_factory=dict)
    # From the start of the rack's processes until every stripe has 12 pieces.
    recovery_duration_s: float = 0
    # Likewise for each node of the rack, in ascending order.
    catch_up_durations_s: list[float] = field(default_factory=list)
    steps_end_s: float = 0  # When the last maintenance step ended, from the start of the load.
    has_audit_passed: bool = False


class MaintenanceCycle:
    """Runs the cycle once on a fresh cluster. A refused lease raises CommandError."""

    def __init__(
        self, cluster: LocalCluster, options: CycleOptions, report_step: Callable[[str], None]
    ) -> None:
        self._cluster = cluster
        self._options = options
        self._report_step = report_step
        self._result = CycleResult()
        self._start_time = 0.0

    def run_cycle(self) -> CycleResult:
        cluster, options, result = self._cluster, self._options, self._result
        self._report_step("Writing the initial objects through the S3 API.")
        preload_report = preload_objects(cluster, options.load)
        preload = preload_report["preload"]
        self._report_step(f"Wrote {preload['count']:,} objects at {preload['ops_per_s']:,.0f}/s.")
        racks = sorted({node["rack"] for node in cluster.list_processes("node")})
        self._prepare_rebalance()

        arguments = (
            "--skip-preload",
            "--verify-after",
            "--phase-timeout=1h",
            f"--rate={options.rate}",
            f"--duration={options.duration_s}",
        )
        probe = HostProbe(cluster.directory)
        with start_load(cluster, options.load, *arguments) as load, probe:
            load.wait_for_timed_phase()
            probe.start_sampling(options.duration_s)
            self._start_time = time.monotonic()
            cluster.run_command("rebalance", "start")
            self._report_timed_step("The load and the rebalance are running.")
            self._service_racks(racks, preload_report["hottest_key"])
            result.steps_end_s = self._get_elapsed_s()
            self._sleep_until(options.duration_s)
            result.moved_bytes = cluster.get_status()["rebalance"]["moved_bytes"]
            self._report_timed_step("The load has ended. Reading every object back.")
            result.load_report = load.wait_for_report()
        result.host_windows = probe.windows

        self._report_step("Waiting for the rebalance to finish, then auditing every piece.")
        # The writes of the load have added to the planned bytes.
        cluster.run_command("rebalance", "throttle", "unlimited")
        wait_until(
            lambda: bool(cluster.get_status()["rebalance"]["state"] == "idle"),
            "the rebalance has finished",
            timeout_s=10 * options.duration_s,
        )
        audit = cluster.run_command("audit", "--timeout", "10m", check=False)
        self._report_step((audit.stdout + audit.stderr).strip())
        result.has_audit_passed = audit.returncode == 0
        result.traffic = cluster.get_status()["traffic"]
        return result

    def _prepare_rebalance(self) -> None:
        self._cluster.run_local("add-rack")
        # The plan is estimated from the sizes in the heartbeats, which follow the last write.
        time.sleep(2)
        planned_bytes = self._cluster.query_json("rebalance", "plan")["total_bytes"]
        rate = max(1, round(planned_bytes / self._options.duration_s))
        self._cluster.run_command("rebalance", "throttle", f"{rate}B/s")
        self._result.planned_bytes = planned_bytes
        self._report_step(
            f"Added an empty rack. The rebalance will move {planned_bytes / 1e6:,.1f} MB to it, "
            f"throttled to {rate / 1e6:,.2f} MB/s."
        )

    def _service_racks(self, racks: list[str], hottest_key: str) -> None:
        cluster = self._cluster
        scale = self._options.duration_s / FULL_CYCLE_S
        self._sleep_until(LEASE_TIME_S * scale)
        rack = self._select_rack()
        frozen_node = self._select_loaded_node(hottest_key, rack)
        self._record_step("lease")
        self._request_lease(rack)

        is_crash = self._options.kills_processes
        self._record_step("rack stops")
        cluster.run_local("kill" if is_crash else "stop", "--rack", rack)
        stop_time_s = self._get_elapsed_s()
        role = "the monitor leader" if self._options.takes_leader_rack else "its monitor"
        self._report_timed_step(f"Stopped rack {rack} and {role}: 11 of 12 pieces are online.")
        self._sleep_until(stop_time_s + FREEZE_DELAY_S * scale)
        self._record_step("node fails")
        cluster.run_local("kill" if is_crash else "pause", "--node", frozen_node)
        verb = "Killed" if is_crash else "Froze"
        self._report_timed_step(f"{verb} node {frozen_node}, unannounced: its stripes have 10.")
        time.sleep(FREEZE_DURATION_S * scale)
        self._request_unsafe_lease([name for name in racks if name != rack][:2])
        self._record_step("node returns")
        cluster.run_local("start" if is_crash else "resume", "--node", frozen_node)
        self._report_timed_step(f"Resumed node {frozen_node}.")

        self._sleep_until(stop_time_s + RACK_STOP_DURATION_S * scale)
        self._report_timed_step(f"Starting rack {rack}, which fetches the writes that it missed.")
        self._record_step("rack returns")
        return_time = time.monotonic()
        cluster.run_local("start", "--rack", rack)
        self._wait_for_catch_up(rack, return_time)
        cluster.run_command("maintenance", "release", "--rack", rack)
        self._report_timed_step(f"Every stripe has 12 pieces again. Released rack {rack}.")

        next_rack = racks[(racks.index(rack) + 1) % len(racks)]
        self._record_step("next lease")
        self._request_lease(next_rack)
        time.sleep(SECOND_LEASE_DURATION_S * scale)
        cluster.run_command("maintenance", "release", "--rack", next_rack)
        self._report_timed_step(f"Released rack {next_rack}.")

    def _select_rack(self) -> str:
        leader = self._cluster.get_status()["monitors"]["leader"]
        return next(
            str(monitor["rack"])
            for monitor in self._cluster.list_processes("monitor")
            if (monitor["name"] == leader) == self._options.takes_leader_rack
        )

    def _select_loaded_node(self, hottest_key: str, excluded_rack: str) -> str:
        """Returns the owner of the first data slot of `hottest_key` outside `excluded_rack`."""
        location = self._cluster.query_json(
            "object", "locate", self._options.load.bucket, hottest_key
        )
        return next(
            str(piece["node"]) for piece in location["pieces"] if piece["rack"] != excluded_rack
        )

    def _request_lease(self, rack: str) -> None:
        request_time = time.monotonic()
        self._cluster.run_command("maintenance", "request", "--rack", rack, "--duration", "30m")
        duration_s = time.monotonic() - request_time
        self._result.grant_durations_s.append(duration_s)
        self._report_timed_step(f"Rack {rack} got a maintenance lease in {duration_s:.2f} s.")

    def _request_unsafe_lease(self, racks: list[str]) -> None:
        request_time = time.monotonic()
        selectors = [f"--rack={rack}" for rack in racks]
        request = self._cluster.run_command(
            "maintenance", "request", *selectors, "--duration=30m", check=False
        )
        self._result.refusal_duration_s = time.monotonic() - request_time
        if request.returncode != REFUSED_EXIT_STATUS:
            raise CommandError(request)
        self._report_timed_step(f"A lease for racks {' and '.join(racks)} was refused as unsafe.")

    def _wait_for_catch_up(self, rack: str, return_time: float) -> None:
        durations_s: dict[str, float] = {}

        def has_caught_up() -> bool:
            """Ignores the new rack's nodes, whose switches in progress count as catching up."""
            nodes = self._cluster.get_status()["nodes"]
            is_complete = {node["name"]: node["up"] and not node["catching_up"] for node in nodes}
            for node in nodes:
                if node["rack"] == rack and is_complete[node["name"]]:
                    durations_s.setdefault(node["name"], time.monotonic() - return_time)
            new_rack = max(node["rack"] for node in nodes)
            return all(is_complete[node["name"]] for node in nodes if node["rack"] != new_rack)

        # Each poll starts a process, which takes a CPU from the nodes that are pinned to it.
        wait_until(has_caught_up, "every node has caught up", timeout_s=600, interval_s=0.5)
        self._result.recovery_duration_s = time.monotonic() - return_time
        self._result.catch_up_durations_s = sorted(durations_s.values())

    def _record_step(self, name: str) -> None:
        self._result.step_times_s[name] = self._get_elapsed_s()

    def _get_elapsed_s(self) -> float:
        return time.monotonic() - self._start_time

    def _sleep_until(self, elapsed_s: float) -> None:
        time.sleep(max(0.0, elapsed_s - self._get_elapsed_s()))

    def _report_timed_step(self, message: str) -> None:
        self._report_step(f"[{self._get_elapsed_s():5.1f} s] {message}")
