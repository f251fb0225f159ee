import asyncio
import threading
import unittest
from unittest import mock

from support import TOKEN

from rootfence import Carrier, Client, Error, Runs, Work


def job_that_meets(reason: str) -> tuple[Work, mock.Mock]:
    """Return a job whose first write is refused for this reason, and the method that gets its writes."""
    client = mock.create_autospec(Client, instance=True)
    client.spawn.return_value = [Carrier("", TOKEN)]
    client.commit.side_effect = [Error(reason, "a test"), mock.Mock(outcome="committed")]
    return Runs(client).work_of(TOKEN, "yield"), client.commit


class JobsTest(unittest.TestCase):
    def test_a_suspended_job_that_has_added_a_job_waits(self) -> None:
        job, commit = job_that_meets("SUSPENDED")
        job.job("mail")
        self.assertEqual((job.commit("mail", "tea").outcome, commit.call_count), ("committed", 2))

    def test_a_retried_agent_sends_nothing_after_a_write_that_differs(self) -> None:
        async def both() -> None:
            tool = job.unsaved()
            await asyncio.gather(tool.acommit("mail", "apology"), tool.acommit("mail", "tea"), return_exceptions=True)

        job, commit = job_that_meets("KEY_REUSED")
        asyncio.run(both())
        self.assertEqual([call.args[3] for call in commit.call_args_list], ["apology"])
        self.assertRaisesRegex(Error, "KEY_REUSED", job.branch.complete)

    def test_a_retried_agents_writes_overlap_after_a_new_one(self) -> None:
        async def three() -> None:
            tool = job.unsaved()
            await asyncio.gather(*(tool.acommit("mail", item) for item in ("tea", "milk", "jam")))

        def answer(_token: str, _service: str, _key: str, item: str) -> mock.Mock:
            if item != "tea":
                together.wait(20)
            return mock.Mock(outcome="committed", replayed=False)

        job, commit = job_that_meets("")
        commit.side_effect, together = answer, threading.Barrier(2)
        asyncio.run(three())
        self.assertEqual(commit.call_count, 3)
