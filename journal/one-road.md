# One road for an external effect
