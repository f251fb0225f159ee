# `safe-to-restart` said yes although the two remaining members could not reach each other

Status: fixed.

This is one of three bugs with [one cause and one fix](answering-is-not-fitness.md).
