# Dynamic, wide and deep graphs

## Problem

Only the `fulwood` graph had been tuned. In `dynamic-routing`, slots slept for a third of a storm that changes dependencies, because
each read blocked one. In `wide-fan-in`, 23 of 101 runs of the slowest function in one storm were superseded, and each ran to its end
before the next could start.
