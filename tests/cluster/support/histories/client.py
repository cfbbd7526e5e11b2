"""Sends requests with unique contents, metadata and tags to one key, and records them."""

import base64
import calendar
import email.utils
import hashlib
import http.client
import itertools
import json
import random
import re
import time
from collections.abc import Callable, Mapping
from typing import Optional

from harness.cluster import JsonObject
from support.histories.model import (
    ABSENT,
    ACLS,
    EXPIRING_PREFIX,
    NULL_VERSION_ID,
    Operation,
    Outcome,
)
from support.observed_cluster import ObservedCluster
from support.s3_client import HttpClient, Response

WRITE_NAMES = (
    "put", "conditional_put", "complete", "conditional_complete", "self_copy", "delete",
    "delete_if_match", "delete_if_date", "delete_batch", "tags", "expiring_tags", "acl",
)
VERSION_WRITE_NAMES = ("version_tags", "version_acl", "remove")
EXPIRY_TAG = {"Key": "expire", "Value": "yes"}
OUTCOMES = {
    200: Outcome.SUCCESS,
    204: Outcome.SUCCESS,
    404: Outcome.NOT_FOUND,
    405: Outcome.NOT_FOUND,  # The request addresses a delete marker.
    412: Outcome.CONDITION_FAILED,
}
_label_numbers = itertools.count()


def _find_element(document: bytes, name: str) -> Optional[str]:
    match = re.search(f"<{name}>([^<]*)</{name}>", document.decode())
    return match[1] if match else None


def _make_digest_header(body: bytes) -> dict[str, str]:
    return {"Content-MD5": base64.b64encode(hashlib.md5(body).digest()).decode()}


class KeyClient:
    """One connection. Several clients of a key share `history`."""

    def __init__(
        self, description: JsonObject, gateway_index: int, path: str, history: list[Operation]
    ) -> None:
        self.http_client = HttpClient(description, gateway_index)
        self._name = f"gw{gateway_index + 1}"
        self._path = path
        self._history = history
        self._random = random.Random(f"{path} {gateway_index}")
        self._last_read: Optional[tuple[str, str, int]] = None  # Content, ETag and date.
        self.has_failed = False

    def list_version_ids(self) -> list[str]:
        writes = (each for each in list(self._history) if each.kind in ("put", "self_copy"))
        return sorted({write.result_id for write in writes if write.result_id}) or [NULL_VERSION_ID]

    def read_key(self, version_id: Optional[str] = None) -> None:
        self.read_object(version_id)
        query = f"&versionId={version_id}" if version_id else ""
        for name, parse in (("tagging", self._parse_tags), ("acl", self._parse_acl)):
            self._send_request(
                f"get_{name}", "GET", f"?{name}{query}", Operation("read", "", 0), parse=parse
            )

    def read_object(self, version_id: Optional[str] = None) -> None:
        query = f"?versionId={version_id}" if version_id else ""
        self._send_request("get", "GET", query, Operation("read", "", 0), parse=self._parse_object)

    def send_write(self, name: str) -> None:
        """`name` is one of WRITE_NAMES or VERSION_WRITE_NAMES."""
        label = f"{EXPIRING_PREFIX * (name == 'expiring_tags')}w{next(_label_numbers)}"
        query = ""
        if name in VERSION_WRITE_NAMES:
            query = f"&versionId={self._random.choice(self.list_version_ids())}"
        if name.endswith(("put", "complete")):
            self._write_object(name, label)
        elif name == "self_copy":
            operation, headers = self._make_attributes("self_copy", label)
            headers |= {"x-amz-copy-source": self._path, "x-amz-metadata-directive": "REPLACE"}
            self._send_request(name, "PUT", "", operation, headers=headers)
        elif name.endswith("tags"):
            tags = [{"Key": "label", "Value": label}] + [EXPIRY_TAG] * (name == "expiring_tags")
            elements = map("<Tag><Key>{Key}</Key><Value>{Value}</Value></Tag>".format_map, tags)
            body = f"<Tagging><TagSet>{''.join(elements)}</TagSet></Tagging>".encode()
            operation = Operation("tags", "", 0, values={"tags": label})
            self._send_request(name, "PUT", f"?tagging{query}", operation, body)
        elif name.endswith("acl"):
            acl = self._random.choice(ACLS)
            operation = Operation("acl", "", 0, values={"acl": acl})
            self._send_request(name, "PUT", f"?acl{query}", operation, headers={"x-amz-acl": acl})
        elif name == "remove":
            self._send_request(name, "DELETE", f"?{query[1:]}", Operation("remove", "", 0))
        else:
            self._delete_object(name)

    def restore_key(self, cluster: ObservedCluster) -> None:
        """Runs `dodeca bucket restore`, to the state of a second ago."""
        operation = Operation("restore", "restore", time.time())
        target = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(operation.start_time - 1))
        _, bucket, key = self._path.split("/")
        arguments = ("bucket", "restore", bucket, f"--prefix={key}", f"--to={target}", "--json")
        output = cluster.run_command(*arguments, check=False).stdout
        operation.end_time = time.time()
        for entry in json.loads(output or "{}").get("keys", [{"outcome": "failed"}]):
            if entry["outcome"] in ("restored", "deleted"):
                operation.outcome = Outcome.SUCCESS
                operation.version_id = entry["source_version_id"]
            if entry["outcome"] != "skipped":
                self._history.append(operation)

    def _make_attributes(self, kind: str, label: str) -> tuple[Operation, dict[str, str]]:
        acl = self._random.choice(ACLS)
        operation = Operation(kind, "", 0, values={"metadata": label, "acl": acl})
        return operation, {"x-amz-meta-label": label, "x-amz-acl": acl}

    def _make_condition(self, operation: Operation) -> dict[str, str]:
        self.read_object()
        if self._last_read is None:
            operation.expected_content = ABSENT
            return {"If-None-Match": "*"}
        operation.expected_content, etag, _ = self._last_read
        return {"If-Match": etag}

    def _write_object(self, name: str, label: str) -> None:
        operation, headers = self._make_attributes("put", label)
        operation.values |= {"content": label, "tags": label}
        headers["x-amz-tagging"] = f"label={label}"
        condition = self._make_condition(operation) if name.startswith("conditional") else {}
        if name.endswith("put"):
            self._send_request(name, "PUT", "", operation, label.encode(), headers | condition)
            return
        upload = self._try_request("POST", "?uploads", b"", headers)
        if upload.status != 200:
            return
        query = f"?uploadId={_find_element(upload.body, 'UploadId')}"
        part = self._try_request("PUT", f"{query}&partNumber=1", label.encode(), {})
        if part.status == 200:
            element = f"<Part><PartNumber>1</PartNumber><ETag>{part.headers['ETag']}</ETag></Part>"
            body = f"<CompleteMultipartUpload>{element}</CompleteMultipartUpload>".encode()
            self._send_request(name, "POST", query, operation, body, condition)

    def _delete_object(self, name: str) -> None:
        operation, headers = Operation("delete", "", 0), {}
        if name == "delete_batch":
            key = self._path.split("/")[2]
            keys = "".join(f"<Object><Key>{each}</Key></Object>" for each in (f"{key}+", key))
            body = f"<Delete><Quiet>true</Quiet>{keys}</Delete>".encode()
            self._send_request(name, "POST", "?delete", operation, body, _make_digest_header(body))
            return
        if name != "delete":
            self.read_object()
            if self._last_read is None:
                return
            content, etag, date = self._last_read
            if name == "delete_if_match":
                operation.expected_content, headers = content, {"If-Match": etag}
            else:
                operation.expected_date = date
                text = email.utils.formatdate(date, usegmt=True)
                headers = {"x-amz-if-match-last-modified-time": text}
        self._send_request(name, "DELETE", "", operation, headers=headers)

    def _parse_object(self, response: Response, operation: Operation) -> None:
        content = response.body.decode()
        operation.values = {"content": content, "metadata": response.headers["x-amz-meta-label"]}
        date = time.strptime(response.headers["Last-Modified"], "%a, %d %b %Y %H:%M:%S GMT")
        operation.date = calendar.timegm(date)
        self._last_read = content, response.headers["ETag"], operation.date

    @staticmethod
    def _parse_tags(response: Response, operation: Operation) -> None:
        match = re.search(r"<Key>label</Key>\s*<Value>([^<]*)", response.body.decode())
        operation.values = {"tags": match[1] if match else ""}

    @staticmethod
    def _parse_acl(response: Response, operation: Operation) -> None:
        is_public, is_shared = b"AllUsers" in response.body, b"AuthenticatedUsers" in response.body
        operation.values = {"acl": ACLS[1 if is_public else 2 if is_shared else 0]}

    def _try_request(
        self,
        method: str,
        query: str,
        body: bytes,
        headers: Mapping[str, str],
        operation: Optional[Operation] = None,
    ) -> Response:
        """Returns status 0 after a transport error."""
        path = self._path.rsplit("/", 1)[0] if query == "?delete" else self._path
        try:
            self.http_client.start_request(method, path + query, body, headers)
            if operation:
                operation.sent_time = time.time()
            raw = self.http_client.connection.getresponse()
            response = Response(raw.status, raw.headers, raw.read())
        except (OSError, http.client.HTTPException):
            self.http_client.connection.close()
            response = Response(0, http.client.HTTPMessage(), b"")
        assert response.status in (*OUTCOMES, 0, 409, 503), (method, query, response)
        self.has_failed |= response.status not in OUTCOMES
        return response

    def _send_request(
        self,
        name: str,
        method: str,
        query: str,
        operation: Operation,
        body: bytes = b"",
        headers: Optional[Mapping[str, str]] = None,
        parse: Optional[Callable[[Response, Operation], None]] = None,
    ) -> None:
        operation.start_time = operation.sent_time = time.time()
        operation.version_id = query.partition("versionId=")[2] or None
        response = self._try_request(method, query, body, headers or {}, operation)
        operation.end_time = time.time()
        operation.description = f"{self._name} {name} {response.status}"
        operation.outcome = OUTCOMES.get(response.status, Outcome.UNKNOWN)
        if operation.outcome is Outcome.SUCCESS and b"<Error>" in response.body:
            operation.outcome = Outcome.UNKNOWN  # Of an entry of a batch.
        if name == "get" and operation.outcome is Outcome.NOT_FOUND:
            self._last_read = None
        if operation.outcome is Outcome.SUCCESS:
            operation.result_id = response.headers["x-amz-version-id"]
            if parse:
                parse(response, operation)
        self._history.append(operation)
