"""Certificates, key scopes, presigned URLs, CORS and host names, on real processes."""

import contextlib
import socket
import ssl
import subprocess
from pathlib import Path
from urllib.parse import urlsplit

import pytest
from botocore.auth import S3SigV4QueryAuth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.cluster import run_dodeca, wait_until
from support.daemon import run_daemon
from support.objects import KIB, capture_error
from support.observed_cluster import EXIT_USAGE, ClusterFactory, ObservedCluster
from support.s3_client import (
    BUCKET,
    REGION,
    REQUEST_TIMEOUT_S,
    HttpClient,
    create_boto_client,
    presign_url,
    send_unsigned_request,
)

DENIED = (403, "AccessDenied")


def create_certificate(directory: Path) -> tuple[Path, Path]:
    certificate_path, key_path = directory / "new.crt", directory / "new.key"
    subprocess.run(
        ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-noenc", "-subj", "/CN=new",
         "-out", certificate_path, "-keyout", key_path],
        check=True,
        capture_output=True,
    )
    return certificate_path, key_path


def test_certificate_is_reloaded_once_both_files_are_valid(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    cluster = start_cluster("--https")
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    url = urlsplit(cluster.read_description()["endpoints"][0])
    address = (str(url.hostname), int(url.port or 0))
    old_certificate = (cluster.directory / "gateway.crt").read_text()
    certificate_path, key_path = create_certificate(scratch_directory)
    new_certificate = certificate_path.read_text()

    client = HttpClient(cluster.read_description())
    with contextlib.closing(client.connection):
        client.connection.connect()
        certificate_path.replace(cluster.directory / "gateway.crt")

        def has_rejected_files() -> bool:
            assert ssl.get_server_certificate(address) == old_certificate
            return "previous certificate stays in use" in cluster.read_log("gw1")

        wait_until(has_rejected_files, "the gateway has rejected the mismatched key")
        key_path.replace(cluster.directory / "gateway.key")
        wait_until(lambda: ssl.get_server_certificate(address) == new_certificate, "it reloads")
        assert client.send_request("GET", f"/{BUCKET}/key").body == objects.bodies["key"]

    with socket.create_connection(address, REQUEST_TIMEOUT_S) as plain_socket:
        plain_socket.sendall(b"GET / HTTP/1.1\r\n\r\n")
        assert not plain_socket.recv(KIB).startswith(b"HTTP")


def test_renewal_that_would_break_clients_is_refused(
    start_cluster: ClusterFactory, scratch_directory: Path
) -> None:
    def issue_certificate(name: str, issuer: str = "", hosts: str = "") -> str:
        path = scratch_directory / name
        issuer_path = scratch_directory / issuer
        subprocess.run(
            ["openssl", "req", "-x509", "-newkey", "ed25519", "-noenc", "-subj", f"/CN={name}",
             "-out", path, "-keyout", f"{path}.key",
             *(["-CA", str(issuer_path), "-CAkey", f"{issuer_path}.key"] if issuer else []),
             *(["-addext", f"subjectAltName={hosts}"] if hosts else [])],
            check=True,
            capture_output=True,
        )
        return path.read_text()

    def install_certificate(name: str, issuer: str, hosts: str, chain: str) -> str:
        certificate = issue_certificate(name, issuer, hosts)
        (cluster.directory / "gateway.crt").write_text(certificate + chain)
        (scratch_directory / f"{name}.key").replace(cluster.directory / "gateway.key")
        return certificate

    cluster = start_cluster("--https", "--groups=16")
    gateway = cluster.get_process("gw1")
    address = (gateway["host"], gateway["port"])
    issue_certificate("root")
    intermediate = issue_certificate("intermediate", "root")
    hosts = "DNS:s3.example.org,DNS:*.s3.example.org"
    old_certificate = install_certificate("old", "intermediate", hosts, intermediate)
    with open(gateway["config_file"], "a") as config:
        config.write('domain = ["s3.example.org"]\n')
    cluster.control_processes("stop", "gw1")
    cluster.control_processes("start", "gw1")

    for new_hosts, chain, expected_message in (
        ("DNS:other.example.org", intermediate, "not valid for host=s3.example.org"),
        ("DNS:s3.example.org", intermediate, "not valid for host=bucket.s3.example.org"),
        (hosts, "", "lacks an intermediate"),
    ):
        install_certificate("new", "intermediate", new_hosts, chain)

        def has_refused_files() -> bool:
            assert ssl.get_server_certificate(address) == old_certificate
            return expected_message in cluster.read_log("gw1")

        wait_until(has_refused_files, expected_message)
    new_certificate = install_certificate("new", "root", hosts, "")
    wait_until(lambda: ssl.get_server_certificate(address) == new_certificate, "it reloads")


def test_complete_response_ends_with_close_notify(start_cluster: ClusterFactory) -> None:
    """A client of OpenSSL 3 that reads until the end of the stream otherwise gets an error."""
    description = start_cluster("--https").read_description()
    url = urlsplit(description["endpoints"][0])
    context = ssl.create_default_context(cafile=description["certificate"])
    context.options &= ~ssl.OP_IGNORE_UNEXPECTED_EOF
    requests = (
        b"GET / HTTP/1.0\r\n\r\n",
        b"malformed\r\n\r\n",
        b"PUT /a/b HTTP/1.1\r\nHost: a\r\nContent-Length: 9000000\r\n\r\n" + bytes(4000 * KIB),
    )
    for version in (ssl.TLSVersion.TLSv1_3, ssl.TLSVersion.TLSv1_2):
        context.maximum_version = version
        for request in requests:
            with context.wrap_socket(
                socket.create_connection((url.hostname, int(url.port or 0)), REQUEST_TIMEOUT_S),
                server_hostname=url.hostname, suppress_ragged_eofs=False,
            ) as connection:
                connection.sendall(request)
                assert b"".join(iter(lambda: connection.recv(KIB), b"")).endswith(b"</Error>")


@pytest.mark.usefixtures("firewall")  # In its network namespace, 0.0.0.0 is private.
def test_plain_http_beyond_loopback_needs_a_setting(scratch_directory: Path) -> None:
    run_dodeca("cluster", "init", f"--dir={scratch_directory}", "--monitor=m,r,127.0.0.2:7000")
    config_path, log_path = scratch_directory / "gateway.toml", scratch_directory / "gateway.log"
    config_path.write_text('cluster_file = "cluster.toml"\nlisten = "0.0.0.0:9000"\n')
    arguments = ("gateway", "run", f"--config={config_path}")
    with run_daemon(log_path, *arguments) as daemon:
        assert daemon.poll() == EXIT_USAGE and "allow_plain_http" in log_path.read_text()
    config_path.write_text(config_path.read_text() + "allow_plain_http = true\n")
    with run_daemon(log_path, *arguments):
        description = {"endpoints": ["http://127.0.0.1:9000"]}
        assert send_unsigned_request(description, "GET", "/").status == 403


def test_gateway_refuses_unusable_tls_files(
    shared_cluster: ObservedCluster, scratch_directory: Path
) -> None:
    certificate_path, key_path = create_certificate(scratch_directory)
    key_path.chmod(0o644)
    cases: list[tuple[list[str], str]] = [
        ([], "but tls_key is not"),
        ([f"--tls-key={key_path}"], "chmod o="),
        ([f"--tls-key={key_path}.absent"], "No such file"),
        ([f"--tls-key={certificate_path}"], "cannot load tls_key"),
    ]
    for flags, expected_text in cases:
        result = run_dodeca(
            "gateway", "run", f"--config={shared_cluster.get_process('gw1')['config_file']}",
            f"--tls-certificate={certificate_path}", *flags, check=False,
        )
        assert result.returncode == EXIT_USAGE and expected_text in result.stderr


def test_scope_applies_to_requests_and_presigned_urls(shared_cluster: ObservedCluster) -> None:
    videos, records = map(shared_cluster.create_objects, ("scope-videos", "scope-records"))
    videos.put_object("key", KIB)
    records.put_object("key", KIB)
    description = shared_cluster.read_description()
    create_command = ("key", "create", f"--bucket={videos.bucket}")
    writer = {**description, **shared_cluster.query_json(*create_command)}
    reader = {**description, **shared_cluster.query_json(*create_command, "--read-only")}
    keys = {key["access_key"]: key for key in shared_cluster.query_json("key", "list")["keys"]}
    assert keys[reader["access_key"]]["read_only"] and not keys[writer["access_key"]]["read_only"]
    assert keys[reader["access_key"]]["buckets"] == [videos.bucket]

    client = create_boto_client(writer)
    assert [bucket["Name"] for bucket in client.list_buckets()["Buckets"]] == [videos.bucket]
    copy = {"Bucket": videos.bucket, "Key": "key", "CopySource": f"{records.bucket}/key"}
    assert capture_error(lambda: client.copy_object(**copy)) == DENIED
    upload_id = client.create_multipart_upload(Bucket=videos.bucket, Key="key")["UploadId"]
    part = {"UploadId": upload_id, "PartNumber": 1}
    assert capture_error(lambda: client.upload_part_copy(**copy, **part)) == DENIED

    for credentials, method, bucket, status in [
        (reader, "GET", videos.bucket, 200),
        (reader, "GET", records.bucket, 403),
        (reader, "DELETE", videos.bucket, 403),
        (writer, "DELETE", records.bucket, 403),
    ]:
        operation, parameters = f"{method.lower()}_object", {"Bucket": bucket, "Key": "key"}
        for url in (
            presign_url(credentials, operation, **parameters),
            create_boto_client(credentials).generate_presigned_url(operation, parameters),
        ):
            assert send_unsigned_request(description, method, url).status == status
    videos.verify_objects()
    records.verify_objects()

    url = presign_url(writer, "put_object", Bucket=videos.bucket, Key="a b+", ContentType="a/b")
    for content_type, status in (("other/type", 403), ("a/b", 200)):
        headers = {"Content-Type": content_type}
        assert send_unsigned_request(description, "PUT", url, b"body", headers).status == status
    url = presign_url(reader, "get_object", Bucket=videos.bucket, Key="a b+")
    assert send_unsigned_request(description, "GET", url).body == b"body"
    shared_cluster.run_command("key", "revoke", reader["access_key"])
    wait_until(lambda: send_unsigned_request(description, "GET", url).status == 403, "it is denied")


def test_presigned_checksum_is_verified_unless_it_is_a_placeholder(
    shared_cluster: ObservedCluster,
) -> None:
    bucket = shared_cluster.create_objects("presigned-checksums").bucket
    description = shared_cluster.read_description()
    credentials = Credentials(description["access_key"], description["secret_key"])
    for checksum, status in (("AAAAAA%3D%3D", 200), ("AAAAAQ%3D%3D", 400)):
        query = f"x-amz-checksum-crc32={checksum}&x-amz-sdk-checksum-algorithm=CRC32"
        request = AWSRequest("PUT", f"{description['endpoints'][0]}/{bucket}/key?{query}")
        S3SigV4QueryAuth(credentials, "s3", REGION).add_auth(request)
        assert send_unsigned_request(description, "PUT", request.url, b"body").status == status


def test_cors_rules_and_domains_apply_after_a_restart(cluster: ObservedCluster) -> None:
    objects = cluster.create_objects()
    objects.put_object("key", KIB)
    rules = [{"AllowedOrigins": ["https://player.example"], "AllowedMethods": ["GET"]}]
    objects.client.put_bucket_cors(Bucket=BUCKET, CORSConfiguration={"CORSRules": rules})
    description = cluster.read_description()
    url = presign_url(description, "get_object", Bucket=BUCKET, Key="key")
    url = url.replace(f"/{BUCKET}/", "/")
    headers = {"Host": f"{BUCKET}.s3.example", "Origin": "https://player.example"}
    assert b"option domain" in send_unsigned_request(description, "GET", url, None, headers).body

    cluster.run_local("down")
    with open(cluster.get_process("gw1")["config_file"], "a") as config_file:
        config_file.write('domain = ["s3.example"]\n')
    cluster.run_local("up")
    assert create_boto_client(description).get_bucket_cors(Bucket=BUCKET)["CORSRules"] == rules
    preflight_headers = {**headers, "Access-Control-Request-Method": "GET"}
    assert send_unsigned_request(description, "OPTIONS", url, None, preflight_headers).status == 200
    response = send_unsigned_request(description, "GET", url, None, headers)
    assert response.body == objects.bodies["key"]
    assert response.headers["Access-Control-Allow-Origin"] == "https://player.example"
