"""An S3 client that closes only its output, over HTTP or HTTPS."""

import contextlib
import http.client
import io
import socket
import ssl
from collections.abc import Callable
from typing import Any, Optional, TypeVar

from harness.cluster import JsonObject
from support.s3_client import REQUEST_TIMEOUT_S, HttpClient

T = TypeVar("T")


class _TlsSession(io.RawIOBase):
    """Unlike ssl.SSLSocket, it sends close_notify without consuming a response."""

    def __init__(self, transport: socket.socket, certificate_path: str) -> None:
        self._transport = transport
        self._input, self._output = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._session = ssl.create_default_context(cafile=certificate_path).wrap_bio(
            self._input, self._output, server_hostname=transport.getpeername()[0]
        )

    def sendall(self, data: bytes) -> None:
        self._run_operation(lambda: self._session.write(data))

    def readinto(self, buffer: Any) -> int:
        data = self._run_operation(lambda: self._session.read(len(buffer)))
        buffer[: len(data)] = data
        return len(data)

    def readable(self) -> bool:
        return True

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self)

    def close(self) -> None:
        """The session outlives the reader of each response."""

    def send_close_notify(self) -> None:
        with contextlib.suppress(ssl.SSLWantReadError):
            self._session.unwrap()
        self._transport.sendall(self._output.read())

    def _run_operation(self, operation: Callable[[], T]) -> T:
        while True:
            try:
                with contextlib.suppress(ssl.SSLWantReadError):
                    return operation()
            finally:
                if self._output.pending:
                    self._transport.sendall(self._output.read())
            if not self._input.write(self._transport.recv(io.DEFAULT_BUFFER_SIZE)):
                self._input.write_eof()


class HalfClosingClient(HttpClient):
    def __init__(self, description: JsonObject, gateway_index: int = 0) -> None:
        super().__init__(description, gateway_index)
        address = (self.connection.host, self.connection.port)
        self.transport = socket.create_connection(address, REQUEST_TIMEOUT_S)
        self.transport.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self._session: Optional[_TlsSession] = None
        if isinstance(self.connection, http.client.HTTPSConnection):
            self._session = _TlsSession(self.transport, description["certificate"])
        self.connection.sock = self._session or self.transport

    def close_output(self) -> None:
        """Sends a FIN over HTTP. Over HTTPS it sends only close_notify, as asyncio does."""
        if self._session:
            self._session.send_close_notify()
        else:
            self.transport.shutdown(socket.SHUT_WR)
