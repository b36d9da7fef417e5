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
        min_epoch: No node with a lower recovery epoch is used. A recovery or restore prints the value.
    """

    endpoints: str = DEFAULT_ENDPOINTS
    timeout_s: float = 20
    ca_file: str | Path | None = None
    token: str | None = field(default=None, repr=False)
    min_epoch: int = 0

    def __post_init__(self) -> None:
        for endpoint in self.list_endpoints():
            host, _, port = endpoint.rpartition(":")
            if not host or "/" in host or not port.isdigit():
                raise ValueError(f"each of endpoints must be HOST:PORT, got {endpoint!r}")
        if not self.timeout_s > 0:
            raise ValueError(f"timeout_s must be positive, got {self.timeout_s}")
        if not isinstance(self.min_epoch, int) or not 0 <= self.min_epoch < 1 << 63:
            raise ValueError(f"min_epoch must be an integer from 0 to 2**63 - 1, got {self.min_epoch!r}")
        if self.token is not None and self.ca_file is None:
            raise ValueError("token needs ca_file: without TLS, it would be sent unencrypted")

    @classmethod
    def from_environment(cls) -> Self:
        """Read FACTD_ENDPOINTS, FACTD_CA_FILE, FACTD_TOKEN_FILE and FACTD_MIN_EPOCH, as the factd command does."""
        token_file = os.environ.get("FACTD_TOKEN_FILE")
        min_epoch = os.environ.get("FACTD_MIN_EPOCH", "").strip() or "0"
        if not min_epoch.isdecimal():
            raise ValueError(f"FACTD_MIN_EPOCH must be a non-negative integer, got {min_epoch!r}")
        return cls(
            endpoints=os.environ.get("FACTD_ENDPOINTS") or DEFAULT_ENDPOINTS,
            ca_file=os.environ.get("FACTD_CA_FILE") or None,
            token=Path(token_file).read_text() if token_file else None,
            min_epoch=int(min_epoch),
        )

    def list_endpoints(self) -> list[str]:
        return [endpoint.strip() for endpoint in self.endpoints.split(",")]
