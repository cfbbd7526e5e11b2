"""Lifecycle rules, on a cluster whose days last one second."""

import base64
import hashlib
from typing import Any

from harness.cluster import wait_until
from support.objects import capture_error
from support.observed_cluster import ObservedCluster
from support.s3_client import BUCKET, BotoClient, HttpClient, create_boto_client
from support.versions import create_versioned_bucket, list_versions, put_version


def put_rules(client: BotoClient, bucket: str, *rules: dict[str, Any]) -> list[dict[str, Any]]:
    named = [{"ID": str(index), "Status": "Enabled", **rule} for index, rule in enumerate(rules)]
    configuration = {"Rules": named}
    client.put_bucket_lifecycle_configuration(Bucket=bucket, LifecycleConfiguration=configuration)
    return named


def test_rules_expire_what_they_select_and_nothing_else(cluster: ObservedCluster) -> None:
    client = create_boto_client(cluster.read_description())
    client.create_bucket(Bucket=BUCKET)
    kept_keys = ["disabled/a", "large/small", "later/a", "tagged/other"]
    for key in kept_keys + [f"logs/{index}" for index in range(40)]:
        put_version(client, BUCKET, key, b"12345", Tagging="class=other")
    put_version(client, BUCKET, "large/large", b"123456")
    put_version(client, BUCKET, "tagged/match", b"", Tagging="class=a%20b&more=1")
    for key in ("logs/upload", "later/upload"):
        client.create_multipart_upload(Bucket=BUCKET, Key=key)
    daily = {"Expiration": {"Days": 1}}
    rules = put_rules(
        client,
        BUCKET,
        {"Filter": {"Prefix": "logs/"}, **daily},
        {"Prefix": "logs/", "AbortIncompleteMultipartUpload": {"DaysAfterInitiation": 1}},
        {"Filter": {"And": {"Prefix": "large/", "ObjectSizeGreaterThan": 5}}, **daily},
        {"Filter": {"Tag": {"Key": "class", "Value": "a b"}}, **daily},
        {"Filter": {"Prefix": "later/"}, "Expiration": {"Days": 3600}},
        {"Filter": {"Prefix": "disabled/"}, "Status": "Disabled", **daily},
    )
    assert client.get_bucket_lifecycle_configuration(Bucket=BUCKET)["Rules"] == rules
    assert 'rule-id="4"' in client.head_object(Bucket=BUCKET, Key="later/a")["Expiration"]

    versioned = create_versioned_bucket(client, has_object_lock=True)
    held = put_version(client, versioned, "history", b"", ObjectLockLegalHoldStatus="ON")
    ids = [put_version(client, versioned, "history", b"") for _ in range(5)]
    put_version(client, versioned, "temporary", b"")
    put_rules(
        client,
        versioned,
        {
            "Filter": {"Prefix": "history"},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 1, "NewerNoncurrentVersions": 2},
        },
        {
            "Filter": {"Prefix": "temporary"},
            "NoncurrentVersionExpiration": {"NoncurrentDays": 1},
            **daily,
        },
    )
    kept_versions = [("history", version_id) for version_id in (*ids[:1:-1], held)]

    def has_expected_state() -> bool:
        uploads = client.list_multipart_uploads(Bucket=BUCKET)["Uploads"]
        return (
            [key for key, _ in list_versions(client, BUCKET)] == kept_keys
            and [upload["Key"] for upload in uploads] == ["later/upload"]
            and list_versions(client, versioned) == kept_versions
            and not list_versions(client, versioned, element="DeleteMarkers")
        )

    cluster.run_command("config", "set", "lifecycle_day_length", "1s")
    wait_until(has_expected_state, "the expiry")
    client.put_object_legal_hold(
        Bucket=versioned, Key="history", VersionId=held, LegalHold={"Status": "OFF"}
    )
    kept_versions.pop()
    wait_until(has_expected_state, "the expiry of the released version")
    client.delete_bucket_lifecycle(Bucket=BUCKET)
    error = capture_error(lambda: client.get_bucket_lifecycle_configuration(Bucket=BUCKET))
    assert error == (404, "NoSuchLifecycleConfiguration")


def test_malformed_filter_is_refused(shared_cluster: ObservedCluster) -> None:
    description = shared_cluster.read_description()
    bucket = create_versioned_bucket(create_boto_client(description))
    for content, expected_status in (
        ("logs/", 400),
        ("<And>logs/</And>", 400),
        ("<And/>", 400),
        ("<Prefix><Value>logs/</Value></Prefix>", 400),
        ("<Prefix>logs/</Prefix>", 200),
    ):
        body = (
            f"<LifecycleConfiguration><Rule><Status>Enabled</Status><Filter>{content}</Filter>"
            "<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>"
        ).encode()
        headers = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        client = HttpClient(description)
        response = client.send_request("PUT", f"/{bucket}?lifecycle", body, headers)
        client.connection.close()
        assert response.status == expected_status, content
