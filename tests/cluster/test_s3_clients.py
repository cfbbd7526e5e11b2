"""Presigned URLs, form uploads, and clients that depend on details of S3's behavior."""

import base64
import datetime
import hashlib
import json
import random
import time
from pathlib import Path
from urllib.parse import unquote

import boto3
import pytest
import requests
import smart_open
from botocore.auth import HmacV1QueryAuth, S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.cluster import wait_until
from support.objects import MIB
from support.observed_cluster import ClusterFactory, ObservedCluster
from support.s3_client import (
    BUCKET,
    REGION,
    BotoClient,
    create_boto_client,
    presign_url,
    send_unsigned_request,
)
from support.s3_tools import run_tool

DAY_S = 24 * 3600


def create_default_client(cluster: ObservedCluster) -> BotoClient:
    """It has no region, and presigns with version 2."""
    description = cluster.read_description()
    return boto3.session.Session().client(
        "s3",
        endpoint_url=description["endpoints"][0],
        aws_access_key_id=description["access_key"],
        aws_secret_access_key=description["secret_key"],
    )


def test_presigned_url_gives_nothing_beyond_its_purpose(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("presigned-purpose")
    objects.put_object("public/a", 10)
    objects.put_object("secret/b", 10)
    description = shared_cluster.read_description()
    bucket = objects.bucket

    for operation in ("list_objects", "list_object_versions", "list_multipart_uploads"):
        url = presign_url(description, operation, Bucket=bucket, Prefix="public/")
        response = send_unsigned_request(description, "GET", url.replace("public", ""))
        assert response.status == 403 and b"s3v4" in response.body
    url = objects.client.generate_presigned_url(
        "list_objects_v2", {"Bucket": bucket, "Prefix": "public/"})
    listing = send_unsigned_request(description, "GET", url).body
    assert b"public/a" in listing and b"secret" not in listing
    assert send_unsigned_request(description, "GET", url.replace("public", "")).status == 403

    # boto3 cannot presign a request with a body, so its signers are called directly.
    credentials = Credentials(description["access_key"], description["secret_key"])
    for signer in (HmacV1QueryAuth(credentials), S3SigV4QueryAuth(credentials, "s3", REGION)):
        body = b"<Delete><Object><Key>public/a</Key></Object></Delete>"
        md5_header = {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}
        cases: list[tuple[dict[str, str], list[int]]] = [({}, [403, 403]), (md5_header, [400, 200])]
        for headers, expected_statuses in cases:
            request = AWSRequest("POST", f"{description['endpoints'][0]}/{bucket}?delete", headers)
            signer.add_auth(request)
            assert expected_statuses == [
                send_unsigned_request(description, "POST", request.url, text, headers).status
                for text in (body.replace(b"public/a", b"secret/b"), body)]

    for client in (create_default_client(shared_cluster), objects.client):
        for lifetime_s, expected_status in ((7 * DAY_S, 206), (3650 * DAY_S, 400)):
            url = client.generate_presigned_url(
                "get_object", {"Bucket": bucket, "Key": "secret/b"}, lifetime_s)
            response = send_unsigned_request(description, "GET", url, None, {"Range": "bytes=2-"})
            assert response.status == expected_status


@pytest.mark.parametrize("signature_version", [2, 4])
def test_form_upload(shared_cluster: ObservedCluster, signature_version: int) -> None:
    objects = shared_cluster.create_objects(f"form-{signature_version}")
    client = create_default_client(shared_cluster) if signature_version == 2 else objects.client
    form = client.generate_presigned_post(
        objects.bucket, "in/${filename}", Conditions=[["content-length-range", 1, 3 * MIB]])
    assert ("AWSAccessKeyId" in form["fields"]) == (signature_version == 2)
    content = random.Random(1).randbytes(3 * MIB)

    def post_form(body: bytes, **fields: str) -> int:
        files = {"file": ("naïve.bin", body)}
        return int(requests.post(form["url"], form["fields"] | fields, files=files).status_code)

    assert post_form(content) == 204
    assert post_form(content + b"1") == 400
    assert post_form(b"1", key="out/a") == 403
    stored = objects.client.get_object(Bucket=objects.bucket, Key="in/naïve.bin")
    assert stored["Body"].read() == content


def test_form_that_is_signed_for_over_seven_days_never_works(
    shared_cluster: ObservedCluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    objects = shared_cluster.create_objects("form-lifetime")

    def post_form(age: datetime.timedelta, lifetime_s: int) -> int:
        class PastDatetime(datetime.datetime):
            @classmethod
            def utcnow(cls) -> "PastDatetime":
                return super().utcnow() - age

        with monkeypatch.context() as patch:
            patch.setattr(datetime, "datetime", PastDatetime)
            form = objects.client.generate_presigned_post(objects.bucket, "a", ExpiresIn=lifetime_s)
        return int(requests.post(form["url"], form["fields"], files={"file": b"1"}).status_code)

    assert post_form(datetime.timedelta(days=6), 7 * DAY_S) == 204
    assert post_form(datetime.timedelta(days=29), 30 * DAY_S) == 400


def test_multipart_upload_of_a_key_that_xml_cannot_express(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("control-characters")
    client = objects.client
    for key, expected_key in (("a\x07", None), ("b\uffff", None), ("c\t\r\n", "c\t\r\n")):
        target = {"Bucket": objects.bucket, "Key": key}
        upload = client.create_multipart_upload(**target)
        target["UploadId"] = upload["UploadId"]
        etag = client.upload_part(**target, PartNumber=1, Body=b"content")["ETag"]
        parts = client.list_parts(**target)
        uploads = client.list_multipart_uploads(Bucket=objects.bucket, EncodingType="url")
        assert [unquote(entry["Key"]) for entry in uploads["Uploads"]] == [key]
        completion = client.complete_multipart_upload(
            **target, MultipartUpload={"Parts": [{"PartNumber": 1, "ETag": etag}]})
        assert {response.get("Key") for response in (upload, parts, completion)} == {expected_key}
        assert objects.read_object(key) == b"content"


def test_smart_open_reads_after_a_seek_to_the_end(shared_cluster: ObservedCluster) -> None:
    objects = shared_cluster.create_objects("smart-open")
    objects.put_object("key", 10)
    options = {"client": objects.client}
    with smart_open.open(f"s3://{objects.bucket}/key", "rb", transport_params=options) as file:
        assert file.seek(10) == 10 and file.read() == b""
        file.seek(0)
        assert file.read() == objects.bodies["key"]


def test_gateway_with_a_region_and_an_access_log(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster()
    log_path = scratch_directory / "access.log"
    cluster.control_processes("stop", "gw1")
    with open(cluster.get_process("gw1")["config_file"], "a") as config:
        config.write(f'region = "eu-central-1"\naccess_log = "{log_path}"\n')
    cluster.control_processes("start", "gw1")
    description = cluster.read_description()
    client = create_boto_client(description)  # It signs for us-east-1.
    start_time = time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime())

    client.create_bucket(Bucket=BUCKET)
    assert client.get_bucket_location(Bucket=BUCKET)["LocationConstraint"] == "eu-central-1"
    assert BUCKET in run_tool(cluster, "aws", "ls")
    client.delete_object(Bucket=BUCKET, Key="key")

    wait_until(lambda: "DeleteObject" in log_path.read_text(), "the log has the last request")
    lines = [json.loads(line) for line in log_path.read_text().splitlines()[-4:]]
    assert [line["operation"] for line in lines] == [
        "CreateBucket", "GetBucketLocation", "ListBuckets", "DeleteObject"]
    assert all(line["access_key"] == description["access_key"] for line in lines)
    assert all(line["time"] >= start_time for line in lines)
