"""A client of ListObjectsV2 that parses a page much faster than boto3 does."""

import http.client
import re
import time
from dataclasses import dataclass
from urllib.parse import urlencode, urlsplit

from botocore.auth import S3SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

from harness.cluster import LocalCluster

REQUEST_TIMEOUT_S = 60


@dataclass(frozen=True)
class ListedPage:
    names: list[str]  # The keys, then the common prefixes.
    duration_ms: float  # From the request to the last byte of the response.


class ListingClient:
    def __init__(self, cluster: LocalCluster, bucket: str) -> None:
        description = cluster.read_description()
        self._bucket = bucket
        self._endpoint = description["endpoints"][0]
        credentials = Credentials(description["access_key"], description["secret_key"])
        self._signer = S3SigV4Auth(credentials, "s3", "us-east-1")
        self._connection = http.client.HTTPConnection(
            urlsplit(self._endpoint).netloc, timeout=REQUEST_TIMEOUT_S
        )

    def list_page(self, query: dict[str, str]) -> ListedPage:
        target = f"/{self._bucket}?{urlencode({'list-type': '2', **query})}"
        request = AWSRequest("GET", self._endpoint + target)
        self._signer.add_auth(request)
        start_time = time.perf_counter()
        self._connection.request("GET", target, headers=dict(request.headers))
        response = self._connection.getresponse()
        body = response.read()
        duration_ms = (time.perf_counter() - start_time) * 1000
        if response.status != 200:
            raise RuntimeError(f"target={target} returned status={response.status}: {body[:300]!r}")
        names = re.findall("<(?:Key|CommonPrefixes><Prefix)>([^<]*)", body.decode())
        return ListedPage(names, duration_ms)
