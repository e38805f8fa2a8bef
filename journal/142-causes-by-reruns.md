# Causes by reruns

A cause is named only if a bound or a rerun shows it. [The manual](../docs/causes.md) has the rule.
