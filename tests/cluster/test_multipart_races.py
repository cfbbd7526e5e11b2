"""A completion races the other operations on its upload, through two gateways."""

import random
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import pytest
from botocore.exceptions import ClientError

from support.observed_cluster import ClusterFactory
from support.s3_client import BUCKET, BotoClient, create_boto_client

MIN_RACE_COUNT = 150
MAX_RACE_COUNT = 600  # Reached only while one of the two operations has never won.
OLD_BODY = b"old"
NEW_BODY = b"replacement"


@dataclass(frozen=True)
class Race:
    completion_code: str  # "OK", or the error code.
    operation_code: str
    body: bytes | None  # Of the object.


def get_result_code(operation: Callable[..., Any], delay_s: float, **arguments: Any) -> str:
    time.sleep(max(delay_s, 0))
    try:
        operation(**arguments)
    except ClientError as error:
        return str(error.response["Error"]["Code"])
    return "OK"


def run_races(
    clients: list[BotoClient], name: str, operation: Callable[..., Any], **arguments: Any
) -> Iterator[Race]:
    """Moves the start of `operation` toward the instant at which it stops winning."""
    client = clients[0]
    offset_s = 0.0
    generator = random.Random(name)
    outcomes: set[bool] = set()
    with ThreadPoolExecutor(2) as executor:
        for index in range(MAX_RACE_COUNT):
            if index >= MIN_RACE_COUNT and len(outcomes) == 2:
                return
            key = {"Bucket": BUCKET, "Key": f"{name}-{index}"}
            upload = {**key, "UploadId": client.create_multipart_upload(**key)["UploadId"]}
            etag = client.upload_part(**upload, PartNumber=1, Body=OLD_BODY)["ETag"]
            delay_s = offset_s + generator.uniform(-0.004, 0.004)
            completion = executor.submit(
                get_result_code, client.complete_multipart_upload, -delay_s, **upload,
                MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
            other = executor.submit(get_result_code, operation, delay_s, **upload, **arguments)
            codes = completion.result(), other.result()
            outcomes.add(codes[1] == "OK")
            step_s = 0.04 / (index + 1) if len(outcomes) == 2 else 0.01
            offset_s += step_s if codes[1] == "OK" else -step_s
            has_object = get_result_code(client.head_object, 0, **key) == "OK"
            yield Race(*codes, client.get_object(**key)["Body"].read() if has_object else None)


@pytest.fixture
def clients(start_cluster: ClusterFactory) -> list[BotoClient]:
    cluster = start_cluster("--gateways", "2")
    cluster.create_objects()
    return [create_boto_client(cluster.read_description(), index) for index in range(2)]


def test_either_a_completion_or_the_operation_that_races_it_succeeds(
    clients: list[BotoClient],
) -> None:
    client = clients[1]
    source = {"Bucket": BUCKET, "Key": "source"}
    client.put_object(**source, Body=NEW_BODY)
    outcomes = {
        "part": Counter(run_races(clients, "part", client.upload_part, PartNumber=1,
                                  Body=NEW_BODY)),
        "copy": Counter(run_races(clients, "copy", client.upload_part_copy, PartNumber=1,
                                  CopySource=source)),
        "abort": Counter(run_races(clients, "abort", client.abort_multipart_upload)),
    }
    print(outcomes)
    completed = Race("OK", "NoSuchUpload", OLD_BODY)
    assert {name: set(races) for name, races in outcomes.items()} == {
        "part": {completed, Race("InvalidPart", "OK", None)},
        "copy": {completed, Race("InvalidPart", "OK", None)},
        "abort": {completed, Race("NoSuchUpload", "OK", None)},
    }
