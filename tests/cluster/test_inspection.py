"""`object locate` and the audit name exactly what is absent or lost."""

import json
import os
import signal

from harness.cluster import wait_until
from support.objects import KIB, MIB
from support.observed_cluster import EXIT_FAILURE, ObservedCluster, list_health_codes


def test_locate_reports_no_absence_without_a_read_quorum(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    assert cluster.query_json("object", "locate", objects.bucket, "other")["exists"] is False
    names = [node["name"] for node in cluster.list_processes("node")]
    for killed_names in (names[:5], names[5:]):
        cluster.control_processes("kill", *killed_names)
        arguments = ("object", "locate", objects.bucket, "key", "--json")
        result = cluster.run_command(*arguments, check=False)
        assert result.returncode == EXIT_FAILURE
        assert json.loads(result.stdout)["exists"] is None


def test_lost_part_is_not_reported_as_its_object(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    upload = {"Bucket": objects.bucket, "Key": "key"}
    upload["UploadId"] = objects.client.create_multipart_upload(**upload)["UploadId"]
    objects.client.upload_part(**upload, PartNumber=3, Body=os.urandom(5 * MIB))
    cluster.verify_full_redundancy()
    for node in cluster.list_processes("node")[:5]:
        path = max(cluster.list_segment_files(node["name"]), key=lambda path: path.stat().st_size)
        with path.open("r+b") as file:
            os.pwrite(file.fileno(), bytes(200_000), 200_000)
            os.fsync(file.fileno())
    audit = json.loads(cluster.run_command("audit", "--json", check=False).stdout)
    assert audit["lost_objects"] == []
    assert audit["lost_parts"] == [
        {"bucket": objects.bucket, "key": "key", "upload_id": upload["UploadId"], "part_number": 3}
    ]
    status = cluster.wait_for_status(
        lambda status: "OBJECTS_LOST" in list_health_codes(status), "the status has the loss"
    )
    assert f"part 3 of upload {upload['UploadId']}" in str(status["health_checks"])
    objects.verify_objects()


def test_log_of_a_crashed_daemon_ends_with_its_signal(cluster: ObservedCluster) -> None:
    os.kill(cluster.get_process("gw1")["pid"], signal.SIGALRM)
    cluster.stopped_names.add("gw1")
    expected_line = f"launcher: the process ended with signal={signal.SIGALRM.value}\n"
    wait_until(lambda: cluster.read_log("gw1").endswith(expected_line), "the log has it", 20)
