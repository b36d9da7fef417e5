# No critical alert fired when all nodes were down

**Found by** an independent tester (a model), with a real Prometheus.

**Symptom.** With the last node, the series of `FactdGroupHasNoLeader` vanished, and only warnings remained.

**Cause.** Every critical rule used series that nodes export.

**Fix.** `FactdAllNodesDown` uses Prometheus's own `up`.

**Cost.** Operators must install the new rule file.

**Test.** `packaging/alerts-test.yml`.
