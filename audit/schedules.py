"""The fault schedules. They only act: the checker derives every expectation from the record."""

import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from audit.commands import Status, is_rebalance_idle, is_rebuilt
from audit.local_cluster import ActiveFault, LocalCluster
from audit.s3_client import BUCKET
from audit.session import Session
from audit.timeline import REPAIR_SECONDS


class Scenario:
    """Racks r01 to r05 have a monitor, and r13 is the destination of the rebalance."""

    def __init__(self, session: Session, cluster: LocalCluster) -> None:
        self.session = session
        self.cluster = cluster
        self.operator = session.operator

    def run_quick(self) -> None:
        cluster = self.cluster
        self._start_rebalance()
        rack = self._find_leader_rack()
        self._request_lease("--rack", rack)
        serviced = cluster.inject_signal("stop", cluster.list_names(rack=rack))
        killed = cluster.inject_signal("kill", cluster.list_names("node", "r07"))
        self._request_lease("--rack", "r08")
        time.sleep(2)
        cluster.revert_faults(serviced, killed)
        self._release_leases()
        monitors = cluster.inject_signal("pause", ["mon1", "mon2", "mon3"])
        self.operator.run_command("rebalance", "pause", "--timeout", "1s")
        time.sleep(7)
        cluster.revert_faults(monitors)

    def run_maintenance(self) -> None:
        cluster = self.cluster
        self._start_rebalance()
        rack = self._find_leader_rack()
        self._request_lease("--rack", rack)
        serviced = cluster.inject_signal("stop", cluster.list_names(rack=rack))
        frozen = cluster.inject_signal("pause", [cluster.choose_node("r07")])
        self._request_lease("--rack", "r08")  # The map still shows the frozen node as up.
        time.sleep(10)
        cluster.revert_faults(frozen, serviced)
        self._release_leases()

        racks = ["r06", "r07", "r08", "r09", "r10", "r11"]
        with ThreadPoolExecutor(len(racks)) as pool:
            grants = list(pool.map(lambda name: self._request_lease("--rack", name), racks))
        self._locate_recent_keys()
        racks.sort(key=dict(zip(racks, grants)).__getitem__, reverse=True)
        faults = [cluster.inject_signal("kill", cluster.list_names(rack=name))
                  for name in racks[:4]]  # The leased racks, and two more.
        time.sleep(8)
        cluster.revert_faults(*faults)
        self._release_leases()

        self.operator.require_command("rebalance", "pause")
        leader = cluster.inject_signal("kill", [self._find_leader()])
        time.sleep(6)
        cluster.revert_faults(leader)
        self.operator.require_command("rebalance", "resume")
        time.sleep(4)
        self.operator.require_command("rebalance", "cancel")
        self._lease_owners_of_one_key()
        time.sleep(5)
        self.operator.require_command("rebalance", "start")

    def run_partitions(self) -> None:
        cluster = self.cluster
        self._start_rebalance()
        self._request_lease("--rack", "r09")
        for direction, others in [("both", ["gw1", "operator"]), ("inbound", ["gw2"]),
                                  ("outbound", ["gw3"])]:
            rack = self._find_leader_rack()
            partition = cluster.inject_partition(cluster.list_names(rack=rack) + others, direction)
            if "operator" in others:
                self._request_lease("--rack", "r10", "--timeout", "3s")
            time.sleep(8)
            cluster.revert_faults(partition)
        leader = self._find_leader()
        majority = [name for name in cluster.list_names("monitor") if name != leader][:3]
        partition = cluster.inject_partition(
            [name for name in cluster.list_names() if name not in majority] + ["operator"])
        self.operator.run_command("maintenance", "release", "--rack", "r09", "--timeout", "3s")
        time.sleep(6)
        cluster.revert_faults(partition)
        time.sleep(6)
        cluster.revert_faults(cluster.inject_signal("kill", cluster.list_names()))
        time.sleep(6)

    def run_disks(self) -> None:
        cluster = self.cluster
        old_disks = cluster.list_names(rack="r02")
        self._start_rebalance()
        cluster.revert_faults(cluster.inject_disk_change(old_disks, cluster.save_disk))
        restore_time = time.monotonic() + 25  # Exceeds two advances of the write horizon.

        swapped = cluster.choose_node("r06")
        self._request_lease("--node", swapped)
        swap = cluster.inject_disk_change([swapped], cluster.replace_disk)
        cluster.revert_faults(swap, wait=False)
        time.sleep(4)
        self._release_leases()
        cluster.revert_faults(
            cluster.inject_disk_change([cluster.choose_node("r13")], cluster.replace_disk))
        cluster.wait_for_recovery([swapped])

        time.sleep(max(0, restore_time - time.monotonic()))
        self._request_lease("--rack", "r10")
        cluster.revert_faults(cluster.inject_disk_change(old_disks, cluster.restore_disk))
        self._release_leases()
        cluster.revert_faults(
            cluster.inject_disk_change([cluster.choose_node("r07")], cluster.truncate_segments),
            cluster.inject_disk_change([cluster.choose_node("r08")], cluster.delete_index))
        corruption = cluster.inject_corruption(
            cluster.list_names("node", "r11") + [cluster.choose_node("r12")])
        time.sleep(6)
        cluster.revert_faults(corruption)

    def run_timers(self) -> None:
        cluster = self.cluster
        self._start_rebalance()
        overrun, lost = cluster.choose_node("r06"), cluster.choose_node("r07")
        self._request_lease("--node", overrun, duration="20s")
        cluster.inject_signal("kill", [overrun])
        stall = cluster.inject_signal("pause", [cluster.choose_node("r08")])
        time.sleep(6)
        cluster.revert_faults(stall)
        cluster.revert_faults(cluster.inject_signal("kill", [self._find_leader()]))
        self._wait_for_rebuild(overrun)
        if len(cluster.list_names("node", "r07")) > 1:  # Otherwise too few racks would remain.
            cluster.inject_signal("kill", [lost])
            self._wait_for_rebuild(lost)
        self._request_lease("--rack", "r09", "--rack", "r10")
        self._locate_recent_keys()

    def run_outages(self) -> None:
        """Ten-piece writes, then 9 and 8 racks; a rebalance would give a group a 13th rack."""
        cluster = self.cluster
        time.sleep(3)
        faults = [cluster.inject_signal("kill", cluster.list_names("node", rack))
                  for rack in ("r06", "r07")]
        self._request_lease("--node", cluster.choose_node("r10"))
        time.sleep(REPAIR_SECONDS + 1)
        for action, rack in [("kill", "r08"), ("pause", "r09")]:
            faults.append(cluster.inject_signal(action, cluster.list_names("node", rack)))
            time.sleep(7)
        cluster.revert_faults(*faults)

        # The latest writes lack the pieces of r06 and r07 when the lease is requested.
        stall = cluster.inject_signal(
            "pause", cluster.list_names("node", "r06") + cluster.list_names("node", "r07"))
        time.sleep(2)
        cluster.revert_faults(stall, wait=False)
        self._request_lease("--rack", "r10", "--rack", "r11", "--wait")
        self._locate_recent_keys()
        cluster.wait_for_recovery(stall.targets)
        self._release_leases()

        monitors = cluster.inject_signal("kill", ["mon1", "mon2"])
        self._request_lease("--rack", "r03")
        time.sleep(3)
        third_monitor = cluster.inject_signal("kill", ["mon3"])
        time.sleep(7)
        cluster.revert_faults(monitors, third_monitor)

    def run_random(self) -> None:
        """Up to 4 overlapping faults that do not wait for recovery, among operator commands."""
        cluster, generator = self.cluster, self.cluster.random
        self._start_rebalance()
        faults: list[ActiveFault] = []
        deadline = time.monotonic() + 60
        with ThreadPoolExecutor(1) as pool:
            commands = pool.submit(self._issue_random_commands, deadline)
            while time.monotonic() < deadline:
                if len(faults) > generator.randrange(4):
                    cluster.revert_faults(faults.pop(generator.randrange(len(faults))), wait=False)
                else:
                    faults += self._inject_random_fault(faults)
                time.sleep(generator.expovariate(1))
            commands.result()
        cluster.revert_faults(*faults, wait=False)
        self._release_leases()
        cluster.wait_for_recovery(cluster.list_names())

    def run_monitors(self) -> None:
        """Short faults of monitors and gateways, on which the validation of cached reads relies."""
        cluster, generator = self.cluster, self.cluster.random
        self._start_rebalance()
        deadline = time.monotonic() + 55
        while time.monotonic() < deadline:
            fault = self._inject_monitor_fault()
            time.sleep(generator.choice([0.05, 0.5, 2]))
            cluster.revert_faults(fault, wait=False)
            time.sleep(generator.uniform(0.3, 1.5))
        cluster.wait_for_recovery(cluster.list_names())

    def finish_operations(self) -> None:
        """Releases the leases and lets the rebalance finish under load."""
        self._release_leases()
        if not is_rebalance_idle(self.operator.get_status()):
            self.operator.require_command("rebalance", "resume")
            self.operator.require_command("rebalance", "throttle", "unlimited")
            self.operator.wait_for_status("the end of the rebalance", is_rebalance_idle)

    def read_with_eight_pieces(self) -> None:
        """Reads every key without 4 racks, then without 4 others, which needs all 12 pieces."""
        for racks in (["r01", "r02", "r03", "r04"], ["r05", "r06", "r07", "r08"]):
            up_nodes = [node["name"] for node in self.operator.get_status()["nodes"]
                        if node["rack"] in racks and node["in"]]
            fault = self.cluster.inject_signal("kill", up_nodes)
            self.session.read_written_keys()
            self.cluster.revert_faults(fault)

    def _inject_random_fault(self, faults: list[ActiveFault]) -> list[ActiveFault]:
        cluster, generator = self.cluster, self.cluster.random
        rack = f"r{generator.randint(1, 13):02}"
        action = generator.choice(["kill", "kill", "pause", "stop", "partition", "disk_change"])
        gateway = generator.choice(cluster.list_names("gateway"))
        targets = generator.choice([
            cluster.list_names(rack=rack), cluster.list_names(rack=rack) + [gateway],
            [cluster.choose_node(rack)], [generator.choice(cluster.list_names("monitor"))],
            [gateway]])
        if action == "disk_change":  # A saved stripe survives the loss of two racks' pieces.
            targets = cluster.list_names(rack=generator.choice(["r06", "r07"]))
        if any(set(targets) & set(fault.targets) for fault in faults):
            return []
        if action == "disk_change":
            return [cluster.inject_disk_change(targets, self._change_disk_randomly)]
        if action != "partition":
            return [cluster.inject_signal(action, targets)]
        if any(fault.name.startswith("partition") for fault in faults):
            return []
        return [cluster.inject_partition(targets,
                                         generator.choice(["both", "inbound", "outbound"]))]

    def _inject_monitor_fault(self) -> ActiveFault:
        cluster, generator = self.cluster, self.cluster.random
        monitors = generator.sample(cluster.list_names("monitor"), generator.randint(1, 3))
        gateway = generator.choice(cluster.list_names("gateway"))
        if generator.random() < 0.6:
            return cluster.inject_signal(
                generator.choice(["kill", "pause"]),
                generator.choice([monitors, monitors, [gateway], [gateway, monitors[0]]]))
        racks = [name for monitor in monitors[:2]
                 for name in cluster.list_names(rack=cluster.get_rack(monitor))]
        return cluster.inject_partition(generator.choice([monitors[:2], racks + [gateway]]),
                                        generator.choice(["both", "inbound", "outbound"]))

    def _change_disk_randomly(self, node: str) -> None:
        cluster = self.cluster
        change_version = cluster.restore_disk if cluster.has_saved_disk(node) else cluster.save_disk
        cluster.random.choice([change_version, change_version, cluster.replace_disk,
                               cluster.truncate_segments, cluster.delete_index])(node)

    def _issue_random_commands(self, deadline: float) -> None:
        generator = self.cluster.random
        while time.monotonic() < deadline:
            selection = ("--rack", f"r{generator.randint(1, 12):02}", "--timeout", "5s")
            if self._request_lease(*selection):
                time.sleep(generator.uniform(1, 4))
            self.operator.run_command("maintenance", "release", *selection)
            self.operator.run_command("rebalance", generator.choice(["pause", "resume", "resume"]),
                                      "--timeout", "5s")
            time.sleep(generator.uniform(1, 3))

    def _start_rebalance(self) -> None:
        """Throttles it to outlast the schedule."""
        self.cluster.add_rack()
        time.sleep(4)
        planned_bytes = self.operator.require_command("rebalance", "plan")["total_bytes"]
        self.operator.require_command("rebalance", "start", "--throttle",
                                      f"{max(8, planned_bytes // 1024 // 40)}KiB/s")

    def _request_lease(self, *selection: str, duration: str = "600s") -> bool:
        return self.operator.run_command(
            "maintenance", "request", *selection, "--duration", duration).exit_status == 0

    def _release_leases(self) -> None:
        leases = self.operator.require_command("maintenance", "list")["leases"]
        if leases:
            self.operator.require_command(
                "maintenance", "release",
                *(argument for lease in leases for argument in ("--node", lease["node"])))

    def _locate_recent_keys(self) -> None:
        keys = self.session.workload.list_recent_keys(3)
        with ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda key: self.operator.run_command("object", "locate", BUCKET, key),
                          self.cluster.random.sample(keys, min(48, len(keys)))))

    def _lease_owners_of_one_key(self) -> None:
        locate = ("object", "locate", BUCKET, "warm/00")
        for piece in self.operator.require_command(*locate)["pieces"][:3]:
            self._request_lease("--node", piece["node"])
            self.operator.require_command(*locate)
        self._release_leases()

    def _wait_for_rebuild(self, name: str) -> None:
        def is_node_rebuilt(status: Status) -> bool:
            return any(node["name"] == name and is_rebuilt(status, node)
                       for node in status["nodes"])

        self.operator.wait_for_status(f"the rebuild of node={name}", is_node_rebuilt)

    def _find_leader(self) -> str:
        return str(self.operator.get_status()["monitors"]["leader"])

    def _find_leader_rack(self) -> str:
        return self.cluster.get_rack(self._find_leader())


@dataclass
class Schedule:
    run: Callable[[Scenario], None]
    required_checks: list[str]  # Each must have examined something, or the run proves nothing.
    settings: list[str] = field(default_factory=list)
    needs_network_namespace: bool = False


SCHEDULES = {
    "quick": Schedule(Scenario.run_quick, ["minority_write", "unsafe_lease", "safe_lease"]),
    "maintenance": Schedule(Scenario.run_maintenance, [
        "unsafe_lease", "safe_lease", "pieces_after_grant", "read_with_eight_pieces",
        "rebalance_halt", "rebalance_throttle", "rebalance_share"]),
    "partitions": Schedule(Scenario.run_partitions, ["minority_write", "minority_command"],
                           needs_network_namespace=True),
    # The short write horizon makes checkpoints collect tombstones that the old disks lack.
    "disks": Schedule(Scenario.run_disks, ["rebuild_traffic"], ["max_write_duration=10s"]),
    "timers": Schedule(Scenario.run_timers, ["rebuild_time", "rebuild_traffic", "safe_lease"],
                       ["down_out_timeout=15s", "urgent_down_out_timeout=15s",
                        "lease_grace_period=15s"]),
    "outages": Schedule(Scenario.run_outages, [
        "nine_node_write", "minority_write", "unsafe_lease", "pieces_after_grant",
        "read_with_eight_pieces"]),
    "monitors": Schedule(Scenario.run_monitors, [], ["max_write_duration=20s"],
                         needs_network_namespace=True),
    "random": Schedule(Scenario.run_random, [], ["max_write_duration=20s"],
                       needs_network_namespace=True),
}
