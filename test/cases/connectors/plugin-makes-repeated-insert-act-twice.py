# mark: open
"""A repeated insert must make one effect, also if a plugin of the client encrypts the arguments.

The same parent, key, kind and arguments are inserted twice. With --control the same code is in Config.Middleware.
"""

from dbrig import CONTROL, run
from riverrig import Queue


def scene(rig):
    queue = Queue(rig)
    agent, how = queue.spawn(queue.root("run"), "agent"), "middleware" if CONTROL else "plugin"
    for _ in range(2):
        queue.insert(agent["token"], "order-1", "acme", ENVELOPE=how)
    states = queue.work(ENVELOPE=how)
    carriers = queue.pg.sql("SELECT metadata #>> '{rootfence_carrier,id}' FROM river_job ORDER BY id").split()
    return len(queue.done()) != 1, f"carriers: {carriers}; jobs: {states}; invoices: {queue.done()}"


run(scene)
