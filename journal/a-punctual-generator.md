# A drill of what users run, from a punctual generator
