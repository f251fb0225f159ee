# mark: by-hand
"""A provider's retry spares the roots that were asked for since its first delivery, through whichever node.

Two of six authority nodes hear of the first delivery, while the others are silent. Then those two are silent for a
few seconds, and the person gets new roots through one of the others. --control leaves the two running.
"""

from lateevent import scene
from rig import CONTROL, main

main(lambda: scene(silenced=not CONTROL))
