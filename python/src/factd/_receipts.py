"""How much of a stream's requests its node has read."""

from collections import deque


class Receipts:
    """A response to a request or to a probe confirms every byte before it, even while the cluster holds the writes.

    gRPC's flow control cannot tell that: its window and the socket buffers take megabytes.
    One thread at a time records requests, and the stream's thread records responses.
    """

    def __init__(self) -> None:
        self.sent_offset = 0
        self.probed_offset = 0
        self._received_offset = 0
        # The offsets of the unanswered probes. A node may merge responses, so a response confirms only the first.
        self._probe_offsets: deque[int] = deque()

    def count_unreceived_bytes(self) -> int:
        return self.sent_offset - self._received_offset

    def record_probe(self) -> None:
        self.probed_offset = self.sent_offset
        self._probe_offsets.append(self.probed_offset)

    def record_probe_response(self) -> None:
        if self._probe_offsets:
            self._received_offset = max(self._received_offset, self._probe_offsets.popleft())

    def record_response(self, offset: int) -> None:
        """`offset` is the end of the answered request."""
        self._received_offset = max(self._received_offset, offset)
        while self._probe_offsets and self._probe_offsets[0] < offset:
            self._probe_offsets.popleft()
