"""The clients. Every written body is unique, so a response identifies the write that it shows.

hot/   A few keys that all clients overwrite, delete and read.
warm/  Keys that change rarely, which gateways therefore cache.
once/  Keys that one client writes once and may later delete. All clients read them.
conditional/  A few keys on which conditional writes race with each other and with other writes.

A gateway validates cached reads at the monitors only while several run at once, so each gateway
with a cache also gets bursts of simultaneous reads.
"""

import multiprocessing
import random
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from audit.record import IF_ABSENT, RecordWriter, Request
from audit.s3_client import MIN_PART_SIZE, Gateway, S3Client
from audit.version_workload import send_version_requests

HOT_KEY_COUNT = 5
WARM_KEY_COUNT = 60
CONDITIONAL_KEY_COUNT = 3
BURST_READ_COUNT = 16
BURST_RATE_SHARE = 0.25  # Each gateway's bursts add at most this share of the request rate.
MIN_OBJECT_SIZE = 16  # Makes every ETag unique.
CLIENTS_PER_PROCESS = 8
PROCESS_CONTEXT = multiprocessing.get_context("spawn")


def format_once_key(client_index: int, key_index: int) -> str:
    return f"once/{client_index:03}/{key_index:06}"


class Workload:
    """The state that the client processes share."""

    def __init__(self, gateways: list[Gateway], record_directory: Path, client_count: int,
                 requests_per_second: float, seed: int) -> None:
        self.gateways = gateways
        self.record_directory = record_directory
        self.client_count = client_count
        self.mean_interval_seconds = client_count / requests_per_second
        self.burst_interval_seconds = BURST_READ_COUNT / (BURST_RATE_SHARE * requests_per_second)
        self.seed = seed
        self.once_key_counts = PROCESS_CONTEXT.RawArray("q", client_count)
        self.stop_event = PROCESS_CONTEXT.Event()

    def start_processes(self) -> list[multiprocessing.process.BaseProcess]:
        processes: list[multiprocessing.process.BaseProcess] = [
            PROCESS_CONTEXT.Process(target=self._run_clients, args=(first_index,), daemon=True)
            for first_index in range(0, self.client_count, CLIENTS_PER_PROCESS)]
        processes += [PROCESS_CONTEXT.Process(target=self._run_bursts, args=(index,), daemon=True)
                      for index in range(len(self.gateways) - 1)]
        processes += [
            PROCESS_CONTEXT.Process(target=send_version_requests, daemon=True, args=(
                gateway, self.record_directory, f"{self.seed}/{gateway.name}", self.stop_event))
            for gateway in self.gateways]
        for process in processes:
            process.start()
        return processes

    def list_recent_keys(self, count_per_client: int) -> list[str]:
        return [format_once_key(client_index, key_index)
                for client_index, count in enumerate(self.once_key_counts[:])
                for key_index in range(max(0, count - 1 - count_per_client), count - 1)]

    def _run_clients(self, first_index: int) -> None:
        writer = RecordWriter(self.record_directory)
        indexes = range(first_index, min(first_index + CLIENTS_PER_PROCESS, self.client_count))
        with ThreadPoolExecutor(len(indexes)) as pool:
            list(pool.map(lambda index: Client(self, index, writer).send_requests(), indexes))

    def _run_bursts(self, gateway_index: int) -> None:
        writer = RecordWriter(self.record_directory)
        indexes = [(self.client_count + offset) * len(self.gateways) + gateway_index
                   for offset in range(BURST_READ_COUNT)]
        barrier = threading.Barrier(len(indexes), lambda: time.sleep(self.burst_interval_seconds))
        with ThreadPoolExecutor(len(indexes)) as pool:
            list(pool.map(lambda index: Client(self, index, writer).send_bursts(barrier), indexes))


class Client:
    def __init__(self, workload: Workload, index: int, writer: RecordWriter) -> None:
        self._workload = workload
        self._index = index
        self._random = random.Random(f"{workload.seed}/{index}")
        self._s3 = S3Client(workload.gateways[index % len(workload.gateways)], writer)
        self._content_count = 0
        # Writers block during an outage, which would leave it without reads.
        self._is_read_only = index // len(workload.gateways) % 3 == 2

    def send_requests(self) -> None:
        actions: list[tuple[float, Callable[[], Request]]] = [
            (22, lambda: self._read_key(self._choose_hot_key())),
            (30, lambda: self._read_key(self._choose_warm_key())),
            (18, lambda: self._read_key(self._choose_once_key())),
            (1, self._list_keys)]
        if not self._is_read_only:
            actions += [
                (12, lambda: self._write_key(self._choose_hot_key())),
                (3, lambda: self._write_key(self._choose_warm_key())),
                (14, lambda: self._upload_object(self._allocate_once_key())),
                (2, self._delete_own_key),
                (5, self._write_conditional_key),
                (1, lambda: self._s3.copy_object(self._choose_hot_key(),
                                                 self._allocate_once_key()))]
        weights = [weight for weight, _ in actions]
        while not self._workload.stop_event.is_set():
            deadline = time.monotonic() + self._random.expovariate(
                1 / self._workload.mean_interval_seconds)
            if not self._random.choices(actions, weights)[0][1]().sent:
                deadline += 0.1
            time.sleep(max(0, deadline - time.monotonic()))

    def send_bursts(self, barrier: threading.Barrier) -> None:
        try:
            while not self._workload.stop_event.is_set():
                barrier.wait()
                self._read_key(self._random.choice([
                    self._choose_hot_key(), self._choose_warm_key(), self._choose_warm_key(),
                    self._choose_conditional_key()]))
        except threading.BrokenBarrierError:
            pass  # Another thread has ended.
        finally:
            barrier.abort()

    def _choose_conditional_key(self) -> str:
        return f"conditional/{self._random.randrange(CONDITIONAL_KEY_COUNT)}"

    def _choose_hot_key(self) -> str:
        return f"hot/{self._random.randrange(HOT_KEY_COUNT)}"

    def _choose_warm_key(self) -> str:
        return f"warm/{self._random.randrange(WARM_KEY_COUNT):02}"

    def _choose_once_key(self) -> str:
        """Half of the choices are a client's newest key, whose write may be in progress."""
        client_index = self._random.randrange(self._workload.client_count)
        last_index = max(0, self._workload.once_key_counts[client_index] - 1)
        return format_once_key(
            client_index, self._random.choice([last_index, self._random.randint(0, last_index)]))

    def _allocate_once_key(self) -> str:
        self._workload.once_key_counts[self._index] += 1
        return format_once_key(self._index, self._workload.once_key_counts[self._index] - 1)

    def _delete_own_key(self) -> Request:
        key_index = self._random.randint(0, self._workload.once_key_counts[self._index])
        return self._s3.delete_object(format_once_key(self._index, key_index))

    def _upload_object(self, key: str, condition: str = "") -> Request:
        self._content_count += 1
        content_id = f"{self._workload.seed}-{self._index}-{self._content_count}"
        max_size = self._random.choices([2_000, 40_000, 1_300_000], [88, 11.5, 0.5])[0]
        size = self._random.randint(MIN_OBJECT_SIZE, max_size)
        if self._random.random() >= 0.04:
            return self._s3.put_object(key, content_id, size, condition)
        if self._random.random() < 0.01:
            size += MIN_PART_SIZE
        return self._s3.upload_multipart(key, content_id, size, condition)

    def _write_key(self, key: str) -> Request:
        action = self._random.choices(["upload", "delete", "tag", "copy"], [72, 18, 5, 5])[0]
        if action == "upload":
            return self._upload_object(key)
        if action == "delete":
            return self._s3.delete_object(key)
        if action == "tag":
            return self._s3.tag_object(key)
        source = self._upload_object(self._allocate_once_key())
        return self._s3.copy_object(source.key, key) if source.is_successful() else source

    def _write_conditional_key(self) -> Request:
        key = self._choose_conditional_key()
        action = self._random.choices(["replace", "delete", "create", "other"], [55, 15, 15, 15])[0]
        if action == "other":
            return self._write_key(key)
        etag = "" if action == "create" else self._s3.read_object("HEAD", key).etag
        if action == "delete" and etag:
            return self._s3.delete_object(key, etag)
        return self._upload_object(key, etag or IF_ABSENT)

    def _read_key(self, key: str) -> Request:
        first = self._random.choice([self._random.randrange(MIN_OBJECT_SIZE)] * 3
                                    + [int(2 ** self._random.uniform(4, 20))])
        length = int(2 ** self._random.uniform(0, 20))
        method, byte_range = self._random.choices(
            [("GET", ""), ("HEAD", ""), ("GET", f"{first}-{first + length}"),
             ("GET", f"-{length}")], [60, 15, 15, 10])[0]
        return self._s3.read_object(method, key, byte_range)

    def _list_keys(self) -> Request:
        return self._random.choice([
            partial(self._s3.list_objects, "hot/"),
            partial(self._s3.list_objects, "conditional/"),
            partial(self._s3.list_objects, "warm/", self._choose_warm_key(), 20),
            partial(self._s3.list_objects, self._choose_once_key()[:-1]),
            partial(self._s3.list_objects, "once/", self._choose_once_key(), 20)])()


def read_keys(gateway: Gateway, record_directory: Path, keys: list[str]) -> None:
    """Reads each key once, on several connections."""
    writer = RecordWriter(record_directory)

    def read_share(index: int) -> None:
        client = S3Client(gateway, writer)
        for key in keys[index::CLIENTS_PER_PROCESS]:
            if client.read_object("GET", key).status not in (200, 404):
                return  # The checker reports it. Each further failure would cost a timeout.

    with ThreadPoolExecutor(CLIENTS_PER_PROCESS) as pool:
        list(pool.map(read_share, range(CLIENTS_PER_PROCESS)))
