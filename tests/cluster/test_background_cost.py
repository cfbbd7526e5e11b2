"""The space, reads and bandwidth that re-encodings, moves and repairs take."""

import contextlib

from harness.cluster import wait_until
from support.firewall import Firewall
from support.link_rate import limit_incoming_rate, read_queue_counters
from support.objects import KIB, MIB
from support.observed_cluster import ClusterFactory
from support.process_usage import count_node_read_bytes
from support.s3_client import BUCKET, HttpClient

DATA_PIECE_COUNT = 8
NODE = "r08n01"


def test_reencoding_leaves_space_for_clients(start_cluster: ClusterFactory) -> None:
    cluster = start_cluster("--monitors=1", "--groups=4", "--node-capacity=48MiB")
    objects = cluster.create_objects()
    upload = {"Bucket": BUCKET, "Key": "video"}
    upload["UploadId"] = objects.client.create_multipart_upload(**upload)["UploadId"]
    parts = []
    for number in range(1, 43):  # Fills 55% of each node.
        response = objects.client.upload_part(**upload, PartNumber=number, Body=bytes(5 * MIB))
        parts.append({"PartNumber": number, "ETag": response["ETag"]})
    objects.client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
    objects.put_object("note", 64 * KIB)
    cluster.run_command("config", "set", "reencode_bytes_per_second", "64MiB/s")
    cluster.run_command("config", "set", "reencode_delay", "1s")
    client = HttpClient(cluster.read_description())

    def is_put_refused() -> bool:
        return client.send_request("PUT", f"/{BUCKET}/note", bytes(64 * KIB)).status == 507

    is_refused = False
    with contextlib.closing(client.connection), contextlib.suppress(TimeoutError):
        is_refused = wait_until(is_put_refused, "a PUT gets 507", 20, 0.25)
    cluster.control_processes("kill")
    assert not is_refused, "a PUT of 64 KiB got 507 during the re-encoding"


def test_catch_up_stores_most_of_what_its_link_carries(
    start_cluster: ClusterFactory, firewall: Firewall
) -> None:
    object_count, object_size = 24, 4 * MIB
    missed_bytes = object_count * object_size // DATA_PIECE_COUNT
    cluster = start_cluster("--monitors=1", "--groups=64")
    objects = cluster.create_objects()
    cluster.request_lease(NODE)
    cluster.control_processes("stop", NODE)
    objects.put_objects("missed", [object_size] * object_count)
    limit_incoming_rate(cluster.get_process(NODE)["host"], MIB, queue_duration_s=0.005)
    cluster.control_processes("start", NODE)
    # The link needs 12 s for the missed pieces.
    wait_until(
        lambda: cluster.get_traffic("catch_up_bytes") >= missed_bytes
        or read_queue_counters()["bytes"] >= 4 * missed_bytes,
        "the catch-up has ended or has collapsed", 120, 0.5,
    )
    assert read_queue_counters()["bytes"] < 2 * missed_bytes


def test_move_reads_a_linked_piece_once(start_cluster: ClusterFactory) -> None:
    object_size = 32 * MIB
    cluster = start_cluster("--monitors=1", "--groups=4", "--racks=13")
    objects = cluster.create_objects()
    objects.put_object("template", object_size)
    for index in range(40):
        objects.client.copy_object(Bucket=BUCKET, Key=str(index), CopySource=f"{BUCKET}/template")
    cluster.wait_until_caught_up()
    owner = cluster.query_json("object", "locate", BUCKET, "template")["pieces"][3]["node"]
    initial_bytes = count_node_read_bytes(cluster)
    cluster.run_command("node", "drain", owner, "--wait", "--timeout=10m")
    read_bytes = count_node_read_bytes(cluster) - initial_bytes
    moved_bytes = object_size // DATA_PIECE_COUNT
    assert read_bytes < 20 * moved_bytes, f"{read_bytes=} for {moved_bytes=}"
