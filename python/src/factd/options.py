"""Connection settings."""

import os
from dataclasses import dataclass, field
from pathlib import Path
from typing import Self

DEFAULT_ENDPOINTS = "127.0.0.1:7400"


@dataclass(frozen=True)
class ClientOptions:
    """How a client or worker reaches a cluster.

    Attributes:
        endpoints: Comma-separated HOST:PORT addresses. One reachable node suffices.
        timeout_s: How long a call is retried. A lookup's wait time is added.
        ca_file: The PEM file of the cluster's certificate authority. It turns TLS on.
        token: The bearer token. It needs `ca_file`.
    """

    endpoints: str = DEFAULT_ENDPOINTS
    timeout_s: float = 20
    ca_file: str | Path | None = None
    token: str | None = field(default=None, repr=False)

    def __post_init__(self) -> None:
        for endpoint in self.list_endpoints():
            host, _, port = endpoint.rpartition(":")
            if not host or "/" in host or not port.isdigit():
                raise ValueError(f"each of endpoints must be HOST:PORT, got {endpoint!r}")
        if not self.timeout_s > 0:
            raise ValueError(f"timeout_s must be positive, got {self.timeout_s}")
        if self.token is not None and self.ca_file is None:
            raise ValueError("token needs ca_file: without TLS, it would be sent unencrypted")

    @classmethod
    def from_environment(cls) -> Self:
        """Read FACTD_ENDPOINTS, FACTD_CA_FILE and FACTD_TOKEN_FILE, as the factd command does."""
        token_file = os.environ.get("FACTD_TOKEN_FILE")
        return cls(
            endpoints=os.environ.get("FACTD_ENDPOINTS") or DEFAULT_ENDPOINTS,
            ca_file=os.environ.get("FACTD_CA_FILE") or None,
            token=Path(token_file).read_text() if token_file else None,
        )

    def list_endpoints(self) -> list[str]:
        return [endpoint.strip() for endpoint in self.endpoints.split(",")]
