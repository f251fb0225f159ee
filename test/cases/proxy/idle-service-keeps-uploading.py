# mark: open
"""No root has ever named a service, and the cluster has an archive. --control has no archive."""

import pathlib
import time

from rig import CONTROL, Api, Cluster, run, wait_for


def main():
    flags = () if CONTROL else ("--archive", "$DIR/archive")
    with Cluster(Api(lambda r: r.reply(200)).url, "--partitions", "1", *flags) as c:

        def uploads():
            return {path for path in pathlib.Path(c.dir).glob("archive/**/*api.0/**/*") if path.is_file()}

        wait_for(lambda: CONTROL or uploads(), 60, "the partition uploaded no first batch")
        time.sleep(5)
        first = uploads()
        wait_for(lambda: len(uploads() - first) >= 2, 45)
        more = len(uploads() - first)
        return more > 0, f"the idle partition uploaded {more} more objects"


run(main)
