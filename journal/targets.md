# The speed targets

[Performance](../docs/performance.md) and [scale](../docs/scale.md) have the methods.
