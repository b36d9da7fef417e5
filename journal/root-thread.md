# The root leader's thread

The node thread of the root leader was saturated at about 12 µs a write on 24 servers ([time-breakdown.md](time-breakdown.md)). Most of that was cache misses on the messages of single writes.
