"""Runs Debian's aws and rclone on a local cluster."""

import os
import re
import subprocess

from support.observed_cluster import ObservedCluster
from support.s3_client import BUCKET, REGION


def run_tool(cluster: ObservedCluster, tool: str, *arguments: str) -> str:
    """Runs `tool` without retries, and with no configuration but that of `cluster`."""
    description = cluster.read_description()
    endpoint = description["endpoints"][0]
    assert re.fullmatch(r"https?://127[.0-9]+:\d+", endpoint)
    certificate = description["certificate"]
    environment = {
        **os.environ,
        "HOME": str(cluster.directory.parent),
        "LC_ALL": "C.UTF-8",
        "AWS_ACCESS_KEY_ID": description["access_key"],
        "AWS_SECRET_ACCESS_KEY": description["secret_key"],
        "AWS_DEFAULT_REGION": REGION,
        "AWS_MAX_ATTEMPTS": "1",
        "RCLONE_CONFIG": os.devnull,
        "RCLONE_CONFIG_DODECA_TYPE": "s3",
        "RCLONE_CONFIG_DODECA_PROVIDER": "Other",
        "RCLONE_CONFIG_DODECA_ENDPOINT": endpoint,
        "RCLONE_CONFIG_DODECA_ACCESS_KEY_ID": description["access_key"],
        "RCLONE_CONFIG_DODECA_SECRET_ACCESS_KEY": description["secret_key"],
        "RESTIC_REPOSITORY": f"s3:{endpoint}/{BUCKET}",
        "RESTIC_PASSWORD": "password",
        **({"SSL_CERT_FILE": certificate} if certificate else {}),
    }
    aws_flags = [f"--ca-bundle={certificate}"] if certificate else []
    flags = {
        "aws": [f"--endpoint-url={endpoint}", *aws_flags, "s3"],
        "rclone": ["--retries=1", "--low-level-retries=1"],
    }
    command = [f"/usr/bin/{tool}", *flags.get(tool, []), *arguments]
    result = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=600)
    assert result.returncode == 0, result.stderr
    return result.stdout
