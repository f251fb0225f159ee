# `safe-to-restart` said yes while a follower's disk was stalled

Status: fixed.

This is one of three bugs with [one cause and one fix](answering-is-not-fitness.md).
