"""The life cycle that workers and consumers share."""

from abc import ABC, abstractmethod
from typing import Self

from factd._event import SignalSafeEvent
from factd._fork import ProcessOwner
from factd._limits import clamp_timeout
from factd._streams import LOGGER


class Termination:
    """The first reason for which a service stopped."""

    def __init__(self, service_name: str) -> None:
        self.event = SignalSafeEvent()
        self.error: BaseException | None = None
        self.owner = ProcessOwner(service_name)
        self._service_name = service_name

    def stop_service(self, error: BaseException | None = None) -> None:
        if not self.event.is_set():
            self.error = error
            self.event.set()
            if error:
                LOGGER.warning("%s stopped: %r", self._service_name, error)


class Service(ABC):
    """Runs on daemon threads until it is closed or fails."""

    _termination: Termination

    def wait_for_termination(self, timeout_s: float | None = None) -> bool:
        """Return True once closed, or False after `timeout_s`. Raise the error that stopped it, if any."""
        self._termination.owner.check_is_current()
        has_stopped = self._termination.event.wait(None if timeout_s is None else clamp_timeout(timeout_s))
        if self._termination.error:
            raise self._termination.error
        return has_stopped

    @abstractmethod
    def close(self) -> None: ...

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()
