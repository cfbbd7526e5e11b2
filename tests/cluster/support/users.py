"""Users and their policies."""

import json
from typing import Optional

from harness.cluster import JsonObject
from support.observed_cluster import ObservedCluster


def make_policy(action: str, resource: Optional[str], **elements: object) -> str:
    """Returns a policy with one statement, which allows `action`."""
    statement: JsonObject = {"Effect": "Allow", "Action": action, **elements}
    if resource is not None:
        statement["Resource"] = resource
    return json.dumps({"Version": "2012-10-17", "Statement": statement})


def create_user(cluster: ObservedCluster, name: str, policy: str, *flags: str) -> JsonObject:
    """Returns a new key of the user."""
    path = cluster.directory / f"{name}.json"
    path.write_text(policy)
    cluster.run_command("user", "create", name, f"--policy-file={path}", *flags)
    return cluster.query_json("key", "create", f"--user={name}")
