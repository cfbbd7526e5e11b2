"""Concurrent S3 clients that record every request and response, and check that history."""

import contextlib
import http.client
import itertools
import math
import random
import threading
import time
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from xml.etree import ElementTree

from harness.cluster import JsonObject, LocalCluster, wait_until
from support.linearizability import Operation, Value, find_violation
from support.objects import KIB, MIB, compute_etag
from support.s3_client import HttpClient, Response, create_boto_client

LOAD_BUCKET = "recorded"
CLIENT_COUNT = 12
THINK_TIME_S = 0.02
KEYS_PER_DIRECTORY = 4
DIRECTORY_COUNT = 250
# Half of the requests go to the keys of directory 0, so that they overlap.
HOT_DIRECTORY_PROBABILITY = 0.5
OPERATION_WEIGHTS = {"put": 35, "delete": 5, "get": 35, "range": 10, "head": 10, "list": 5}
MAX_SIZE_WEIGHTS = {8 * KIB: 900, 128 * KIB: 90, MIB: 8, 5 * MIB: 2}
MIN_SIZE = 16  # Makes every body, and so every ETag, distinct.


class RequestError(Exception):
    """The gateway returned a 5xx status."""


class RecordedLoad:
    """Client `i` uses gateway `i` modulo the number of gateways. No request is retried."""

    def __init__(self, description: JsonObject) -> None:
        self.errors: list[str] = []
        self._description = description
        self._histories: dict[str, list[Operation]] = defaultdict(list)
        self._seed_and_size_by_etag: dict[str, tuple[int, int]] = {}
        self._saved_write_count = 0
        self._seeds = itertools.count()
        self._lock = threading.Lock()
        self._should_stop = threading.Event()
        self._gateway_indexes = list(range(len(description["endpoints"])))
        self._used_gateway_indexes: dict[int, int] = {}  # By client index.
        self._executor = ThreadPoolExecutor(CLIENT_COUNT)
        self._clients = [
            self._executor.submit(self._run_client, index) for index in range(CLIENT_COUNT)
        ]

    def wait_for_writes(self, count: int = 100) -> None:
        """Returns when `count` further writes have been acknowledged."""
        expected_count = self._saved_write_count + count

        def has_enough_writes() -> bool:
            for client in self._clients:
                if client.done():
                    client.result()
            return self._saved_write_count >= expected_count

        wait_until(has_enough_writes, f"count={count} further writes are acknowledged")

    def select_gateways(self, indexes: list[int]) -> None:
        """Moves the clients to these gateways between two requests, as a load balancer does."""
        self._gateway_indexes = indexes
        wait_until(
            lambda: set(self._used_gateway_indexes.values()) == set(indexes),
            f"the clients use gateway_indexes={indexes}",
        )

    def stop_clients(self) -> None:
        self._should_stop.set()
        self._executor.shutdown()
        for client in self._clients:
            client.result()

    def verify_history(self) -> None:
        """Reads every key through every gateway, then checks each key for linearizability."""
        assert self._saved_write_count > 0
        for gateway_index in range(len(self._description["endpoints"])):
            client = HttpClient(self._description, gateway_index)
            with contextlib.closing(client.connection):
                keys = list(self._histories)
                for key in keys:
                    self._read_key(client, "GET", key)
                self._list_keys(client, "", keys)
        for key, history in self._histories.items():
            if violation := find_violation(history):
                earlier = [entry for entry in history if entry.start_time <= violation.end_time]
                context = "\n".join(map(str, earlier[-30:]))
                raise AssertionError(f"key={key} is not linearizable at {violation}:\n{context}")
        operation_count = sum(map(len, self._histories.values()))
        print(f"{operation_count} operations on {len(self._histories)} keys are linearizable;"
              f" {self._saved_write_count} writes were saved, {len(self.errors)} requests failed")

    def _run_client(self, index: int) -> None:
        generator = random.Random(index)
        while not self._should_stop.is_set():
            gateway_indexes = self._gateway_indexes
            gateway_index = gateway_indexes[index % len(gateway_indexes)]
            self._used_gateway_indexes[index] = gateway_index
            client = HttpClient(self._description, gateway_index)
            with contextlib.closing(client.connection):
                while self._gateway_indexes is gateway_indexes and not self._should_stop.wait(
                    generator.uniform(0, 2 * THINK_TIME_S)
                ):
                    try:
                        self._send_random_request(client, generator)
                    except (RequestError, OSError, http.client.HTTPException) as error:
                        self.errors.append(
                            f"{time.strftime('%T')} gateway=gw{gateway_index + 1}: {error!r}"
                        )

    def _send_random_request(self, client: HttpClient, generator: random.Random) -> None:
        is_hot = generator.random() < HOT_DIRECTORY_PROBABILITY
        directory = f"{0 if is_hot else generator.randrange(DIRECTORY_COUNT)}-"
        keys = [f"{directory}{index}" for index in range(KEYS_PER_DIRECTORY)]
        key = generator.choice(keys)
        [kind] = generator.choices(list(OPERATION_WEIGHTS), list(OPERATION_WEIGHTS.values()))
        if kind == "put":
            [max_size] = generator.choices(list(MAX_SIZE_WEIGHTS), list(MAX_SIZE_WEIGHTS.values()))
            self._write_key(client, "PUT", key, self._create_body(generator, max_size))
        elif kind == "delete":
            self._write_key(client, "DELETE", key, b"")
        elif kind == "list":
            self._list_keys(client, directory, keys)
        else:
            suffix_size = generator.randint(1, 16 * KIB) if kind == "range" else 0
            self._read_key(client, "HEAD" if kind == "head" else "GET", key, suffix_size)

    def _create_body(self, generator: random.Random, max_size: int) -> bytes:
        with self._lock:
            seed = next(self._seeds)
        size = generator.randint(MIN_SIZE, max_size)
        body = random.Random(seed).randbytes(size)
        self._seed_and_size_by_etag[compute_etag(body)] = (seed, size)
        return body

    def _write_key(self, client: HttpClient, method: str, key: str, body: bytes) -> None:
        value = compute_etag(body) if method == "PUT" else None
        start_time, end_time = time.monotonic(), math.inf
        try:
            response = client.send_request(method, f"/{LOAD_BUCKET}/{key}", body)
            check_status(response, f"{method} {key}", 200 if method == "PUT" else 204)
            end_time = time.monotonic()
        finally:
            self._record_operation(key, Operation(True, value, start_time, end_time, method))

    def _read_key(self, client: HttpClient, method: str, key: str, suffix_size: int = 0) -> None:
        headers = {"Range": f"bytes=-{suffix_size}"} if suffix_size else {}
        start_time = time.monotonic()
        response = client.send_request(method, f"/{LOAD_BUCKET}/{key}", headers=headers)
        end_time = time.monotonic()
        value: Value = None
        if response.status != 404:
            check_status(response, f"{method} {key}", 206 if suffix_size else 200)
            value = str(response.headers["ETag"])
            seed, size = self._seed_and_size_by_etag[value]
            expected_body = random.Random(seed).randbytes(size)[-suffix_size:]
            assert int(response.headers["Content-Length"]) == len(expected_body), key
            is_intact = method == "HEAD" or response.body == expected_body
            assert is_intact, f"the body of key={key} differs from that of etag={value}"
        self._record_operation(key, Operation(False, value, start_time, end_time, method))

    def _list_keys(self, client: HttpClient, prefix: str, keys: list[str]) -> None:
        """Records one read for each of `keys`, which are all that can have `prefix`."""
        start_time = time.monotonic()
        response = client.send_request("GET", f"/{LOAD_BUCKET}?list-type=2&prefix={prefix}")
        end_time = time.monotonic()
        check_status(response, f"LIST {prefix}", 200)
        entries = [
            (entry.findtext("{*}Key", ""), entry.findtext("{*}ETag"))
            for entry in ElementTree.fromstring(response.body).iterfind("{*}Contents")
        ]
        etags = dict(entries)
        assert [key for key, _ in entries] == sorted(etags.keys() & keys)
        for key in keys:
            operation = Operation(False, etags.get(key), start_time, end_time, "LIST")
            self._record_operation(key, operation)

    def _record_operation(self, key: str, operation: Operation) -> None:
        with self._lock:
            self._histories[key].append(operation)
            self._saved_write_count += operation.is_write and operation.end_time != math.inf


def check_status(response: Response, request: str, expected_status: int) -> None:
    message = f"{request}: status={response.status} {response.body[:500]!r}"
    if response.status in (503, 507):
        raise RequestError(message)
    assert response.status == expected_status, message


@contextlib.contextmanager
def record_load(cluster: LocalCluster, allows_errors: bool = False) -> Iterator[RecordedLoad]:
    """Runs the clients during the context, and verifies their history at its end."""
    description = cluster.read_description()
    for gateway_index in range(len(description["endpoints"])):
        client = create_boto_client(description, gateway_index)
        with contextlib.suppress(client.exceptions.BucketAlreadyOwnedByYou):
            client.create_bucket(Bucket=LOAD_BUCKET)
    load = RecordedLoad(description)
    try:
        load.wait_for_writes()
        yield load
    finally:
        load.stop_clients()
    load.verify_history()
    if not allows_errors:
        assert not load.errors, f"{len(load.errors)} errors:\n" + "\n".join(load.errors[:10])
