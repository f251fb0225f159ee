# `safe-to-restart` said yes while another member was stopping

Status: fixed.

This is one of three bugs with [one cause and one fix](answering-is-not-fitness.md).
