"""A bad or unimplemented S3 request gets a clear error and changes nothing."""

import base64
import contextlib
import hashlib
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit
from xml.etree import ElementTree

import pytest
from botocore.exceptions import HTTPClientError

from harness.cluster import JsonObject, wait_until
from support.known_bugs import check_known_bug, expect_known_bug
from support.objects import KIB, MIB, ObjectSet, capture_error
from support.observed_cluster import ObservedCluster
from support.s3_client import BotoClient, HttpClient, create_boto_client

BUCKET = "bad-requests"
KEY = f"/{BUCKET}/key"
PRESIGNED = "a presigned request without a User-Agent"
OTHER_MD5 = base64.b64encode(hashlib.md5(b"other").digest()).decode()
OTHER_SHA256 = hashlib.sha256(b"other").hexdigest()

# The method, the target and the headers, and the expected status and code.
BAD_REQUESTS: list[tuple[str, str, dict[str, str], int, str]] = [
    ("PUT", KEY, {"Content-MD5": OTHER_MD5}, 400, "BadDigest"),
    ("PUT", KEY, {"Content-MD5": "not base64"}, 400, "InvalidDigest"),
    ("PUT", KEY, {"x-amz-checksum-crc32": "AAAAAA=="}, 400, "BadDigest"),
    ("PUT", KEY, {"X-Amz-Content-SHA256": OTHER_SHA256}, 400, "XAmzContentSHA256Mismatch"),
    ("PUT", KEY, {"x-amz-meta-large": "m" * 3000}, 400, "MetadataTooLarge"),
    ("PUT", KEY + "k" * 1024, {}, 400, "KeyTooLongError"),
    ("PUT", "/absent-bucket/key", {}, 404, "NoSuchBucket"),
    ("PUT", "/Invalid_Bucket", {}, 400, "InvalidBucketName"),
    ("POST", f"/{BUCKET}?delete=", {}, 400, "MalformedXML"),
    ("GET", f"/{BUCKET}/absent", {}, 404, "NoSuchKey"),
    ("GET", KEY, {"Range": "bytes=999999-"}, 416, "InvalidRange"),
    ("GET", KEY, {"If-Match": '"other"'}, 412, "PreconditionFailed"),
    ("PUT", KEY, {"If-None-Match": "*"}, 412, "PreconditionFailed"),
    ("DELETE", KEY, {"If-Match": '"other"'}, 412, "PreconditionFailed"),
    ("GET", f"/{BUCKET}?list-type=2&max-keys=many", {}, 400, "InvalidArgument"),
    ("PUT", f"/{BUCKET}?lifecycle=", {}, 400, "MalformedXML"),
    ("PATCH", KEY, {}, 405, "MethodNotAllowed"),
]
UNIMPLEMENTED_REQUESTS: list[tuple[str, str, dict[str, str]]] = [
    ("PUT", KEY, {"Content-Range": "bytes 0-3/1024"}),
    ("PUT", KEY, {"x-amz-acl": "public-read-write"}),
    ("PUT", KEY, {"x-amz-server-side-encryption": "AES256"}),
    ("PUT", KEY, {"x-amz-website-redirect-location": "/other"}),
    ("PUT", KEY, {"x-amz-write-offset-bytes": "1024"}),
    ("PUT", f"{KEY}?acl=", {"x-amz-grant-read": "id=other"}),
    ("PUT", f"{KEY}?restore=", {}),
    ("POST", f"{KEY}?restore=", {}),
    ("PUT", f"/{BUCKET}?replication=", {}),
    ("PUT", f"/{BUCKET}?logging=", {}),
    ("PUT", f"/{BUCKET}?website=", {}),
    ("DELETE", f"/{BUCKET}?replication=", {}),
]
BAD_REQUESTS += [(*request, 501, "NotImplemented") for request in UNIMPLEMENTED_REQUESTS]


@pytest.fixture(scope="session")
def objects(shared_cluster: ObservedCluster) -> ObjectSet:
    objects = shared_cluster.create_objects(BUCKET)
    objects.put_object("key", KIB)
    return objects


@pytest.fixture
def client(shared_cluster: ObservedCluster) -> Iterator[HttpClient]:
    client = HttpClient(shared_cluster.read_description())
    with contextlib.closing(client.connection):
        yield client


@pytest.mark.parametrize(
    "method, target, headers, status, code", BAD_REQUESTS, ids=lambda value: str(value)[:30]
)
def test_bad_request_changes_nothing(
    objects: ObjectSet,
    client: HttpClient,
    method: str,
    target: str,
    headers: dict[str, str],
    status: int,
    code: str,
) -> None:
    body = b"body" if method in ("PUT", "POST") else b""
    response = client.send_request(method, target, body, headers)
    error = ElementTree.fromstring(response.body)
    assert (response.status, error.findtext("Code")) == (status, code)
    assert error.findtext("Message")
    assert client.send_request("GET", KEY).body == objects.bodies["key"]
    objects.verify_objects()


@pytest.mark.parametrize(
    "field, code", [("access_key", "InvalidAccessKeyId"), ("secret_key", "SignatureDoesNotMatch")]
)
def test_wrong_credentials_change_nothing(
    shared_cluster: ObservedCluster, objects: ObjectSet, field: str, code: str
) -> None:
    description = {**shared_cluster.read_description(), field: "WRONG"}
    denied_objects = ObjectSet(create_boto_client(description), BUCKET)
    assert capture_error(lambda: denied_objects.put_object("key", 6 * MIB)) == (403, code)
    assert capture_error(lambda: denied_objects.delete_object("key")) == (403, code)
    assert capture_error(lambda: denied_objects.read_object("key")) == (403, code)
    objects.verify_objects()


def test_unsigned_request_is_denied(objects: ObjectSet, client: HttpClient) -> None:
    client.connection.request("DELETE", KEY)
    assert client.connection.getresponse().status == 403
    objects.verify_objects()


def test_created_key_works_until_it_is_revoked(
    shared_cluster: ObservedCluster, objects: ObjectSet
) -> None:
    key = shared_cluster.query_json("key", "create")
    client = HttpClient({**shared_cluster.read_description(), **key})
    with contextlib.closing(client.connection):
        assert client.send_request("GET", KEY).body == objects.bodies["key"]
        shared_cluster.run_command("key", "revoke", key["access_key"])
        wait_until(lambda: client.send_request("GET", KEY).status == 403, "the key is denied")


class RetryError(Exception):
    """Ends a call of boto3 when it begins its second attempt."""


def capture_retried_outcome(client: BotoClient, operation: str, **parameters: object) -> str:
    """Requires that boto3 retries the call. Returns the outcome of the first attempt."""
    outcomes: list[str] = []

    def record_outcome(exception: object, response_dict: JsonObject, **_: object) -> None:
        if isinstance(exception, HTTPClientError):
            outcomes.append("transport error")
        else:
            code = ElementTree.fromstring(response_dict["body"]).findtext("Code")
            outcomes.append(f"{response_dict['status_code']} {code}")
            # Only an early response declares the length of its padding.
            content_length = int(response_dict["headers"]["content-length"])
            assert len(response_dict["body"]) == content_length > 64 * KIB, outcomes

    def reject_retry(**_: object) -> None:
        if outcomes:
            raise RetryError

    client.meta.events.register("response-received.s3", record_outcome)
    client.meta.events.register("request-created.s3", reject_retry)
    with pytest.raises(RetryError):
        getattr(client, operation)(**parameters)
    return outcomes[0]


# A write fails after 5 s or 3 s. With killed nodes it would race with the early 200, after 1 s.
@pytest.mark.parametrize("role, fault", [("node", "pause"), ("monitor", "kill")])
def test_late_failure_is_an_error_that_boto3_would_retry(
    cluster: ObservedCluster, role: str, fault: str
) -> None:
    objects = cluster.create_objects()
    objects.put_object("source", KIB)
    clients = [create_boto_client(cluster.read_description(), attempt_count=2) for _ in range(3)]
    clients[1].meta.events.register(
        "before-send.s3", lambda request, **_: request.headers.update({"User-Agent": "s3fs/1.90"})
    )
    copy = {"Bucket": objects.bucket, "Key": "copy", "CopySource": f"{objects.bucket}/source"}
    deletion = {"Bucket": objects.bucket, "Delete": {"Objects": [{"Key": "absent"}]}}
    names = [process["name"] for process in cluster.list_processes(role)]
    cluster.control_processes(fault, *names[:3])
    with ThreadPoolExecutor() as executor:
        calls = [
            executor.submit(capture_retried_outcome, clients[0], "copy_object", **copy),
            executor.submit(capture_retried_outcome, clients[1], "copy_object", **copy),
            executor.submit(capture_retried_outcome, clients[2], "delete_objects", **deletion),
        ]
    cluster.control_processes("kill", *names[:3])
    expected_outcomes = ["200 ServiceUnavailable", "transport error", "transport error"]
    assert [call.result() for call in calls] == expected_outcomes


def find_failed_downloads(cluster: ObservedCluster, user_agents: list[str]) -> list[str]:
    """Kills the gateway during a download by each of `user_agents`. Returns those with an error."""
    size = 32 * MIB  # More than the socket buffers hold.
    objects = cluster.create_objects()
    objects.put_object("key", size)
    clients = [HttpClient(cluster.read_description()) for _ in user_agents]
    for client, user_agent in zip(clients, user_agents):
        if user_agent == PRESIGNED:
            parameters = {"Bucket": objects.bucket, "Key": "key"}
            url = urlsplit(objects.client.generate_presigned_url("get_object", Params=parameters))
            client.connection.request("GET", f"{url.path}?{url.query}")
        else:
            headers = {"User-Agent": user_agent} if user_agent else {}
            client.start_request("GET", f"/{objects.bucket}/key", headers=headers)
    responses = [client.connection.getresponse() for client in clients]
    assert {response.status for response in responses} == {200}
    cluster.control_processes("kill", "gw1")
    failed_user_agents = []
    for response, user_agent in zip(responses, user_agents):
        try:
            # Given a size, http.client takes a FIN for the end of the body.
            assert len(response.read(size)) < size
        except ConnectionResetError:
            failed_user_agents.append(user_agent)
    return failed_user_agents


def test_incomplete_download_ends_with_a_reset_only_for_clients_that_ignore_its_length(
    cluster: ObservedCluster,
) -> None:
    ignoring_clients = ["Python-urllib/3.11", "Ruby", "libwww-perl/6.68", "Boto/2.49.0", PRESIGNED]
    checking_clients = ["aws-cli/2.9.19", "Boto3/1.26.27", "aws-sdk-ruby3/3.168 ruby/3.1.2", ""]
    assert find_failed_downloads(cluster, ignoring_clients + checking_clients) == ignoring_clients


@expect_known_bug("L38")
def test_incomplete_download_looks_complete_without_a_length_check(
    cluster: ObservedCluster,
) -> None:
    check_known_bug(find_failed_downloads(cluster, ["other"]), "the download ends without an error")


def test_download_outlasts_a_short_outage(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", 32 * MIB)  # More than the socket buffers hold.
    client = HttpClient(cluster.read_description())
    client.start_request("GET", f"/{objects.bucket}/key")
    response = client.connection.getresponse()
    names = [process["name"] for process in cluster.list_processes("node")][4:]
    cluster.control_processes("kill", *names)
    with ThreadPoolExecutor() as executor:
        body = executor.submit(response.read)
        with pytest.raises(TimeoutError):
            body.result(timeout=15)  # Three times the timeout of a round.
        cluster.control_processes("start", *names)
        assert f'"{hashlib.md5(body.result()).hexdigest()}"' == response.getheader("ETag")
