"""A client of the daemons' monitoring endpoints."""

import contextlib
import http.client
import re
import ssl
from typing import Optional
from urllib.parse import urlsplit

from support.observed_cluster import ObservedCluster
from support.s3_client import REQUEST_TIMEOUT_S, Response


def fetch_url(
    url: str,
    token: Optional[str] = None,
    method: str = "GET",
    context: Optional[ssl.SSLContext] = None,
) -> Response:
    parts = urlsplit(url)
    connection = (
        http.client.HTTPSConnection(parts.netloc, timeout=REQUEST_TIMEOUT_S, context=context)
        if context
        else http.client.HTTPConnection(parts.netloc, timeout=REQUEST_TIMEOUT_S)
    )
    with contextlib.closing(connection):
        headers = {} if token is None else {"Authorization": f"Bearer {token}"}
        connection.request(method, parts.path, headers=headers)
        response = connection.getresponse()
        return Response(response.status, response.headers, response.read())


class MonitoringClient:
    def __init__(self, cluster: ObservedCluster) -> None:
        self._cluster = cluster
        self.token: str = cluster.query_json("viewer-token")["viewer_token"]

    def get_url(self, name: str, path: str) -> str:
        return f"{self._cluster.get_process(name)['monitoring_url']}{path}"

    def check_health(self, name: str, check: str = "ready") -> int:
        return fetch_url(self.get_url(name, f"/health/{check}")).status

    def fetch_text(self, name: str, path: str = "/metrics") -> str:
        response = fetch_url(self.get_url(name, path), self.token)
        assert response.status == 200
        return response.body.decode()

    def fetch_metrics(self, name: str, path: str = "/metrics") -> dict[str, float]:
        """Returns the values by name and labels, such as 'dodeca_ready{role="node"}'."""
        samples = re.findall(r"^([^#].*) (\S+)$", self.fetch_text(name, path), re.MULTILINE)
        return {series: float(value) for series, value in samples}
