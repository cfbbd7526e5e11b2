"""The promises of docs/dates.md hold while a PUT is delayed beside conditional writes."""

import threading
import time
import uuid
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, HttpClient

KEY_COUNT = 8
PAUSE_COUNT = 3
PAUSE_DURATION_S = 2.5


def parse_date(text: str) -> float:
    return datetime.strptime(text.replace("GMT", "+0000"), "%a, %d %b %Y %H:%M:%S %z").timestamp()


def overwrite_until_stopped(client: HttpClient, path: str, stopped: threading.Event) -> None:
    while not stopped.is_set():
        client.send_request("PUT", path, uuid.uuid4().bytes)


def check_dates_until_stopped(client: HttpClient, path: str, stopped: threading.Event) -> int:
    """Replaces each version that it reads by a conditional write. Returns how many it has read."""
    dates: dict[str, str] = {}  # By ETag.
    last_etag = ""
    while not stopped.is_set():
        headers = client.send_request("HEAD", path).headers
        etag, date = headers["ETag"], headers["Last-Modified"]
        assert dates.setdefault(etag, date) == date
        if last_etag and last_etag != etag:
            condition = {"If-Modified-Since": dates[last_etag]}
            assert client.send_request("GET", path, headers=condition).status == 200
        last_etag = etag
        if client.send_request("GET", path, headers={"If-Unmodified-Since": date}).status != 200:
            assert client.send_request("HEAD", path).headers["ETag"] != etag

        start_time = int(time.time())
        response = client.send_request("PUT", path, uuid.uuid4().bytes, {"If-Match": etag})
        headers = client.send_request("HEAD", path).headers
        if response.status == 200 and headers["ETag"] == response.headers["ETag"]:
            assert parse_date(headers["Last-Modified"]) >= start_time
    return len(dates)


def verify_dates_beside_delayed_puts(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    description = cluster.read_description()
    stopped = threading.Event()
    with ThreadPoolExecutor(2 * KEY_COUNT) as executor:
        writers, checkers = [], []
        try:
            for index in range(KEY_COUNT):
                objects.put_object(str(index), 1)
                arguments = (f"/{BUCKET}/{index}", stopped)
                first, second = HttpClient(description, 0), HttpClient(description, 1)
                writers.append(executor.submit(overwrite_until_stopped, first, *arguments))
                checkers.append(executor.submit(check_dates_until_stopped, second, *arguments))
            for _ in range(PAUSE_COUNT):
                cluster.control_processes("pause", "gw1")
                time.sleep(PAUSE_DURATION_S)  # The delay is the fault.
                cluster.control_processes("resume", "gw1")
                objects.put_object("other", 1)
        finally:
            stopped.set()
    for writer in writers:
        writer.result()
    assert min(checker.result() for checker in checkers) > PAUSE_COUNT


def test_dates_beside_delayed_puts(start_cluster: ClusterFactory) -> None:
    verify_dates_beside_delayed_puts(start_cluster("--gateways=2"))
