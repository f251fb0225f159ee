# Admission at an edge

A little past its capacity, `real-fleet` failed a third of its effects and stayed so. [The architecture](../docs/development/architecture.md#admission) has the design that ends this.
