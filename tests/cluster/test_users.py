"""Users, their keys, roles and rates, through the CLI and boto3."""

import contextlib
import http.client
import json
import threading
import time
import urllib.parse
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import boto3
import pytest
from botocore.config import Config

from harness.cluster import JsonObject, wait_until
from support.objects import KIB, MIB, capture_error
from support.observed_cluster import EXIT_USAGE, ClusterFactory, ObservedCluster
from support.s3_client import BUCKET, REGION, send_unsigned_request
from support.users import create_user, make_policy
from support.versions import list_versions, put_version, set_versioning

DENIED = (403, "AccessDenied")
UNKNOWN_KEY = (403, "InvalidAccessKeyId")
ARN_PREFIX = "arn:aws:iam::000000000000:"


def connect(cluster: ObservedCluster, service: str, key: JsonObject, gateway_index: int = 0) -> Any:
    """`key` has the names of IAM."""
    return boto3.session.Session().client(
        service,
        endpoint_url=cluster.read_description()["endpoints"][gateway_index],
        region_name=REGION,
        aws_access_key_id=key["AccessKeyId"],
        aws_secret_access_key=key["SecretAccessKey"],
        aws_session_token=key.get("SessionToken"),
        config=Config(retries={"total_max_attempts": 1}),
    )


def convert_key(key: JsonObject) -> JsonObject:
    return {"AccessKeyId": key["access_key"], "SecretAccessKey": key["secret_key"]}


def make_reader(client: Any, key: str) -> Callable[[], object]:
    return lambda: client.get_object(Bucket=BUCKET, Key=key)["Body"].read()


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> ObservedCluster:
    """One gateway thread, which has each change of the map when its request returns."""
    return start_cluster("--groups=16", "--gateway-threads=1")


def test_administrator_manages_users_and_keys_without_the_cluster_secret(
    cluster: ObservedCluster,
) -> None:
    objects = cluster.create_objects()
    for name in ("home/ann/a", "home/bob/a"):
        objects.put_object(name, KIB)
    account_iam = connect(cluster, "iam", convert_key(cluster.read_description()))
    assert capture_error(lambda: account_iam.create_user(UserName="ann")) == DENIED
    admin_key = create_user(cluster, "admin", make_policy("iam:*", "*"))
    iam = connect(cluster, "iam", convert_key(admin_key))
    scoped_key = cluster.query_json("key", "create", "--user=admin", "--read-only")
    assert capture_error(connect(cluster, "iam", convert_key(scoped_key)).list_users) == DENIED
    assert capture_error(connect(cluster, "s3", convert_key(admin_key)).list_buckets) == DENIED

    assert iam.create_user(UserName="ann")["User"]["Arn"] == f"{ARN_PREFIX}user/ann"
    assert capture_error(lambda: iam.create_user(UserName="ann")) == (409, "EntityAlreadyExists")
    assert capture_error(lambda: iam.create_user(UserName="a/b")) == (400, "ValidationError")
    assert capture_error(lambda: iam.create_user(UserName="b", Path="/a/"))[0] == 501
    key = iam.create_access_key(UserName="ann")["AccessKey"]
    ann = connect(cluster, "s3", key)
    assert capture_error(make_reader(ann, "home/ann/a")) == DENIED
    policy = make_policy("s3:*", f"arn:aws:s3:::{BUCKET}/home/${{aws:username}}/*")
    names = {"UserName": "ann", "PolicyName": "home"}
    assert capture_error(
        lambda: iam.put_user_policy(**names, PolicyDocument=policy.replace("s3:*", "s3:Read"))
    ) == (400, "MalformedPolicyDocument")
    iam.put_user_policy(**names, PolicyDocument=policy)
    assert iam.get_user_policy(**names)["PolicyDocument"] == json.loads(policy)
    assert iam.list_user_policies(UserName="ann")["PolicyNames"] == ["home"]
    assert make_reader(ann, "home/ann/a")() == objects.bodies["home/ann/a"]
    assert capture_error(make_reader(ann, "home/bob/a")) == DENIED
    assert capture_error(lambda: ann.create_bucket(Bucket="another")) == DENIED
    assert capture_error(connect(cluster, "iam", key).create_access_key) == DENIED

    principal = {"AWS": f"{ARN_PREFIX}user/ann"}
    objects.client.put_bucket_policy(
        Bucket=BUCKET, Policy=make_policy("s3:GetObject", "*", Principal=principal)
    )
    iam.delete_user_policy(**names)
    assert capture_error(lambda: iam.delete_user_policy(**names)) == (404, "NoSuchEntity")
    assert make_reader(ann, "home/bob/a")() == objects.bodies["home/bob/a"]
    assert capture_error(lambda: ann.delete_object(Bucket=BUCKET, Key="home/ann/a")) == DENIED

    assert [user["UserName"] for user in iam.list_users()["Users"]] == ["admin", "ann"]
    (listed_key,) = iam.list_access_keys(UserName="ann")["AccessKeyMetadata"]
    assert listed_key["AccessKeyId"] == key["AccessKeyId"]
    assert capture_error(lambda: iam.delete_user(UserName="ann")) == (409, "DeleteConflict")
    account_key_id = cluster.read_description()["access_key"]
    assert capture_error(
        lambda: iam.delete_access_key(UserName="ann", AccessKeyId=account_key_id)
    ) == (404, "NoSuchEntity")
    iam.delete_access_key(UserName="ann", AccessKeyId=key["AccessKeyId"])
    assert capture_error(make_reader(ann, "home/bob/a")) == UNKNOWN_KEY
    iam.delete_user(UserName="ann")
    assert capture_error(lambda: iam.delete_user(UserName="ann")) == (404, "NoSuchEntity")
    assert [user["name"] for user in cluster.query_json("user", "list")["users"]] == ["admin"]
    event = cluster.query_json("events", "--name=user/ann")["events"][-1]
    assert (event["code"], event["actor"]) == (
        "IDENTITY_DELETED", f"{admin_key['access_key']}@127.0.0.1"
    )
    objects.verify_objects()


def test_trust_policy_for_the_account_has_the_user_name(cluster: ObservedCluster) -> None:
    key = convert_key(create_user(cluster, "traced", make_policy("*", "*")))
    trust_policy = make_policy(
        "sts:AssumeRole",
        None,
        Principal={"AWS": ARN_PREFIX + "root"},
        Condition={"StringEquals": {"sts:RoleSessionName": "${aws:username}"}},
    )
    iam, sts = connect(cluster, "iam", key), connect(cluster, "sts", key)
    arn = iam.create_role(RoleName="traced", AssumeRolePolicyDocument=trust_policy)["Role"]["Arn"]
    assert capture_error(lambda: sts.assume_role(RoleArn=arn, RoleSessionName="other")) == DENIED
    assert sts.assume_role(RoleArn=arn, RoleSessionName="traced")["Credentials"]


def test_identities_have_one_id_and_one_name(cluster: ObservedCluster) -> None:
    key = convert_key(create_user(cluster, "named", make_policy("*", "*")))
    iam, sts = connect(cluster, "iam", key), connect(cluster, "sts", key)
    assert sts.get_caller_identity()["UserId"] == iam.get_user()["User"]["UserId"]
    assert capture_error(lambda: iam.create_user(UserName="Named")) == (409, "EntityAlreadyExists")
    trust_policy = make_policy("sts:AssumeRole", None, Principal={"AWS": ARN_PREFIX + "root"})
    arn = iam.create_role(RoleName="named", AssumeRolePolicyDocument=trust_policy)["Role"]["Arn"]
    session = sts.assume_role(RoleArn=arn, RoleSessionName="visitor")
    identity = connect(cluster, "sts", session["Credentials"]).get_caller_identity()
    assert identity["UserId"] == session["AssumedRoleUser"]["AssumedRoleId"]


def test_request_rate_applies_to_sts(cluster: ObservedCluster) -> None:
    key = create_user(cluster, "paced", make_policy("*", "*"), "--request-rate=2")
    sts = connect(cluster, "sts", convert_key(key))
    start_time = time.monotonic()
    for _ in range(6):
        sts.get_caller_identity()
    # The burst covers two of them.
    assert time.monotonic() - start_time > 1.5


def test_iam_reads_no_large_body_without_a_key(cluster: ObservedCluster) -> None:
    url = urllib.parse.urlsplit(cluster.read_description()["endpoints"][0])
    date = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
    signature = (
        f"AWS4-HMAC-SHA256 Credential=ABSENT/{date[:8]}/{REGION}/iam/aws4_request, "
        "SignedHeaders=host;x-amz-date, Signature=0"
    )
    headers = {"Content-Type": "application/x-www-form-urlencoded", "Content-Length": "60000"}
    for request_headers in (headers, headers | {"Authorization": signature, "X-Amz-Date": date}):
        with contextlib.closing(http.client.HTTPConnection(url.netloc, timeout=60)) as connection:
            connection.request("POST", "/", headers=request_headers)
            assert connection.getresponse().status == 403


def test_session_has_the_rights_of_its_role_until_its_source_key_is_revoked(
    cluster: ObservedCluster,
) -> None:
    objects = cluster.create_objects()
    for name in ("a", "b"):
        objects.put_object(name, KIB)
    iam = connect(cluster, "iam", convert_key(create_user(cluster, "admin", make_policy("*", "*"))))
    source_key = create_user(cluster, "portal", make_policy("s3:ListAllMyBuckets", "*"))
    sts = connect(cluster, "sts", convert_key(source_key))
    arguments = {"RoleArn": f"{ARN_PREFIX}role/reader", "RoleSessionName": "visitor"}
    assert capture_error(lambda: sts.assume_role(**arguments)) == DENIED

    def make_trust_policy(principal: str) -> str:
        return make_policy("sts:AssumeRole", None, Principal={"AWS": ARN_PREFIX + principal})

    iam.create_role(RoleName="reader", AssumeRolePolicyDocument=make_trust_policy("root"))
    iam.put_role_policy(
        RoleName="reader", PolicyName="all", PolicyDocument=make_policy("s3:*Object", "*")
    )
    assert capture_error(lambda: sts.assume_role(**arguments)) == DENIED
    trust_policy = make_trust_policy("user/portal")
    iam.update_assume_role_policy(RoleName="reader", PolicyDocument=trust_policy)
    assert capture_error(lambda: sts.assume_role(**arguments, DurationSeconds=50_000))[0] == 400
    session_key = sts.assume_role(**arguments)["Credentials"]
    session = connect(cluster, "s3", session_key)
    assert make_reader(session, "b")() == objects.bodies["b"]
    assert capture_error(session.list_buckets) == DENIED
    session_sts = connect(cluster, "sts", session_key)
    assert session_sts.get_caller_identity()["Arn"].endswith(":assumed-role/reader/visitor")
    assert capture_error(lambda: session_sts.assume_role(**arguments)) == DENIED
    url = session.generate_presigned_url("get_object", {"Bucket": BUCKET, "Key": "a"})
    description = cluster.read_description()
    assert send_unsigned_request(description, "GET", url).body == objects.bodies["a"]

    narrow_policy = make_policy("s3:*", f"arn:aws:s3:::{BUCKET}/a")
    narrow_key = sts.assume_role(**arguments, Policy=narrow_policy)["Credentials"]
    narrow_session = connect(cluster, "s3", narrow_key)
    assert make_reader(narrow_session, "a")() == objects.bodies["a"]
    assert capture_error(make_reader(narrow_session, "b")) == DENIED
    assert capture_error(lambda: narrow_session.get_object_acl(Bucket=BUCKET, Key="a")) == DENIED
    mixed_key = {**session_key, "SecretAccessKey": narrow_key["SecretAccessKey"]}
    assert capture_error(make_reader(connect(cluster, "s3", mixed_key), "b")) == (
        403, "SignatureDoesNotMatch"
    )

    cluster.run_command("key", "revoke", source_key["access_key"])
    assert capture_error(make_reader(session, "a")) == UNKNOWN_KEY
    assert send_unsigned_request(description, "GET", url).status == 403


@pytest.mark.parametrize("later_client", ["iam", "cli"])
def test_delayed_allowance_does_not_replace_a_later_denial(
    start_cluster: ClusterFactory, scratch_directory: Path, later_client: str
) -> None:
    cluster = start_cluster("--groups=16", "--gateways=2", "--gateway-threads=1")
    key = convert_key(create_user(cluster, "admin", make_policy("iam:*", "*")))
    delayed_iam, iam = (connect(cluster, "iam", key, index) for index in (0, 1))
    iam.create_user(UserName="news")
    names = {"UserName": "news", "PolicyName": "default"}
    allowance = make_policy("s3:*", "*")
    denial = allowance.replace("Allow", "Deny")
    request_sent = threading.Event()
    delayed_iam.meta.events.register("before-send", lambda **_: request_sent.set())
    cluster.control_processes("pause", "gw1")
    with ThreadPoolExecutor() as executor:
        error = executor.submit(
            capture_error, lambda: delayed_iam.put_user_policy(**names, PolicyDocument=allowance)
        )
        try:
            assert request_sent.wait(30)
            time.sleep(1.5)  # Requests within 250 ms count as concurrent.
            if later_client == "iam":
                iam.put_user_policy(**names, PolicyDocument=denial)
            else:
                path = scratch_directory / "denial.json"
                path.write_text(denial)
                cluster.run_command("user", "set", "news", f"--policy-file={path}")
        finally:
            cluster.control_processes("resume", "gw1")
        assert error.result()[0] == 503
    assert iam.get_user_policy(**names)["PolicyDocument"] == json.loads(denial)


def test_key_expires_and_bad_arguments_create_none(
    cluster: ObservedCluster, scratch_directory: Path
) -> None:
    cluster.create_objects()
    key = cluster.query_json("key", "create", "--expires=8s")
    client = connect(cluster, "s3", convert_key(key))
    client.list_buckets()
    assert cluster.run_command("key", "create", "--user=", check=False).returncode == EXIT_USAGE
    result = cluster.run_command("key", "create", "--user=absent", check=False)
    assert "user=absent" in result.stderr
    path = scratch_directory / "policy.json"
    path.write_text(make_policy("*", "*"), encoding="utf-16")
    result = cluster.run_command("user", "create", "ann", f"--policy-file={path}", check=False)
    assert "UTF-16" in result.stderr
    path.write_text(make_policy("*", "*"), encoding="utf-8-sig")
    for command in ("create", "create", "set"):
        cluster.run_command("user", command, "ann", f"--policy-file={path}")
    for _ in range(2):
        cluster.run_command("user", "delete", "ann")
    assert len(cluster.query_json("key", "list")["keys"]) == 2
    url = client.generate_presigned_url("head_bucket", {"Bucket": BUCKET})
    description = cluster.read_description()
    wait_until(lambda: send_unsigned_request(description, "HEAD", url).status == 403, "it expires")
    assert capture_error(client.list_buckets) == UNKNOWN_KEY


def test_early_response_of_a_paced_copy_names_both_versions(cluster: ObservedCluster) -> None:
    account = cluster.create_objects().client
    set_versioning(account, BUCKET, "Enabled")
    source_id = put_version(account, BUCKET, "source", bytes(4 * MIB))
    key = create_user(cluster, "bulk", make_policy("s3:*", "*"), "--byte-rate=1MiB/s")
    response = connect(cluster, "s3", convert_key(key)).copy_object(
        Bucket=BUCKET, Key="copy", CopySource=f"{BUCKET}/source")
    assert int(response["ResponseMetadata"]["HTTPHeaders"]["content-length"]) > 128 * KIB
    assert response["CopySourceVersionId"] == source_id
    assert list_versions(account, BUCKET) == [
        ("copy", response["VersionId"]), ("source", source_id)]


def test_byte_rate_covers_uploads_copies_and_downloads(cluster: ObservedCluster) -> None:
    cluster.create_objects()
    key = create_user(cluster, "bulk", make_policy("s3:*", "*"), "--byte-rate=4MiB/s")
    client = connect(cluster, "s3", convert_key(key))
    body = bytes(4 * MIB)
    start_time = time.monotonic()
    client.put_object(Bucket=BUCKET, Key="a", Body=body)
    client.copy_object(Bucket=BUCKET, Key="b", CopySource=f"{BUCKET}/a")
    assert make_reader(client, "b")() == body
    assert time.monotonic() - start_time > 2  # Three seconds of the rate, less the burst.
