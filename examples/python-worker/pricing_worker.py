"""The tutorial's worker in Python. The parameters of each function are a product name."""

import signal
import sys
from decimal import Decimal

from factd import FactContext, Function, Worker


def compute_cost(context: FactContext) -> bytes:
    """The product's price in euros, converted to dollars."""
    price = read_decimal(context, f"price/{context.parameters.decode()}")
    return format_amount(price * read_decimal(context, "rate/EUR-USD"))


def compute_quote(context: FactContext) -> bytes:
    """The product's cost, which is another fact, times the markup."""
    cost = Decimal(context.read_fact(f"cost/{context.parameters.decode()}").decode())
    return format_amount(cost * read_decimal(context, "markup"))


def read_decimal(context: FactContext, key: str) -> Decimal:
    """Raising makes the fact FAILED. factd records the read, and retries when the key appears."""
    value = context.read_evidence(key)
    if value is None:
        raise LookupError(f"{key} is absent")
    return Decimal(value.decode())


def format_amount(amount: Decimal) -> bytes:
    return f"{amount:.2f}".encode()


if __name__ == "__main__":
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    with Worker([Function("cost", compute_cost), Function("quote", compute_quote)]) as worker:
        worker.wait_for_termination()
