# mark: open
"""As uninformed-node-loses-later-roots.py, but the four nodes restart before the two that know of the event are back.
--control leaves the restart out."""

from lateevent import scene
from rig import CONTROL, main

main(lambda: scene(silenced=True, restarted=not CONTROL))
