"""P1 and P2: the content of every response, and the linearizability of every key."""

import math
from bisect import bisect_left, bisect_right
from collections import defaultdict

from audit.linearizability import ABSENT, Access, find_violation
from audit.record import IF_ABSENT, Request
from audit.report import Report
from audit.s3_client import compute_md5, generate_content

UPLOAD_OPERATIONS = ("put", "complete_upload")


def resolve_range(byte_range: str, size: int) -> range:
    if not byte_range:
        return range(size)
    first, last = byte_range.split("-")
    if not first:
        return range(max(0, size - int(last)), size)
    return range(int(first), min(int(last) + 1, size))


class DataChecker:
    """`refused_ids` has the id() of each write that must never take effect."""

    def __init__(self, requests: list[Request], refused_ids: set[int], report: Report) -> None:
        self._requests = requests
        self._refused_ids = refused_ids
        self._report = report
        self._histories: dict[str, list[Access]] = defaultdict(list)
        self._keys = sorted({request.key for request in requests
                             if request.operation in (*UPLOAD_OPERATIONS, "copy")})
        self._uploads_by_etag: dict[str, Request] = {}
        self._uploads_by_key: dict[str, list[Request]] = defaultdict(list)
        for request in requests:
            if request.operation in UPLOAD_OPERATIONS:
                # A copy of a multipart object has the MD5 of the whole body as its ETag.
                self._uploads_by_etag[request.etag] = request
                self._uploads_by_etag[request.body_md5] = request
                self._uploads_by_key[request.key].append(request)

    def check_requests(self) -> None:
        for request in self._requests:
            if request.operation in ("get", "head"):
                self._add_read(request)
            elif request.operation == "list" and request.is_successful():
                self._add_listing(request)
            elif request.operation in (*UPLOAD_OPERATIONS, "delete"):
                self._add_write(request, request.content_id)
            elif request.operation == "tag" and request.is_not_found():
                self._add_observation(request.key, ABSENT, request)
        for request in self._requests:  # A failed copy is resolved from the reads above.
            if request.operation == "copy":
                self._add_copy(request)
        for key, history in self._histories.items():
            access = find_violation(history)
            self._report.expect("linearizable_key", access is None,
                                lambda: f"key={key} has no valid order at the end of {access}")

    def _add_observation(self, key: str, value: str, request: Request) -> None:
        self._histories[key].append(Access(False, value, request.start, request.end))

    def _add_write(self, request: Request, value: str) -> None:
        history = self._histories[request.key]
        condition = self._resolve_condition(request)
        if request.is_successful():
            history.append(Access(True, value, request.start, request.end, condition))
        elif request.is_condition_false():
            history.append(Access(False, ABSENT, request.start, request.end,
                                  condition if request.status == 412 else None))
        elif request.sent and id(request) not in self._refused_ids:
            history.append(Access(True, value, request.start, math.inf, condition))

    def _resolve_condition(self, request: Request) -> str | None:
        if not request.condition:
            return None
        if request.condition == IF_ABSENT:
            return ABSENT
        upload = self._find_upload(request.condition, None, request)
        return upload.content_id if upload else None

    def _find_upload(self, etag: str, size: int | None, request: Request) -> Request | None:
        upload = self._uploads_by_etag.get(etag)
        self._report.expect(
            "known_version", upload and size in (None, upload.size),
            lambda: f"etag={etag} with size={size} was never written: {request.describe()}")
        return upload

    def _add_read(self, request: Request) -> None:
        if request.is_not_found():
            self._add_observation(request.key, ABSENT, request)
        if request.status not in (200, 206):
            return
        upload = self._find_upload(request.etag, request.size, request)
        if not upload:
            return
        self._add_observation(request.key, upload.content_id, request)
        self._report.expect(
            "exact_content", self._is_exact(request, upload),
            lambda: f"range={request.requested_range!r} differs from content_id="
                    f"{request.content_id}: {request.describe()}")

    def _is_exact(self, request: Request, upload: Request) -> bool:
        if request.content_id != upload.content_id:
            return False
        if request.operation == "head":
            return True
        offsets = resolve_range(request.requested_range, upload.size)
        if request.requested_range and request.content_range != (
                f"bytes {offsets.start}-{offsets.stop - 1}/{upload.size}"):
            return False
        if request.error:  # The received part of an interrupted download must be right, too.
            offsets = offsets[:request.body_length]
        if len(offsets) == upload.size:
            return request.body_md5 == upload.body_md5
        expected = generate_content(upload.content_id, offsets.stop)[offsets.start:]
        return request.body_md5 == compute_md5(expected)

    def _add_listing(self, request: Request) -> None:
        """A page reads each key of its range: a key that it omits is absent."""
        names = [name for name, _, _ in request.entries]
        self._report.expect(
            "ordered_listing",
            names == sorted(set(names)) and (names or not request.truncated) and all(
                name.startswith(request.key) and name > request.start_after for name in names),
            lambda: f"keys={names[:20]}: {request.describe()}")
        for name, etag, size in request.entries:
            if upload := self._find_upload(etag, size, request):
                self._add_observation(name, upload.content_id, request)
        last_key = names[-1] if request.truncated and names else request.key + "\x7f"
        first_index = max(bisect_left(self._keys, request.key),
                          bisect_right(self._keys, request.start_after))
        for name in set(self._keys[first_index:bisect_right(self._keys, last_key)]) - set(names):
            self._add_observation(name, ABSENT, request)

    def _add_copy(self, request: Request) -> None:
        """A copy reads its source and writes its destination. One of the two is write-once."""
        if request.is_not_found():
            self._add_observation(request.source_key, ABSENT, request)
        elif request.is_successful():
            if upload := self._find_upload(request.etag, None, request):
                self._add_observation(request.source_key, upload.content_id, request)
                self._add_write(request, upload.content_id)
        elif request.source_key.startswith("once/"):
            self._add_write(request, self._uploads_by_key[request.source_key][0].content_id)
        elif reads := [access for access in self._histories[request.key] if access.value]:
            first_read = min(reads, key=lambda access: access.end)
            self._histories[request.source_key].append(
                Access(False, first_read.value, request.start, max(request.start, first_read.end)))
            self._add_write(request, first_read.value)
