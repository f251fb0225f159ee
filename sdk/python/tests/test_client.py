import hashlib
import os
import socket
import threading
import unittest
import warnings
from unittest import mock
from urllib.request import Request

from support import TOKEN, ScriptedNode, told, vectors

from rootfence import CarrierSpec, Client, kind_of, narrow, protected_opener
from rootfence._budget import Budget
from rootfence._roots import read_rebound


class ClientTest(unittest.TestCase):
    def start(self, *answers: str, forever: str = "committed") -> ScriptedNode:
        node = self.enterContext(ScriptedNode(answers, forever))
        self.client = self.enterContext(Client(node.url, key="secret"))
        return node

    def commit(self, retry_for: float = 60) -> object:
        return told(self.client.commit, TOKEN, "mail", "k", "hello", retry_for=retry_for)

    def test_a_host_that_only_begins_as_the_proxys_gets_no_token(self) -> None:
        opener = protected_opener(TOKEN, "mail", "https://proxy.example")
        for host, gets_it in (("proxy.example", True), ("proxy.example%23.other.example", False)):
            request = Request(f"https://{host}/")
            with mock.patch("socket.getaddrinfo", side_effect=OSError), self.assertRaises(OSError):
                opener.open(request)
            self.assertEqual(request.has_header("Rootfence-token"), gets_it)

    def test_a_rebind_gives_the_steps_left_behind(self) -> None:
        rebound = read_rebound({"rebound": ["r/1/1"], "stepsLeftBehind": ["r/1/2"]})
        self.assertEqual((rebound, rebound.steps_left_behind), (["r/1/1"], ["r/1/2"]))

    def test_kinds(self) -> None:
        for reason, kind in (vectors("errors.json")["kinds"] | {"NEWER": "unknown"}).items():
            self.assertEqual(kind_of(reason), kind, reason)

    def test_calls(self) -> None:
        for v in vectors("errors.json")["calls"]:
            node = self.start(*v["answers"], forever=v.get("forever", "INVALID"))
            self.assertEqual(self.commit(0 if "once" in v else 0.3 if "forever" in v else 60), v["want"], v)
            if "forever" not in v:
                self.assertEqual(len(node.requests), len(v["answers"]), v)

    def test_silence_or_an_answer_without_a_reason_or_a_receipt_is_unknown(self) -> None:
        for status in ("silence", "200", "307", "403", "503"):
            self.start(status)
            self.assertEqual(self.commit(0), "OUTCOME_UNKNOWN", status)

    def test_a_service_gets_only_its_own_mac_over_one_connection(self) -> None:
        node = self.start("STALE_VIEW")
        self.assertEqual([self.commit(), self.commit()], ["committed"] * 2)
        self.assertEqual(len(node.connections), 1)
        for headers, request in node.requests:
            self.assertEqual(request, {"token": narrow(TOKEN, "mail"), "key": "k", "payload": "aGVsbG8="})
            self.assertNotIn("Authorization", headers)

    def test_a_connection_that_the_node_closed_is_not_used(self) -> None:
        node = self.start()
        self.commit()
        node.connections[0].shutdown(socket.SHUT_RDWR)
        self.assertEqual(self.commit(0), "committed")

    def test_a_forked_child_has_its_own_connections(self) -> None:
        node = self.start()
        self.commit()
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        if child == 0:
            os._exit(self.commit() != "committed")
        self.assertEqual((os.waitpid(child, 0)[1], self.commit(), len(node.connections)), (0, "committed", 2))

    def test_a_child_that_is_forked_while_the_map_is_fetched_can_call(self) -> None:
        node, asked, forked = self.start(), threading.Event(), threading.Event()

        def hold_the_first() -> None:
            if not asked.is_set():
                asked.set()
                forked.wait()

        node.before_map = hold_the_first
        fetching = threading.Thread(target=self.commit)
        fetching.start()
        asked.wait()
        with warnings.catch_warnings(action="ignore"):
            child = os.fork()
        if child == 0:
            os._exit(self.commit(20) != "committed")
        forked.set()
        fetching.join()
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_a_service_whose_nodes_are_all_replaced_is_found_through_another_node_of_the_map(self) -> None:
        successor, authority, old = self.start(), self.start(), self.start()
        old.authority = authority.url
        self.assertEqual(self.commit(), "committed")
        authority.members, authority.version = successor.members, 2
        old.__exit__()
        old.connections[0].shutdown(socket.SHUT_RDWR)
        self.assertEqual([self.commit(20), len(successor.requests)], ["committed", 1])

    def test_a_given_url_that_also_leads_to_a_sink_is_left_for_the_maps(self) -> None:
        node, balancer = self.start(forever="FORBIDDEN"), self.start(forever="no authority")
        balancer.members = node.members
        got = [told(self.client.revoke, "r", reason="r") for _ in range(2)]
        self.assertEqual((got, len(balancer.requests)), (["FORBIDDEN"] * 2, 1))

    def test_the_map_is_refreshed_at_the_node_that_takes_the_call(self) -> None:
        agents_port, operator_port = self.start(), self.start(forever="FORBIDDEN")
        operator_port.members, asked = agents_port.members, list[str]()
        operator_port.before_map = lambda: asked.append("operator")
        agents_port.before_map = lambda: asked.append("agents")
        with mock.patch("rootfence._cluster._REFRESH_INTERVAL", -1):
            self.assertEqual(told(self.client.revoke, "r", reason="r"), "FORBIDDEN")
        self.assertEqual(asked, ["operator"] * 2)

    def test_an_issuer_of_none_widens_no_revoke(self) -> None:
        node = self.start(forever="FORBIDDEN")
        got = told(self.client.revoke, labels={"team": "support"}, issuer=None, reason="r")
        self.assertEqual((got, node.requests), ("INVALID", []))

    def test_an_empty_field_widens_no_selection(self) -> None:
        node = self.start(forever="FORBIDDEN")
        for method, more in (("revoke", {"reason": "r"}), ("suspend", {"reason": "r"}), ("resume", {})):
            call = getattr(self.client, method)
            self.assertEqual(told(call, labels={"team": "support"}, issuer="", **more), "INVALID", method)
            self.assertEqual(told(call, labels={}, issuer="ci", **more), "INVALID", method)
        for name, empty in (("suspension", 0), ("suspension", None), ("suspended_by", ""), ("suspended_by", None)):
            self.assertEqual(told(self.client.resume, "run", **{name: empty}), "INVALID", name)
        for text in ("0", "0.0", "-0"):
            self.assertEqual(told(self.client.resume, "run", suspension=text), "INVALID", text)
        self.assertEqual(node.requests, [])
        self.assertEqual(told(self.client.revoke, labels={"team": "support"}, reason="r"), "FORBIDDEN")
        self.assertEqual(told(self.client.revoke, issuer="ci", reason="r"), "FORBIDDEN")
        self.assertEqual(told(self.client.resume, "run", labels={}, issuer=""), "FORBIDDEN")

    def test_a_guard_goes_on_from_a_dead_node(self) -> None:
        node = self.start()
        with socket.socket() as dead, self.client.guard("mail") as guard:
            dead.bind(("127.0.0.1", 0))
            node.members.insert(0, f"http://127.0.0.1:{dead.getsockname()[1]}")
            with mock.patch("random.sample", lambda items, _: sorted(items, key=lambda item: item == node.url)):
                self.assertEqual(told(guard.run, TOKEN, "k", b"", lambda _: None), "replayed committed")

    def test_a_reused_id_does_not_hide_that_an_earlier_attempt_may_have_stopped_roots(self) -> None:
        for method in ("revoke", "suspend"):
            for first, want in (("UNAVAILABLE", "KEY_REUSED"), ("OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN")):
                self.start(first, forever="KEY_REUSED")
                self.assertEqual(told(getattr(self.client, method), "run", reason="r", request_id="used"), want, method)

    def test_a_made_up_id_needs_no_second_shard(self) -> None:
        node = self.start(forever="FORBIDDEN")
        told(self.client.revoke, "run", reason="r")
        told(self.client.suspend, "run", reason="r")
        told(self.client.resume, "run")
        for (_, request), suffix in zip(node.requests, ("", "\nsuspend", "\nresume"), strict=True):
            pin = request["requestId"] + suffix
            self.assertEqual(hashlib.sha256(pin.encode()).digest()[0], hashlib.sha256(b"run").digest()[0], pin)

    def test_scopes(self) -> None:
        for v in vectors("errors.json")["scopes"]:
            node = self.start(forever="FORBIDDEN")
            got = told(self.client.spawn, TOKEN, CarrierSpec("child", ["mail"], allow=v.get("allow")))
            self.assertEqual((got, len(node.requests)), ("FORBIDDEN", 1) if v["sent"] else ("INVALID", 0), v)

    def test_a_call_with_a_key_goes_to_the_url_that_was_given_and_to_the_maps_if_that_fails(self) -> None:
        agents_port, operator_port = self.start(forever="FORBIDDEN"), self.start("FORBIDDEN", forever="UNAVAILABLE")
        operator_port.members = agents_port.members
        for requests in ([1, 0], [2, 1]):
            self.assertEqual(told(self.client.revoke, "r", reason="r"), "FORBIDDEN")
            self.assertEqual([len(operator_port.requests), len(agents_port.requests)], requests)

    def test_a_node_that_refuses_connections_did_nothing(self) -> None:
        node, dead = self.start(), self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        node.id, node.members = "none of mail's", [f"http://127.0.0.1:{dead.getsockname()[1]}"]
        self.assertEqual(self.commit(0.05), "UNAVAILABLE")
        node.members, node.version = [node.url], 2
        self.assertEqual(self.commit(), "committed", "the client follows a service that moved")

    def test_every_call_goes_to_one_of_the_given_edges_until_it_dies(self) -> None:
        node, *edges = self.start(), self.start(), self.start()
        for edge in edges:
            edge.edge, edge.members = "edge", node.members
        self.client = self.enterContext(Client([edge.url for edge in edges], key="secret"))
        self.assertEqual(self.commit(), "committed")
        other, used = sorted(edges, key=lambda edge: len(edge.requests))
        used.forever = "FORBIDDEN"
        self.assertEqual(told(self.client.spawn, TOKEN, CarrierSpec("child", ["mail"])), "FORBIDDEN")
        self.assertEqual(told(self.client.revoke, "r", reason="r"), "FORBIDDEN")
        used.forever = "hang up"
        self.assertEqual(self.commit(), "committed")
        self.assertEqual([len(n.requests) for n in (node, used, other)], [0, 4, 1])

    def test_an_edge_whose_map_names_itself_serves_while_the_other_is_dead(self) -> None:
        edge, dead = self.start(), self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        edge.edge = "edge"
        self.client = self.enterContext(Client([edge.url, f"http://127.0.0.1:{dead.getsockname()[1]}"]))
        self.assertEqual(self.commit(5), "committed")

    def test_the_given_url_serves_if_the_maps_were_never_reached(self) -> None:
        balancer, dead = self.start(), self.enterContext(socket.socket())
        dead.bind(("127.0.0.1", 0))
        balancer.members = [f"http://127.0.0.1:{dead.getsockname()[1]}"]
        self.assertEqual(self.commit(5), "committed")

    def test_only_new_work_that_was_overloaded_waits_for_the_budget(self) -> None:
        with mock.patch.object(Budget, "take", return_value=False):
            node = self.start("OVERLOADED")
            self.assertEqual([self.commit(0.3), len(node.requests)], ["OVERLOADED", 1])
            self.start("UNAVAILABLE", "hang up", "STALE_VIEW")
            self.assertEqual(self.commit(), "committed")
            self.start("OVERLOADED", "FORBIDDEN")
            self.assertEqual(told(self.client.revoke, "r", reason="r"), "FORBIDDEN")

    def test_retries_are_a_share_of_what_is_served(self) -> None:
        with mock.patch("time.monotonic", return_value=0.0) as clock:
            budget = Budget()
            self.assertEqual(sum(iter(budget.take, False)), 32)
            for i in range(55):
                budget.earn(retried=i < 2)
            self.assertEqual(sum(iter(budget.take, False)), 7)
            clock.return_value = 2.0
            self.assertEqual(sum(iter(budget.take, False)), 4)

    def test_a_silent_node_is_left_for_another(self) -> None:
        second, first = self.start(), self.start("silence")
        second.answers = first.answers
        first.members.append(second.url)
        self.assertEqual([self.commit(), self.commit()], ["committed"] * 2)
        self.assertEqual(sorted([len(first.requests), len(second.requests)]), [1, 2])

    def test_bad_input_is_refused_before_anything_is_sent(self) -> None:
        for url in ("", "node:7400", "http://192.0.2.1", "http://127.0.0.1.invalid", "https://a:b@c", "https://c/d"):
            self.assertEqual(told(Client, url), "INVALID", url)
        self.assertEqual(told(Client, []), "INVALID")
        node = self.start()
        self.assertEqual(told(Client, node.url, key="secret\n"), "INVALID")
        self.assertEqual(told(self.client.commit, TOKEN, "payments", "k"), "INVALID")
        self.assertEqual(told(self.client.commit, TOKEN, "mail", "\ud800"), "INVALID")
        self.assertEqual(told(self.client.commit, TOKEN, "mail", "k", bytes(2**20 + 1)), "TOO_LARGE")
        self.assertEqual(node.requests, [])
