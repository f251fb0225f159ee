import unittest
from unittest import mock

from support import TOKEN

from rootfence import FRESH, Carrier, Client, Error, Runs, Work


def job_that_meets(reason: str) -> tuple[Work, mock.Mock]:
    """Return a job whose first write is refused for this reason, and the method that gets its writes."""
    client = mock.create_autospec(Client, instance=True)
    client.spawn.return_value = [Carrier("", TOKEN)]
    client.commit.side_effect = [Error(reason, "a test"), mock.Mock(outcome="committed")]
    return Runs(client).work_of(TOKEN, "yield"), client.commit


class JobsTest(unittest.TestCase):
    def test_a_suspended_job_that_has_added_a_job_waits(self) -> None:
        job, commit = job_that_meets("SUSPENDED")
        job.job("mail", "1")
        self.assertEqual((job.commit("mail", "tea", key="tea").outcome, commit.call_count), ("committed", 2))

    def test_a_suspended_job_with_a_fresh_write_waits_and_keeps_that_key(self) -> None:
        job, commit = job_that_meets("SUSPENDED")
        job.commit("mail", "tea", key=FRESH)
        first, second = commit.call_args_list
        self.assertEqual(first, second)

    def test_a_write_without_a_key_sends_nothing(self) -> None:
        job, commit = job_that_meets("")
        agent = job.agent("buyer")
        self.assertRaisesRegex(Error, "INVALID.*needs a key", agent.commit, "mail", "tea")
        self.assertEqual((commit.call_count, agent.branch.is_spawned), (0, False))

    def test_only_the_last_300_names_wait_for_the_end(self) -> None:
        client = mock.create_autospec(Client, instance=True)
        client.spawn.side_effect = lambda _, spec: [Carrier("", TOKEN if spec.name == "run" else spec.name)]
        client.is_revoked.return_value = False
        with Runs(client).run(TOKEN, "run", services=["mail"]) as run:
            for name in [*range(300), 0, 300]:
                with run.delegate(str(name)):
                    pass
            self.assertEqual([call.args[0].split()[0] for call in client.finish_carrier.call_args_list], ["1"])
        self.assertEqual((client.spawn.call_count, client.finish_carrier.call_count), (302, 302))
