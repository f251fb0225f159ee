# A node whose log was not being read froze its replicas

Status: fixed.

This has [the same cause and fix](log-reader-gone.md) as the death of a node whose reader had ended.
